package dev.trivet.io;

import dev.trivet.columnar.TrivetException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiFunction;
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
  record EncodedRequest<R>(Class<?> requestClass, byte[] body) {
    EncodedRequest(Request<R> request) {
      this(request.getClass(), Serialization.toBytes(request));
    }

    @SuppressWarnings("unchecked") // RESPONSE_TYPES resolves R from the request's class.
    R decodeResponse(Frame reply) {
      if (reply.type() == Frame.Type.FAILURE) {
        RpcServer.Failure failure = Serialization.fromBytes(reply.body(), RpcServer.Failure.class);
        throw new TrivetException(failure.sqlState(), failure.message());
      }
      return (R) Serialization.fromBytes(reply.body(), RESPONSE_TYPES.get(requestClass));
    }
  }

  private final Network network;
  private final AtomicLong nextCallId = new AtomicLong();

  RpcClient(Network network) {
    this.network = network;
  }

  /** Returns a future of {@code combiner} applied to the response and the reply's payload. */
  <R, T> CompletableFuture<T> call(
      String nodeId,
      EncodedRequest<R> request,
      byte[] payload,
      IoAccount account,
      BiFunction<R, byte[], T> combiner) {
    Frame frame =
        Transport.checkSize(
            new Frame(
                Frame.Type.REQUEST,
                nextCallId.incrementAndGet(),
                account.getId(),
                account.getPriority().encode(),
                request.requestClass.getName(),
                request.body,
                payload));
    Peer peer = network.getOrDialPeer(nodeId);
    CompletableFuture<Frame> arrival = peer.expectReply(frame.id());
    CompletableFuture<T> result =
        arrival
            .thenCompose(reply -> chargeReply(peer, reply, account))
            .thenApply(reply -> combiner.apply(request.decodeResponse(reply), reply.payload()));
    // A call that was canceled or timed out must not stay in the session's table.
    var _ = result.whenComplete((_, _) -> arrival.cancel(false));
    network.sendFrame(peer, frame, account, () -> {});
    return result;
  }

  private CompletableFuture<Frame> chargeReply(Peer peer, Frame reply, IoAccount account) {
    CompletableFuture<Frame> charged = new CompletableFuture<>();
    network.chargeReceivedFrame(peer, reply, account, () -> charged.complete(reply));
    return reply.body().length <= MAX_INLINE_BODY_BYTES
        ? charged
        : charged.thenApplyAsync(frame -> frame, Thread::startVirtualThread);
  }
}
