package dev.trivet.storage;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.columnar.encoding.ByteOutput;
import dev.trivet.io.CpuScheduler;
import dev.trivet.io.Futures;
import dev.trivet.io.IoAccount;
import dev.trivet.storage.RowGroupEncoder.EncodedRowGroup;
import dev.trivet.storage.StagedLoad.StagedBatch;
import dev.trivet.storage.StorageMessages.SealLoad;
import dev.trivet.storage.StorageMessages.SealedSections;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;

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

  private record RowGroupInput(int bucket, List<StagedBatch> batches, boolean endsSection) {}

  private record Encoding(CompletableFuture<EncodedRowGroup> result, Runnable releaseSlot) {}

  private final StagingArea staging;
  private final SectionStore store;
  private final EncoderSlots encoders;
  private final CpuScheduler cpu;
  private final IoAccount account;

  LoadSealer(
      StagingArea staging,
      SectionStore store,
      EncoderSlots encoders,
      CpuScheduler cpu,
      IoAccount account) {
    this.staging = staging;
    this.store = store;
    this.encoders = encoders;
    this.cpu = cpu;
    this.account = account;
  }

  boolean isSealed(long loadId, int[] buckets) {
    return Arrays.stream(buckets).allMatch(bucket -> store.isIntact(loadId, bucket));
  }

  SealedSections seal(SealLoad request) {
    long loadId = request.loadId();
    // The rows of a repeated request are no longer staged, so its domains are unknown.
    AtomicReference<List<ObservedDomain>> domains =
        new AtomicReference<>(
            Collections.nCopies(request.layout().columns().size(), ObservedDomain.UNKNOWN));
    if (!isSealed(loadId, request.buckets())) {
      StagedLoad load = staging.openLoad(loadId);
      List<RowGroupInput> inputs = new ArrayList<>();
      for (int i = 0; i < request.buckets().length; i++) {
        List<StagedBatch> batches = load.listBatches(request.buckets()[i]);
        checkRowCount(loadId, request.buckets()[i], batches, request.rowCounts()[i]);
        cutRowGroups(request.buckets()[i], batches, inputs);
      }
      store.writeFile(
          loadId, account, file -> domains.set(writeSections(request, load, inputs, file)));
    }
    staging.closeLoad(loadId);
    return new SealedSections(
        store.summarizeSections(loadId, Arrays.stream(request.buckets())),
        Objects.requireNonNull(domains.get()));
  }

  private static void checkRowCount(
      long loadId, int bucket, List<StagedBatch> batches, long expectedRowCount) {
    long rowCount = countRows(batches);
    if (rowCount != expectedRowCount || rowCount == 0) {
      // A restart discards the staged rows, so only an excess shows corruption.
      throw new TrivetException(
          rowCount < expectedRowCount ? SqlState.SERIALIZATION_FAILURE : SqlState.DATA_CORRUPTED,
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

  /** Encodes several row groups at once, writes them in order, and returns their domains. */
  private List<ObservedDomain> writeSections(
      SealLoad request, StagedLoad load, List<RowGroupInput> inputs, SectionFileWriter file) {
    Deque<RowGroupInput> unstarted = new ArrayDeque<>(inputs);
    Deque<Encoding> pending = new ArrayDeque<>();
    ByteOutput index = new ByteOutput();
    List<ObservedDomain> domains = List.of();
    try {
      for (RowGroupInput input : inputs) {
        startEncodings(request, load, unstarted, pending);
        EncodedRowGroup rowGroup = Futures.await(pending.element().result);
        for (int column = 0; column < rowGroup.chunks().size(); column++) {
          file.addChunk(column, rowGroup.chunks().get(column));
        }
        pending.remove().releaseSlot.run();
        domains = ObservedDomain.mergeColumns(domains, rowGroup.domains());
        index.writeBytes(rowGroup.indexEntry(), 0, rowGroup.indexEntry().length);
        if (input.endsSection) {
          file.endSection(input.bucket, new SectionIndex(index.toByteArray()));
          index.clear();
        }
      }
      return domains;
    } finally {
      for (Encoding encoding : pending) {
        var _ = encoding.result.whenComplete((_, _) -> encoding.releaseSlot.run());
      }
    }
  }

  /** Moves row groups from {@code unstarted} to {@code pending} while encoders are free. */
  private void startEncodings(
      SealLoad request, StagedLoad load, Deque<RowGroupInput> unstarted, Deque<Encoding> pending) {
    while (!unstarted.isEmpty()) {
      List<StagedBatch> batches = unstarted.element().batches;
      int rowCount = (int) countRows(batches);
      long workingBytes =
          (long) rowCount * RowGroupEncoder.BYTES_PER_ROW
              + 2 * batches.stream().mapToLong(batch -> batch.length).sum();
      Runnable releaseSlot = encoders.acquireSlot(workingBytes, pending.isEmpty());
      if (releaseSlot == null) {
        return;
      }
      RowGroupInput input = unstarted.remove();
      pending.add(
          new Encoding(
              Futures.supplyAsync(() -> encodeRowGroup(request, load, input)), releaseSlot));
    }
  }

  private EncodedRowGroup encodeRowGroup(SealLoad request, StagedLoad load, RowGroupInput input) {
    List<byte[]> batches = load.readBatches(input.batches);
    BucketPartitioner.checkBucket(request.layout(), batches, input.bucket, request.bucketCount());
    return new RowGroupEncoder(request.layout(), batches, (int) countRows(input.batches))
        .encode(cpu);
  }

  private static long countRows(List<StagedBatch> batches) {
    return batches.stream().mapToLong(batch -> batch.rowCount).sum();
  }
}
