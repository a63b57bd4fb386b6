package dev.trivet.storage;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.columnar.encoding.ByteOutput;
import dev.trivet.io.Disk;
import dev.trivet.io.DiskFile;
import dev.trivet.io.Futures;
import dev.trivet.io.IoAccount;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** The unsealed rows of one load on one worker, in memory or in spill files. */
final class StagedLoad {
  static final String DIRECTORY = "staging";
  private static final int BATCH_OVERHEAD_BYTES = 16;
  private static final int SPILL_REQUEST_BYTES = 128 << 10;

  /** One encoded batch. Either {@code bytes} is set, or {@code file} and {@code offset} are. */
  static final class StagedBatch {
    final long writerId;
    final int sequence;
    final int rowCount;
    final int length;
    private final int checksum;
    private byte @Nullable [] bytes;
    private @Nullable DiskFile file;
    private long offset;

    StagedBatch(long writerId, int sequence, int rowCount, byte[] bytes) {
      this.writerId = writerId;
      this.sequence = sequence;
      this.rowCount = rowCount;
      this.bytes = bytes;
      length = bytes.length;
      checksum = Checksums.compute(bytes, 0, length);
    }

    private void moveTo(DiskFile spillFile) {
      file = spillFile;
      bytes = null;
    }
  }

  private final long loadId;
  private final DiskSet disks;
  private final IoAccount account;
  private final LongConsumer addMemoryBytes;
  private final Map<Integer, List<StagedBatch>> buckets = new TreeMap<>();
  private final Map<Disk, DiskFile> spillFiles = new HashMap<>();
  private volatile long memoryBytes;
  private boolean isDiscarded;

  /** Creates an empty load, which reports each change of its memory to {@code addMemoryBytes}. */
  StagedLoad(long loadId, DiskSet disks, IoAccount account, LongConsumer addMemoryBytes) {
    this.loadId = loadId;
    this.disks = disks;
    this.account = account;
    this.addMemoryBytes = addMemoryBytes;
  }

  static TrivetException createClosedError(long loadId) {
    return new TrivetException(
        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, "load " + loadId + " was sealed or aborted");
  }

  long getMemoryBytes() {
    return memoryBytes;
  }

  synchronized void addBatch(int bucket, StagedBatch batch) {
    checkNotDiscarded();
    buckets.computeIfAbsent(bucket, _ -> new ArrayList<>()).add(batch);
    changeMemory(batch.length + BATCH_OVERHEAD_BYTES);
  }

  /** Returns a bucket's batches in an order that does not depend on their arrival. */
  synchronized List<StagedBatch> listBatches(int bucket) {
    return buckets.getOrDefault(bucket, List.of()).stream()
        .sorted(
            Comparator.<StagedBatch>comparingLong(batch -> batch.writerId)
                .thenComparingInt(batch -> batch.sequence))
        .toList();
  }

  List<byte[]> readBatches(List<StagedBatch> batches) {
    Map<StagedBatch, CompletableFuture<byte[]>> reads = startReads(batches);
    List<byte[]> contents = Futures.awaitAll(batches.stream().map(reads::get).toList());
    for (int i = 0; i < batches.size(); i++) {
      if (Checksums.compute(contents.get(i), 0, batches.get(i).length) != batches.get(i).checksum) {
        throw new TrivetException(
            SqlState.DATA_CORRUPTED, "staged rows of load " + loadId + " have a wrong checksum");
      }
    }
    return contents;
  }

  /**
   * Moves all batches to disk, bucket by bucket, so that the seal reads them with few seeks. Does
   * nothing unless {@code isNeeded} still holds once other threads' spills have ended.
   */
  synchronized void spillIf(BooleanSupplier isNeeded) {
    if (memoryBytes > 0 && isNeeded.getAsBoolean()) {
      Futures.awaitAll(disks.writeWithFailover(targets -> spillTo(targets.getFirst())));
    }
  }

  synchronized void discard() {
    isDiscarded = true;
    buckets.clear();
    changeMemory(-memoryBytes);
    spillFiles.forEach(
        (disk, file) ->
            DiskSet.runCleanup(
                () -> {
                  file.close();
                  disk.delete(file.getName());
                }));
    spillFiles.clear();
  }

  private synchronized Map<StagedBatch, CompletableFuture<byte[]>> startReads(
      List<StagedBatch> batches) {
    checkNotDiscarded();
    Map<StagedBatch, CompletableFuture<byte[]>> reads = new HashMap<>();
    batches.stream()
        .filter(batch -> batch.file == null)
        .forEach(batch -> reads.put(batch, CompletableFuture.completedFuture(batch.bytes)));
    for (DiskFile file : spillFiles.values()) {
      List<StagedBatch> spilled =
          batches.stream()
              .filter(batch -> file.equals(batch.file))
              .sorted(Comparator.comparingLong(batch -> batch.offset))
              .toList();
      int first = 0;
      for (int next = 1; next <= spilled.size(); next++) {
        long end = spilled.get(next - 1).offset + spilled.get(next - 1).length;
        if (next == spilled.size()
            || spilled.get(next).offset != end
            || end - spilled.get(first).offset >= SPILL_REQUEST_BYTES) {
          startRead(file, spilled.subList(first, next), reads);
          first = next;
        }
      }
    }
    return reads;
  }

  /** Reads adjacent batches with one request, since a batch of a wide cluster has only a few KB. */
  private void startRead(
      DiskFile file,
      List<StagedBatch> adjacent,
      Map<StagedBatch, CompletableFuture<byte[]>> reads) {
    long start = adjacent.getFirst().offset;
    int length = (int) (adjacent.getLast().offset - start) + adjacent.getLast().length;
    CompletableFuture<byte[]> read = file.readAsync(start, length, account);
    for (StagedBatch batch : adjacent) {
      int from = (int) (batch.offset - start);
      reads.put(
          batch, read.thenApply(bytes -> Arrays.copyOfRange(bytes, from, from + batch.length)));
    }
  }

  private List<CompletableFuture<Void>> spillTo(Disk disk) {
    List<CompletableFuture<Void>> writes = new ArrayList<>();
    disks.runWrite(
        disk,
        () -> {
          DiskFile file =
              spillFiles.computeIfAbsent(disk, _ -> disk.create(DIRECTORY + "/" + loadId));
          buckets.values().forEach(batches -> spillBatches(batches, file, writes));
        });
    return writes;
  }

  /** Writes a bucket's batches in few large requests, since each request has a CPU cost. */
  private void spillBatches(
      List<StagedBatch> batches, DiskFile file, List<CompletableFuture<Void>> writes) {
    ByteOutput buffer = new ByteOutput();
    List<StagedBatch> buffered = new ArrayList<>();
    for (int i = 0; i < batches.size(); i++) {
      StagedBatch batch = batches.get(i);
      if (batch.bytes != null) {
        batch.offset = file.getSize() + buffer.getSize();
        buffer.writeBytes(batch.bytes, 0, batch.length);
        buffered.add(batch);
      }
      if (!buffered.isEmpty()
          && (buffer.getSize() >= SPILL_REQUEST_BYTES || i == batches.size() - 1)) {
        writes.add(file.appendAsync(buffer.getData(), 0, buffer.getSize(), account));
        buffered.forEach(written -> written.moveTo(file));
        changeMemory(-((long) buffer.getSize() + (long) buffered.size() * BATCH_OVERHEAD_BYTES));
        buffer.clear();
        buffered.clear();
      }
    }
  }

  private synchronized void changeMemory(long bytes) {
    memoryBytes += bytes;
    addMemoryBytes.accept(bytes);
  }

  private void checkNotDiscarded() {
    if (isDiscarded) {
      throw createClosedError(loadId);
    }
  }
}
