package dev.trivet.storage.write;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.io.IoAccount;
import dev.trivet.storage.file.DiskSet;
import dev.trivet.storage.write.StagedRowTransfer.Substitutes;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;
import java.util.function.Supplier;

/** The unsealed rows of one load on one worker, by bucket. */
public final class StagedLoad {
  public static final String DIRECTORY = "staging";

  private final long loadId;
  private final Supplier<StagedBucket> createBucket;
  private final StagedBatchReader reader;
  private final Map<Integer, StagedBucket> buckets = new HashMap<>();
  private volatile boolean isDiscarded;
  private volatile Substitutes substitutes = Substitutes.NONE;

  /** Creates an empty load, which reports each change of its memory to {@code addMemoryBytes}. */
  StagedLoad(long loadId, DiskSet disks, IoAccount account, LongConsumer addMemoryBytes) {
    this.loadId = loadId;
    createBucket = () -> new StagedBucket(loadId, disks, account, addMemoryBytes);
    reader = new StagedBatchReader(loadId, disks, account);
  }

  static TrivetException createClosedError(long loadId) {
    return new TrivetException(
        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, "load " + loadId + " was sealed or aborted");
  }

  /** Has the writers send their further rows to {@code newSubstitutes}. */
  public void redirectRows(Substitutes newSubstitutes) {
    substitutes = newSubstitutes;
  }

  Substitutes getSubstitutes() {
    return substitutes;
  }

  /** Returns a bucket, which is empty at first. */
  public synchronized StagedBucket openBucket(int bucket) {
    checkNotDiscarded();
    return buckets.computeIfAbsent(bucket, _ -> createBucket.get());
  }

  synchronized List<StagedBucket> listBuckets() {
    return List.copyOf(buckets.values());
  }

  /** Omits the buckets that hold the intermediate batches of a sort. */
  synchronized Map<Integer, StagedBucket> getWrittenBuckets() {
    Map<Integer, StagedBucket> written = new HashMap<>(buckets);
    written
        .entrySet()
        .removeIf(entry -> entry.getKey() < 0 || entry.getValue().getSize().rowCount() == 0);
    return written;
  }

  public List<byte[]> readBatches(List<StagedBatch> batches) {
    checkNotDiscarded();
    try {
      return reader.readBatches(batches);
    } catch (TrivetException e) {
      checkNotDiscarded();
      throw e;
    }
  }

  void discardBucket(int bucket) {
    StagedBucket removed;
    synchronized (this) {
      removed = buckets.remove(bucket);
    }
    if (removed != null) {
      removed.discard();
    }
  }

  void discard() {
    isDiscarded = true;
    listBuckets().forEach(StagedBucket::discard);
  }

  private void checkNotDiscarded() {
    if (isDiscarded) {
      throw createClosedError(loadId);
    }
  }
}
