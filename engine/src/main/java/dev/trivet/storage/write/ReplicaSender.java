package dev.trivet.storage.write;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.columnar.encoding.ByteInput;
import dev.trivet.io.Futures;
import dev.trivet.io.IoAccount;
import dev.trivet.io.message.Reply;
import dev.trivet.io.network.Transport;
import dev.trivet.storage.file.PeerCalls;
import dev.trivet.storage.write.StagedRowTransfer.GetSubstitutes;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * One writer's messages to one worker. At most one is in flight, and a failure is final. If the
 * worker redirects the rows, all unacknowledged and later batches go to its substitutes.
 */
public final class ReplicaSender {
  /** Many writers may each have a message of this size waiting on a small worker. */
  static final int MESSAGE_BYTES = 128 << 10;

  /** One message is in flight, and the next is copied from its batches. */
  static final int MESSAGE_COPY_COUNT = 3;

  /** The heap of a batch beside its bytes, which also exceeds its header in a message. */
  private static final int ENTRY_OVERHEAD_BYTES = 160;

  private static final Duration FAILURE_CHECK_INTERVAL = Duration.ofMillis(500);

  /** The writer that owns a sender. */
  interface Owner {
    /** Returns the writer's sender to {@code nodeId}. */
    ReplicaSender openSender(String nodeId);

    /** Returns whether {@code nodeId} has been declared failed, and the load can omit it. */
    boolean tryAbandonWorker(String nodeId);

    /** Like {@link #tryAbandonWorker}, but may ask a coordinator. Any thread may call this. */
    boolean tryAbandonSilentWorker(String nodeId);

    /** Takes a batch that a failed sender has no acknowledgment and no substitute for. */
    void acceptUndeliveredBatch(BatchEntry entry);
  }

  private final Transport transport;
  private final String nodeId;
  private final IoAccount account;
  private final AppendRows request;
  private final @Nullable Owner owner;
  private final List<BatchEntry> unsentEntries = new ArrayList<>();
  private int unsentBytes;

  private CompletableFuture<?> inFlight = CompletableFuture.completedFuture(null);

  private AtomicReference<byte[]> unacknowledgedPayload = new AtomicReference<>(Reply.NO_PAYLOAD);
  private Map<Integer, String> substituteIds = Map.of();
  private @Nullable TrivetException failure;
  private volatile boolean hasSlot;

  /** Creates a sender that follows no redirection. */
  public ReplicaSender(
      Transport transport, String nodeId, long loadId, long writerId, IoAccount account) {
    this(transport, nodeId, new AppendRows(loadId, writerId), account, null);
  }

  ReplicaSender(
      Transport transport,
      String nodeId,
      AppendRows request,
      IoAccount account,
      @Nullable Owner owner) {
    this.transport = transport;
    this.nodeId = nodeId;
    this.request = request;
    this.account = account;
    this.owner = owner;
  }

  public @Nullable TrivetException getFailure() {
    return failure;
  }

  String getNodeId() {
    return nodeId;
  }

  /** Tests whether the worker answers and accepts rows, also after a failure. */
  CompletableFuture<?> sendProbe() {
    return transport.call(nodeId, request, Reply.NO_PAYLOAD, account);
  }

  Optional<String> findSubstituteId(int bucket) {
    return Optional.ofNullable(substituteIds.get(bucket));
  }

  /** Returns whether a batch is not yet sent or not yet acknowledged. */
  boolean hasPendingRows() {
    return failure == null
        && (!unsentEntries.isEmpty() || inFlight.state() != Future.State.SUCCESS);
  }

  public void addBatch(BatchEntry entry) {
    if (failure == null) {
      unsentEntries.add(entry);
      unsentBytes += entry.bytes().length + ENTRY_OVERHEAD_BYTES;
      if (unsentBytes >= MESSAGE_BYTES) {
        flush();
      }
    } else if (owner != null && substituteIds.containsKey(entry.bucket())) {
      owner.openSender(substituteIds.get(entry.bucket())).addBatch(entry);
    } else if (owner != null) {
      owner.acceptUndeliveredBatch(entry);
    }
  }

  /** Sends what was added, after the previous message's reply. */
  void flush() {
    if (unsentEntries.isEmpty()) {
      return;
    }
    awaitReply();
    if (failure == null && owner != null && owner.tryAbandonWorker(nodeId)) {
      recordFailure(createUnreachableError());
    }
    if (failure == null) {
      byte[] payload = BatchEntry.encodeEntries(takeUnsentEntries());
      AtomicReference<byte[]> reference = new AtomicReference<>(payload);
      unacknowledgedPayload = reference;
      inFlight = sendRows(payload);
      var _ = inFlight.thenRun(() -> reference.set(Reply.NO_PAYLOAD));
    }
  }

  private List<BatchEntry> takeUnsentEntries() {
    List<BatchEntry> entries = List.copyOf(unsentEntries);
    unsentEntries.clear();
    unsentBytes = 0;
    return entries;
  }

  private CompletableFuture<Reply<Void>> sendRows(byte[] payload) {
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
                return sendRows(payload);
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
      PeerCalls.await(inFlight, this::sendWatchedProbe);
    } catch (TrivetException e) {
      PeerCalls.checkNotCanceled(e);
      recordFailure(e);
    }
  }

  /** Returns a probe that also fails once the worker is declared failed. */
  private CompletableFuture<?> sendWatchedProbe() {
    CompletableFuture<?> probe = sendProbe();
    if (owner != null) {
      CompletableFuture<?> end = CompletableFuture.anyOf(probe, inFlight);
      Thread.startVirtualThread(
          () -> {
            while (!Futures.awaitQuietly(List.of(end), FAILURE_CHECK_INTERVAL)) {
              if (owner.tryAbandonSilentWorker(nodeId)) {
                probe.completeExceptionally(createUnreachableError());
              }
            }
          });
    }
    return probe;
  }

  private TrivetException createUnreachableError() {
    return new TrivetException(SqlState.CONNECTION_FAILURE, "node " + nodeId + " is unreachable");
  }

  private void recordFailure(TrivetException error) {
    failure = error;
    if (error.getSqlState() == SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE) {
      substituteIds = fetchSubstituteIds();
    }
    List<BatchEntry> entries = takeUnsentEntries();
    redirectBatches(unacknowledgedPayload.getAndSet(Reply.NO_PAYLOAD));
    entries.forEach(this::addBatch);
  }

  private Map<Integer, String> fetchSubstituteIds() {
    GetSubstitutes question = new GetSubstitutes(request.loadId());
    try {
      return PeerCalls.await(
              transport.call(nodeId, question), () -> transport.call(nodeId, question))
          .nodeIdsByBucket();
    } catch (TrivetException e) {
      PeerCalls.checkNotCanceled(e);
      return Map.of();
    }
  }

  private void redirectBatches(byte[] payload) {
    ByteInput input = new ByteInput(payload, 0);
    while (input.getPosition() < payload.length) {
      addBatch(BatchEntry.read(input));
    }
  }
}
