package dev.trivet.storage.write;

import dev.trivet.io.cpu.CpuScheduler;
import dev.trivet.storage.file.SectionFileWriter;
import dev.trivet.storage.format.RowGroupEncoder;
import dev.trivet.storage.format.SectionIndex;
import dev.trivet.storage.table.ObservedDomain;
import dev.trivet.storage.table.StorageMessages.SealLoad;
import dev.trivet.storage.table.TableLayout;
import java.util.List;

/** Sorts and encodes staged buckets into one data file, on all free encoder slots. */
final class FileEncoder {
  private final SealLoad request;
  private final StagedLoad load;
  private final SectionFileWriter file;
  private final EncoderQueue queue;
  private final CpuScheduler cpu;
  private List<ObservedDomain> domains = List.of();

  FileEncoder(
      SealLoad request,
      StagedLoad load,
      SectionFileWriter file,
      EncoderQueue queue,
      CpuScheduler cpu) {
    this.request = request;
    this.load = load;
    this.file = file;
    this.queue = queue;
    this.cpu = cpu;
  }

  /** Queues the section of {@code bucket}; its last row groups may still be running on return. */
  void addSection(int bucket, SectionSorter sorter) {
    SectionIndex.Builder index = new SectionIndex.Builder();
    sorter.sortBatches(
        batches ->
            queue.submitTask(
                getWorkingBytes(batches),
                () -> encodeRowGroup(bucket, sorter.getLayout(), batches),
                rowGroup -> addRowGroup(rowGroup, index)));
    queue.submitAction(() -> file.endSection(bucket, index.build()));
  }

  /** Waits for all sections, and returns the domains of their rows. */
  List<ObservedDomain> finishSections() {
    queue.consumeAllResults();
    return domains;
  }

  private static long getWorkingBytes(List<StagedBatch> batches) {
    return StagedBatch.countRows(batches) * RowGroupEncoder.BYTES_PER_ROW
        + 2 * batches.stream().mapToLong(batch -> batch.summary.expandedBytes()).sum();
  }

  private RowGroupEncoder.EncodedRowGroup encodeRowGroup(
      int bucket, TableLayout layout, List<StagedBatch> batches) {
    List<byte[]> contents = load.readBatches(batches);
    BucketPartitioner.checkBucket(request.layout(), contents, bucket, request.bucketCount());
    return new RowGroupEncoder(layout, contents, (int) StagedBatch.countRows(batches)).encode(cpu);
  }

  private void addRowGroup(RowGroupEncoder.EncodedRowGroup rowGroup, SectionIndex.Builder index) {
    for (int column = 0; column < rowGroup.chunks().size(); column++) {
      file.addChunk(column, rowGroup.chunks().get(column));
    }
    domains = ObservedDomain.mergeColumns(domains, rowGroup.domains());
    index.addRowGroup(rowGroup.indexEntry());
  }
}
