package dev.trivet.io.network;

import dev.trivet.columnar.ErrorDetail;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.io.IoAccount;
import dev.trivet.io.message.Call;
import dev.trivet.io.message.Deduplicator;
import dev.trivet.io.message.Reply;
import dev.trivet.io.message.Serialization;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs the handlers of incoming requests and sends their replies. */
final class RpcServer {
  private static final Logger LOG = LoggerFactory.getLogger(RpcServer.class);

  enum Mode {
    VIRTUAL_THREAD,
    EVENT_LOOP,
    VIRTUAL_THREAD_WITH_TOKENS
  }

  /** The body of a FAILURE frame. */
  record Failure(SqlState sqlState, String message, @Nullable ErrorDetail detail) {}

  private record Handler<Q>(
      Class<Q> requestClass, Mode mode, Function<Call<Q>, ? extends Reply<?>> function) {
    Reply<?> invoke(Peer peer, Frame frame, IoAccount account, RpcServer server) {
      if (peer.getTokenScope() != null && mode != Mode.VIRTUAL_THREAD_WITH_TOKENS) {
        throw new TrivetException(
            SqlState.INSUFFICIENT_PRIVILEGE, "a token does not permit " + frame.name());
      }
      Q request = Serialization.fromBytes(frame.body(), requestClass, server.received);
      server.interceptor.accept(request);
      return function.apply(
          new Call<>(
              request,
              frame.payload(),
              account,
              peer.getNodeId(),
              peer.getIncarnation(),
              peer.getTokenScope()));
    }
  }

  private final Network network;
  private final Map<String, Handler<?>> handlers = new ConcurrentHashMap<>();
  private final Deduplicator received = new Deduplicator(Deduplicator.RECEIVER_CAPACITY_BYTES);

  private volatile Consumer<Object> interceptor = _ -> {};

  RpcServer(Network network) {
    this.network = network;
  }

  void setInterceptor(Consumer<Object> newInterceptor) {
    interceptor = newInterceptor;
  }

  <Q> void register(
      Class<Q> requestClass, Mode mode, Function<Call<Q>, ? extends Reply<?>> function) {
    handlers.put(MessageIds.getId(requestClass), new Handler<>(requestClass, mode, function));
  }

  void dispatchRequest(Peer peer, Frame request, IoAccount account) {
    Handler<?> handler = handlers.get(request.name());
    if (handler == null) {
      String message =
          "node " + network.getConfig().nodeId() + " has no handler for " + request.name();
      Frame failure =
          createFailure(request, new TrivetException(SqlState.CANNOT_CONNECT_NOW, message));
      network.sendFrame(peer, failure, account, () -> {});
      return;
    }
    Runnable task =
        () ->
            network.sendFrame(peer, runHandler(handler, peer, request, account), account, () -> {});
    if (handler.mode == Mode.EVENT_LOOP) {
      task.run();
    } else {
      Thread.startVirtualThread(task);
    }
  }

  private Frame runHandler(Handler<?> handler, Peer peer, Frame request, IoAccount account) {
    try {
      Reply<?> reply = handler.invoke(peer, request, account, this);
      byte[] body = Serialization.toBytes(reply.response());
      return Transport.checkSize(
          new Frame(
              Frame.Type.REPLY,
              request.id(),
              peer.getDeliveries().getReceivedCounts(),
              0,
              "",
              body,
              reply.payload()));
    } catch (Deduplicator.UnknownDigestException _) {
      return new Frame(Frame.Type.RESEND, request.id());
    } catch (RuntimeException | Error e) {
      TrivetException error = TrivetException.from(e);
      if (error.getSqlState() == SqlState.INTERNAL_ERROR) {
        LOG.error("the handler of {} failed", request.name(), e);
      }
      return createFailure(request, error);
    }
  }

  private static Frame createFailure(Frame request, TrivetException error) {
    byte[] body =
        Serialization.toBytes(
            new Failure(error.getSqlState(), error.getMessage(), error.getDetail()));
    return new Frame(Frame.Type.FAILURE, request.id(), body, Reply.NO_PAYLOAD);
  }
}
