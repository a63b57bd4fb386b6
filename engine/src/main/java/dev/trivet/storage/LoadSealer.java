package dev.trivet.storage;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.columnar.encoding.ByteOutput;
import dev.trivet.io.Futures;
import dev.trivet.io.IoAccount;
import dev.trivet.storage.RowGroupEncoder.EncodedRowGroup;
import dev.trivet.storage.StagedLoad.StagedBatch;
import dev.trivet.storage.StorageMessages.SealLoad;
import dev.trivet.storage.StorageMessages.SealedSections;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;

/**
 * Turns staged rows into durable sections.
 *
 * <p>A bucket is cut into row groups that are sorted separately, which bounds memory without an
 * external merge. The limits are constants, not a share of the worker's memory, because both
 * replicas must cut alike to store the same bytes.
 */
final class LoadSealer {
  private static final int MAX_ROW_GROUP_ROW_COUNT = 200_000;
  private static final int MAX_ROW_GROUP_INPUT_BYTES = 6 << 20;
  private static final long MEMORY_BYTES_PER_ENCODER = 48_000_000;

  private record RowGroupInput(int bucket, List<StagedBatch> batches, boolean endsSection) {}

  private final StagingArea staging;
  private final SectionStore store;
  private final StorageMemory memory;
  private final IoAccount account;
  private final int encoderCount;
  private final Semaphore encoders;

  LoadSealer(StagingArea staging, SectionStore store, StorageMemory memory, IoAccount account) {
    this.staging = staging;
    this.store = store;
    this.memory = memory;
    this.account = account;
    encoderCount =
        Math.clamp(
            memory.getWorkerBytes() / MEMORY_BYTES_PER_ENCODER,
            1,
            Runtime.getRuntime().availableProcessors());
    encoders = new Semaphore(encoderCount, true);
  }

  boolean isSealed(long loadId, int[] buckets) {
    return Arrays.stream(buckets).allMatch(bucket -> store.isIntact(loadId, bucket));
  }

  SealedSections seal(SealLoad request) {
    long loadId = request.loadId();
    if (!isSealed(loadId, request.buckets())) {
      StagedLoad load = staging.openLoad(loadId);
      List<RowGroupInput> inputs = new ArrayList<>();
      for (int i = 0; i < request.buckets().length; i++) {
        List<StagedBatch> batches = load.listBatches(request.buckets()[i]);
        checkRowCount(loadId, request.buckets()[i], batches, request.rowCounts()[i]);
        cutRowGroups(request.buckets()[i], batches, inputs);
      }
      store.writeFile(loadId, account, file -> writeSections(request.layout(), load, inputs, file));
    }
    staging.closeLoad(loadId);
    return store.summarizeSections(loadId, Arrays.stream(request.buckets()));
  }

  private static void checkRowCount(
      long loadId, int bucket, List<StagedBatch> batches, long expectedRowCount) {
    long rowCount = countRows(batches);
    if (rowCount != expectedRowCount || rowCount == 0) {
      throw new TrivetException(
          SqlState.DATA_CORRUPTED,
          "the worker staged %d rows of load %d for bucket %d, but the writers sent %d"
              .formatted(rowCount, loadId, bucket, expectedRowCount));
    }
  }

  /** Cuts at batch boundaries, into row groups of about equal size. */
  private static void cutRowGroups(
      int bucket, List<StagedBatch> batches, List<RowGroupInput> inputs) {
    long totalRowCount = countRows(batches);
    long targetRowCount =
        Math.ceilDiv(totalRowCount, Math.ceilDiv(totalRowCount, MAX_ROW_GROUP_ROW_COUNT));
    int first = 0;
    long rowCount = 0;
    long byteCount = 0;
    for (int next = 1; next <= batches.size(); next++) {
      rowCount += batches.get(next - 1).rowCount;
      byteCount += batches.get(next - 1).length;
      boolean isLast = next == batches.size();
      if (isLast || rowCount >= targetRowCount || byteCount >= MAX_ROW_GROUP_INPUT_BYTES) {
        inputs.add(new RowGroupInput(bucket, batches.subList(first, next), isLast));
        first = next;
        rowCount = 0;
        byteCount = 0;
      }
    }
  }

  /** Encodes several row groups at once and writes them in order. */
  private void writeSections(
      TableLayout layout, StagedLoad load, List<RowGroupInput> inputs, SectionFile file) {
    Deque<CompletableFuture<EncodedRowGroup>> pending = new ArrayDeque<>();
    ByteOutput index = new ByteOutput();
    int startedCount = 0;
    for (RowGroupInput input : inputs) {
      while (startedCount < inputs.size() && pending.size() < encoderCount) {
        List<StagedBatch> batches = inputs.get(startedCount++).batches;
        pending.add(Futures.supplyAsync(() -> encodeRowGroup(layout, load, batches)));
      }
      EncodedRowGroup rowGroup = Futures.await(pending.remove());
      file.appendData(rowGroup.data().getData(), rowGroup.data().getSize());
      index.writeBytes(rowGroup.indexEntry(), 0, rowGroup.indexEntry().length);
      if (input.endsSection) {
        file.endSection(input.bucket, new SectionIndex(index.toByteArray()));
        index.clear();
      }
    }
  }

  /** Proceeds even if the pool is full: a load must not fail because queries are running. */
  private EncodedRowGroup encodeRowGroup(
      TableLayout layout, StagedLoad load, List<StagedBatch> batches) {
    int rowCount = (int) countRows(batches);
    long workingBytes =
        (long) rowCount * RowGroupEncoder.BYTES_PER_ROW
            + 2 * batches.stream().mapToLong(batch -> batch.length).sum();
    encoders.acquireUninterruptibly();
    memory.addBytes(workingBytes);
    try {
      return new RowGroupEncoder(layout, load.readBatches(batches), rowCount).encode();
    } finally {
      memory.addBytes(-workingBytes);
      encoders.release();
    }
  }

  private static long countRows(List<StagedBatch> batches) {
    return batches.stream().mapToLong(batch -> batch.rowCount).sum();
  }
}
