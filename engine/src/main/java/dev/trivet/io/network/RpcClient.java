package dev.trivet.io.network;

import dev.trivet.columnar.TrivetException;
import dev.trivet.io.IoAccount;
import dev.trivet.io.WorkMeter;
import dev.trivet.io.message.Deduplicator;
import dev.trivet.io.message.Request;
import dev.trivet.io.message.Serialization;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JavaType;

/** Sends requests and decodes their replies. */
final class RpcClient {
  /** A larger response is decoded on a virtual thread, so that it cannot stall the event loop. */
  private static final int MAX_INLINE_BODY_BYTES = 4096;

  private static final ClassValue<JavaType> RESPONSE_TYPES =
      new ClassValue<>() {
        @Override
        protected JavaType computeValue(Class<?> requestClass) {
          return Serialization.getResponseType(requestClass);
        }
      };

  /** A request that is serialized once for any number of calls. */
  static final class EncodedRequest<R> {
    private final Request<R> request;
    private final byte[] body;
    private byte @Nullable [] fullBody;

    private EncodedRequest(Request<R> request, byte[] body) {
      this.request = request;
      this.body = body;
    }

    /** Returns the encoding from which {@link Deduplicator} has omitted nothing. */
    synchronized byte[] getFullBody() {
      if (fullBody == null) {
        fullBody = Serialization.toBytes(request);
      }
      return fullBody;
    }

    @SuppressWarnings("unchecked") // RESPONSE_TYPES resolves R from the request's class.
    R decodeResponse(Frame reply) {
      if (reply.type() == Frame.Type.FAILURE) {
        RpcServer.Failure failure = Serialization.fromBytes(reply.body(), RpcServer.Failure.class);
        throw TrivetException.ofDetail(failure.sqlState(), failure.message(), failure.detail());
      }
      return (R)
          Serialization.fromBytes(reply.body(), RESPONSE_TYPES.get(request.getClass()), null);
    }
  }

  private final Network network;
  private final AtomicLong nextCallId = new AtomicLong();
  private final Deduplicator sent = new Deduplicator(Deduplicator.SENDER_CAPACITY_BYTES);

  RpcClient(Network network) {
    this.network = network;
  }

  <R> EncodedRequest<R> encodeRequest(Request<R> request) {
    return new EncodedRequest<>(request, Serialization.toBytes(request, sent));
  }

  /** Returns a future of {@code combiner} applied to the response and the reply's payload. */
  <R, T> CompletableFuture<T> call(
      String nodeId,
      EncodedRequest<R> request,
      byte[] payload,
      IoAccount account,
      BiFunction<R, byte[], T> combiner) {
    Frame frame = createFrame(request, request.body, payload, account);
    Peer peer = network.getOrDialPeer(nodeId);
    WorkMeter meter = WorkMeter.getCurrent();
    meter.addSentBytes(payload.length);
    // Completes before any reply only if the call is canceled or times out.
    CompletableFuture<Void> end = new CompletableFuture<>();
    CompletableFuture<T> result =
        sendRequest(peer, frame, account, end)
            .thenCompose(
                reply ->
                    reply.type() == Frame.Type.RESEND
                        ? sendRequest(
                            peer,
                            createFrame(request, request.getFullBody(), payload, account),
                            account,
                            end)
                        : CompletableFuture.completedFuture(reply))
            .thenCompose(reply -> chargeReply(peer, reply, account))
            .thenApply(
                reply -> {
                  meter.addReadBytes(reply.payload().length);
                  return combiner.apply(request.decodeResponse(reply), reply.payload());
                });
    var _ = result.whenComplete((_, _) -> end.complete(null));
    return result;
  }

  private Frame createFrame(
      EncodedRequest<?> request, byte[] body, byte[] payload, IoAccount account) {
    return Transport.checkSize(
        new Frame(
            Frame.Type.REQUEST,
            nextCallId.incrementAndGet(),
            account.getId(),
            account.getPriority().encode(),
            MessageIds.getId(request.request.getClass()),
            body,
            payload));
  }

  private CompletableFuture<Frame> sendRequest(
      Peer peer, Frame frame, IoAccount account, CompletableFuture<Void> end) {
    CompletableFuture<Frame> arrival = peer.expectReply(frame.id());
    // A call that was canceled or timed out must not stay in the session's table.
    var _ = end.thenRun(() -> arrival.cancel(false));
    network.sendFrame(peer, frame, account, () -> {});
    return arrival;
  }

  private CompletableFuture<Frame> chargeReply(Peer peer, Frame reply, IoAccount account) {
    CompletableFuture<Frame> charged = new CompletableFuture<>();
    network.chargeReceivedFrame(peer, reply, account, () -> charged.complete(reply));
    return reply.body().length <= MAX_INLINE_BODY_BYTES
        ? charged
        : charged.thenApplyAsync(frame -> frame, Thread::startVirtualThread);
  }
}
