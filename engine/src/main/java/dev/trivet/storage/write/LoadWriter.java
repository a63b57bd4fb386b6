package dev.trivet.storage.write;

import static java.util.Objects.requireNonNull;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BatchSink;
import dev.trivet.columnar.BatchSizes;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.Retry;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.columnar.Vector;
import dev.trivet.io.IoAccount;
import dev.trivet.io.cpu.TimeSlice;
import dev.trivet.io.network.Transport;
import dev.trivet.storage.file.BackgroundAccounts;
import dev.trivet.storage.statistics.StatisticsCollector;
import dev.trivet.storage.write.BucketPartitioner.Partitions;
import dev.trivet.storage.write.StagingBuffer.GroupedRows;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Sends rows of one load to the replicas of their buckets. A load may have many writers, each used
 * by one thread. A writer continues while each of its buckets has a replica that works or a {@link
 * FallbackRouter fallback}, and names the failed nodes in its summary.
 */
public final class LoadWriter implements BatchSink {
  /** With 1,920 buckets, this gives batches of about 250 rows of a typical fact table. */
  public static final int DEFAULT_BUFFER_BYTES = 64 << 20;

  /** A worker holds several copies of a row while it encodes it. */
  private static final int MAX_ROW_BYTES = 4 << 20;

  /** A larger buffer would not give larger batches, and would leave the CPU cache. */
  private static final int MAX_BUFFERED_ROWS_PER_BUCKET = AppendRows.MAX_BATCH_ROW_COUNT * 3 / 4;

  /** The partitioner's memory for a row: its hash and its position. */
  private static final int ROW_OVERHEAD_BYTES = 12;

  private static final int TYPICAL_STRING_BYTES = 24;

  /** The sketches of a column's statistics. */
  private static final int BYTES_PER_COLUMN = 32 << 10;

  /** The writer's arrays double as they grow, and it copies their rows into bucket order. */
  private static final int BUFFER_COPY_COUNT = 3;

  /** The source, the buffer and the messages may each hold a batch. */
  private static final int BATCH_COPY_COUNT = 6;

  private final Transport transport;
  private final LoadTarget target;
  private final List<DataType> types;
  private final long bufferBytes;
  private final long writerId = ThreadLocalRandom.current().nextLong();
  private final IoAccount account = BackgroundAccounts.createForLoads();
  private final Map<String, ReplicaSender> senders = new HashMap<>();
  private final BucketPartitioner partitioner;
  private final StatisticsCollector statistics;
  private final StagingBuffer buffer;
  private final StagingEncoder encoder;
  private final long[] bucketRowCounts;
  private final Senders owner = new Senders();
  private final FallbackRouter fallbacks;
  private Predicate<String> tryAbandonWorker = _ -> false;
  private Predicate<String> tryAbandonSilentWorker = _ -> false;
  private int batchCount;
  private long stagedBytes;
  private boolean isFinished;
  private boolean namesUnreachableWorkers = true;
  private boolean limitsRowBytes = true;

  /** Creates a writer that sends its rows whenever they take {@code bufferBytes} of memory. */
  public LoadWriter(Transport transport, LoadTarget target, long bufferBytes) {
    this.transport = transport;
    this.target = target;
    this.bufferBytes = bufferBytes;
    types = target.layout().getTypes();
    partitioner = new BucketPartitioner(target);
    statistics = new StatisticsCollector(types);
    buffer = new StagingBuffer(types, 0);
    encoder = new StagingEncoder(target.layout());
    bucketRowCounts = new long[target.replicaMap().getBucketCount()];
    fallbacks = new FallbackRouter(target.replicaMap(), owner::openSender, owner::createSender);
  }

  /** A coordinator may itself be cut off. Its retry of the load names the workers that are down. */
  public static LoadWriter createOnCoordinator(
      Transport transport, LoadTarget target, long bufferBytes) {
    LoadWriter writer = createForClient(transport, target, bufferBytes);
    writer.namesUnreachableWorkers = false;
    return writer;
  }

  /** For rows that cannot be produced again. See {@link FallbackRouter#tolerateRestarts}. */
  public static LoadWriter createForClient(
      Transport transport, LoadTarget target, long bufferBytes) {
    LoadWriter writer = new LoadWriter(transport, target, bufferBytes);
    writer.fallbacks.tolerateRestarts();
    return writer;
  }

  /** Accepts a stored row of any size: added columns may have widened it beyond the limit. */
  public static LoadWriter createForStoredRows(
      Transport transport, LoadTarget target, long bufferBytes) {
    LoadWriter writer = new LoadWriter(transport, target, bufferBytes);
    writer.limitsRowBytes = false;
    return writer;
  }

  /** Returns the buffer that gives full batches for every bucket, within the default size. */
  public static long getClientBufferBytes(LoadTarget target) {
    long rowBytes =
        ROW_OVERHEAD_BYTES
            + target.layout().getTypes().stream()
                .mapToLong(type -> Long.BYTES + (type.isString() ? TYPICAL_STRING_BYTES : 0))
                .sum();
    return Math.min(
        DEFAULT_BUFFER_BYTES,
        rowBytes * MAX_BUFFERED_ROWS_PER_BUCKET * target.replicaMap().getBucketCount());
  }

  /** Returns the heap that a writer with {@link #getClientBufferBytes} needs, with its messages. */
  public static long estimateClientBytes(LoadTarget target) {
    long bufferBytes = getClientBufferBytes(target) + MAX_ROW_BYTES;
    long messageBytes =
        Math.min(
            (long) target.replicaMap().nodeIds().size() * ReplicaSender.MESSAGE_BYTES,
            target.replicaMap().getReplicas(0).size() * bufferBytes);
    return BUFFER_COPY_COUNT * bufferBytes
        + ReplicaSender.MESSAGE_COPY_COUNT * messageBytes
        + (long) BYTES_PER_COLUMN * target.layout().columns().size();
  }

  /** Returns the scope of the token with which a client may write to a load. */
  public static String getTokenScope(long loadId) {
    return "load-" + loadId;
  }

  /** Returns the error for a bucket that transient failures have cost its replicas. */
  public static TrivetException createRetryError(LoadTarget target, int bucket, String details) {
    return new TrivetException(
        SqlState.SERIALIZATION_FAILURE,
        "cannot load table \"%s\": restarts or broken connections interrupted every replica of bucket %d%s; retry the load"
            .formatted(target.tableName(), bucket, details));
  }

  /**
   * Ends the writes to a worker for which {@code check} holds, without a timeout. It is called
   * before each message, and as by {@link #setRemoteFailureCheck}.
   */
  public void setFailureCheck(Predicate<String> check) {
    tryAbandonWorker = check;
    setRemoteFailureCheck(check);
  }

  /**
   * Sets a failure check that may block. It is called on other threads, and only while a worker
   * answers neither a message nor a probe.
   */
  public void setRemoteFailureCheck(Predicate<String> check) {
    tryAbandonSilentWorker = check;
  }

  /** Returns the most memory that this writer holds between two batches. */
  public long getRetainedBytes() {
    return BUFFER_COPY_COUNT * bufferBytes + (long) BYTES_PER_COLUMN * types.size();
  }

  /** Returns the most memory that this writer needs while it accepts {@code batch}. */
  public long getPeakBytes(Batch batch) {
    long valueBytes = (long) batch.rowCount() * types.size() * Long.BYTES;
    long stringBytes = BatchSizes.getMaxStringBytes(batch);
    if (stringBytes > Batch.MAX_STRING_BYTES) {
      // The bound counts a dictionary's longest entry for every row.
      stringBytes = StagingSlicer.countStringBytes(batch, 0, batch.rowCount());
    }
    return getRetainedBytes() + BATCH_COPY_COUNT * (stringBytes + valueBytes);
  }

  @Override
  public void accept(Batch batch) {
    for (int column = 0; column < types.size(); column++) {
      checkNotNull(column, batch.getColumn(column), batch.rowCount());
    }
    TimeSlice.checkpoint();
    buffer.appendRows(batch);
    if (buffer.getUsedBytes() + (long) buffer.getRowCount() * ROW_OVERHEAD_BYTES >= bufferBytes
        || buffer.getRowCount() >= (long) bucketRowCounts.length * MAX_BUFFERED_ROWS_PER_BUCKET) {
      flush();
    }
  }

  /** Sends the remaining rows, and waits until the workers have staged all. */
  @Override
  public void finish() {
    flush();
    // A reply can redirect batches to a sender that was already flushed.
    while (listSenders().stream().anyMatch(ReplicaSender::hasPendingRows)) {
      listSenders().forEach(ReplicaSender::flush);
      listSenders().forEach(ReplicaSender::awaitReply);
    }
    checkReplicas();
    isFinished = true;
  }

  /** Returns the size of the batches so far, on all replicas together. */
  public long getStagedBytes() {
    return stagedBytes;
  }

  public WriteSummary getSummary() {
    if (!isFinished) {
      throw new IllegalStateException("the writer of load " + target.loadId() + " is not finished");
    }
    return new WriteSummary(bucketRowCounts, listFailures(), statistics.build());
  }

  private void checkNotNull(int column, Vector vector, int rowCount) {
    boolean[] nulls = target.layout().columns().get(column).notNull() ? vector.nulls() : null;
    for (int row = 0; nulls != null && row < rowCount; row++) {
      if (nulls[row]) {
        target.checkNullable(column);
      }
    }
  }

  private void flush() {
    if (buffer.getRowCount() == 0) {
      return;
    }
    fallbacks.renewProbes();
    Batch unsorted = buffer.buildBatch();
    Partitions partitions = partitioner.partition(unsorted);
    statistics.add(unsorted, partitions.keyHashes());
    GroupedRows grouped = buffer.groupRows(partitions.buckets(), bucketRowCounts.length);
    int[] starts = grouped.starts();
    for (int i = 0; i < bucketRowCounts.length; i++) {
      int bucket = i;
      encoder.encodeRange(
          grouped.rows(),
          starts[i],
          starts[i + 1],
          (summary, bytes) -> sendBatch(bucket, summary, bytes));
    }
    listSenders().forEach(ReplicaSender::flush);
    buffer.clear();
    checkReplicas();
  }

  private void sendBatch(int bucket, BatchSummary summary, byte[] bytes) {
    if (limitsRowBytes && bytes.length > MAX_ROW_BYTES) {
      throw new TrivetException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a row of table \"%s\" has %d bytes, which exceeds the limit of %d"
              .formatted(target.tableName(), bytes.length, MAX_ROW_BYTES));
    }
    batchCount = Math.incrementExact(batchCount);
    BatchEntry entry = new BatchEntry(bucket, batchCount, summary, bytes);
    for (String nodeId : target.replicaMap().getReplicas(bucket)) {
      owner.openSender(nodeId).addBatch(entry);
      stagedBytes += bytes.length;
    }
    bucketRowCounts[bucket] += summary.rowCount();
  }

  private List<ReplicaSender> listSenders() {
    return Stream.concat(senders.values().stream(), fallbacks.streamReopenedSenders()).toList();
  }

  /** Returns the senders to the replicas of {@code bucket}, or to their substitutes. */
  private List<ReplicaSender> listReplicaSenders(int bucket) {
    return target.replicaMap().getReplicas(bucket).stream()
        .map(owner::openSender)
        .map(sender -> sender.findSubstituteId(bucket).map(owner::openSender).orElse(sender))
        .toList();
  }

  private boolean hasWorkingReplica(int bucket) {
    return listReplicaSenders(bucket).stream().anyMatch(sender -> sender.getFailure() == null);
  }

  private Map<String, String> listFailures() {
    Map<String, String> failures = new TreeMap<>();
    senders.forEach(
        (nodeId, sender) -> {
          TrivetException failure = sender.getFailure();
          if (failure != null) {
            failures.put(nodeId, failure.getMessage());
          }
        });
    return failures;
  }

  /** Throws if a bucket with rows has lost all its replicas, and has no fallback. */
  private void checkReplicas() {
    Map<String, String> failures = listFailures();
    for (int bucket = 0; !failures.isEmpty() && bucket < bucketRowCounts.length; bucket++) {
      List<String> nodeIds = target.replicaMap().getReplicas(bucket);
      if (bucketRowCounts[bucket] > 0
          && !hasWorkingReplica(bucket)
          && !fallbacks.acceptsBucket(bucket)) {
        failures.keySet().retainAll(nodeIds);
        ReplicaSender sender = requireNonNull(senders.get(nodeIds.getFirst()));
        TrivetException failure = requireNonNull(sender.getFailure());
        if (Retry.ON_SAME_REPLICA.appliesTo(failure)) {
          throw createRetryError(target, bucket, namesUnreachableWorkers ? " " + failures : "");
        }
        throw new TrivetException(
            failure.getSqlState(),
            "cannot load table \"%s\": every replica of bucket %d failed: %s"
                .formatted(target.tableName(), bucket, failures));
      }
    }
  }

  private final class Senders implements ReplicaSender.Owner {
    @Override
    public ReplicaSender openSender(String nodeId) {
      return senders.computeIfAbsent(nodeId, this::createSender);
    }

    ReplicaSender createSender(String nodeId) {
      return new ReplicaSender(
          transport, nodeId, new AppendRows(target.loadId(), writerId), account, this);
    }

    @Override
    public void acceptUndeliveredBatch(BatchEntry entry) {
      fallbacks.sendBatch(entry, listReplicaSenders(entry.bucket() % bucketRowCounts.length));
    }

    @Override
    public boolean tryAbandonWorker(String nodeId) {
      return tryAbandonWorker.test(nodeId);
    }

    @Override
    public boolean tryAbandonSilentWorker(String nodeId) {
      return tryAbandonSilentWorker.test(nodeId);
    }
  }
}
