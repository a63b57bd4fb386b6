package dev.trivet.storage.write;

import dev.trivet.columnar.TrivetException;
import dev.trivet.columnar.encoding.ByteOutput;
import dev.trivet.io.IoAccount;
import dev.trivet.io.message.Reply;
import dev.trivet.io.network.Transport;
import dev.trivet.storage.file.PeerCalls;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One writer's messages to one worker. At most one is in flight, and a failure is final. */
public final class ReplicaSender {
  /** Many writers may each have a message of this size waiting on a small worker. */
  static final int MESSAGE_BYTES = 128 << 10;

  /** One message is in flight, and the next grows by doubling. */
  static final int MESSAGE_COPY_COUNT = 3;

  private final Transport transport;
  private final String nodeId;
  private final IoAccount account;
  private AppendRows nextRequest;
  private ByteOutput message = new ByteOutput();
  private CompletableFuture<?> inFlight = CompletableFuture.completedFuture(null);
  private @Nullable TrivetException failure;
  private volatile boolean hasSlot;

  public ReplicaSender(
      Transport transport, String nodeId, long loadId, long writerId, IoAccount account) {
    this.transport = transport;
    this.nodeId = nodeId;
    this.account = account;
    nextRequest = new AppendRows(loadId, writerId, 0);
  }

  public @Nullable TrivetException getFailure() {
    return failure;
  }

  public void addBatch(int bucket, BatchSummary summary, byte[] bytes) {
    if (failure != null) {
      return;
    }
    message.writeVarLong(bucket);
    summary.write(message);
    message.writeVarLong(bytes.length);
    message.writeBytes(bytes, 0, bytes.length);
    if (message.getSize() >= MESSAGE_BYTES) {
      flush();
    }
  }

  /** Sends what was added, after the previous message's reply. */
  void flush() {
    if (message.getSize() == 0) {
      return;
    }
    awaitReply();
    if (failure == null) {
      inFlight = sendRows(nextRequest, message.toByteArray());
      nextRequest =
          new AppendRows(nextRequest.loadId(), nextRequest.writerId(), nextRequest.sequence() + 1);
    }
    message = new ByteOutput();
  }

  private CompletableFuture<Reply<Void>> sendRows(AppendRows request, byte[] payload) {
    if (!AppendPermits.needsPermit(payload.length, hasSlot)) {
      return transport.call(nodeId, request, payload, account);
    }
    var permit =
        new AppendPermits.AcquirePermit(request.loadId(), request.writerId(), payload.length);
    return transport
        .call(nodeId, permit, Reply.NO_PAYLOAD, account)
        .thenComposeAsync(
            reply -> {
              if (reply.response() == AppendPermits.Grant.NONE) {
                return sendRows(request, payload);
              }
              hasSlot = reply.response() == AppendPermits.Grant.PERMIT_AND_SLOT;
              return transport.call(nodeId, request, payload, account);
            },
            Thread::startVirtualThread);
  }

  public void awaitReply() {
    if (failure != null) {
      return;
    }
    try {
      PeerCalls.await(
          inFlight, () -> transport.call(nodeId, nextRequest, Reply.NO_PAYLOAD, account));
    } catch (TrivetException e) {
      PeerCalls.checkNotCanceled(e);
      failure = e;
    }
  }
}
