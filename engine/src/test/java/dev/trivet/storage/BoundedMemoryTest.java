package dev.trivet.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.LongVector;
import dev.trivet.io.Clock;
import dev.trivet.io.IoAccount;
import dev.trivet.io.Sizing;
import dev.trivet.io.disk.Disk;
import dev.trivet.storage.file.DiskSet;
import dev.trivet.storage.file.SectionStore;
import dev.trivet.storage.file.Slice;
import dev.trivet.storage.file.StorageMemory;
import dev.trivet.storage.repair.ReplicaReader.RemoteSection;
import dev.trivet.storage.repair.SectionLocation;
import dev.trivet.storage.repair.SectionReader;
import dev.trivet.storage.scan.ScanBuffers;
import dev.trivet.storage.scan.ScanRequest;
import dev.trivet.storage.scan.ScanResources;
import dev.trivet.storage.scan.SharedDeletions;
import dev.trivet.storage.table.Deletions;
import dev.trivet.storage.table.StoredLoad;
import dev.trivet.storage.table.TableVersion;
import dev.trivet.storage.write.AppendPermits;
import dev.trivet.storage.write.BatchEntry;
import dev.trivet.storage.write.BatchSummary;
import dev.trivet.storage.write.ReplicaSender;
import dev.trivet.storage.write.StagedBatch;
import dev.trivet.storage.write.StagedLoad;
import dev.trivet.storage.write.StagingArea;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The parts of storage whose memory must not grow with a load, its deletions or its writers. */
@Timeout(60)
@Execution(ExecutionMode.CONCURRENT)
class BoundedMemoryTest {
  private static final Sizing SIZING = new Sizing(1 << 20, 1);

  @TempDir Path directory;

  @Test
  void spilledBatchesLeaveTheHeapAndReturnInOrder() {
    StagingArea staging =
        new StagingArea(
            new DiskSet(List.of(new Disk(directory)), SIZING),
            new StorageMemory(SIZING, _ -> true),
            new IoAccount());
    StagedLoad load = staging.openLoad(1);
    List<StagedBatch> added = new ArrayList<>();
    for (int index = 0; index < 30_000; index++) {
      BatchSummary summary = new BatchSummary(1, index, new long[] {-index, index, 0});
      added.add(new StagedBatch(index % 3 - 1, index / 100, summary, new byte[] {(byte) index}));
      staging.addBatch(load, 0, added.getLast());
    }

    List<StagedBatch> listed = load.openBucket(0).listBatches(load);

    added.sort(StagedBatch.WRITER_ORDER);
    assertThat(listed).hasSameSizeAs(added);
    List<byte[]> contents = load.readBatches(listed);
    for (int index = 0; index < listed.size(); index++) {
      BatchSummary expected = added.get(index).summary;
      assertThat(listed.get(index).summary.keys()).isEqualTo(expected.keys());
      assertThat(contents.get(index)[0]).isEqualTo((byte) expected.expandedBytes());
    }
    assertThat(listed.stream().filter(Set.copyOf(added)::contains).count()).isLessThan(2000);
    staging.closeLoad(1);
  }

  @Test
  void aLargeMessageWaitsUntilTheUnusedPermitOfAnotherWriterExpires() {
    try (StorageCluster cluster = new StorageCluster(directory)) {
      long startNanos = Clock.getSystemClock().getNanoTime();
      cluster.call("a", new AppendPermits.AcquirePermit(1, 1, 1 << 20));
      ReplicaSender sender = new ReplicaSender(cluster.client, "a", 2, 2, new IoAccount());
      byte[] bytes = new byte[1 << 20];
      bytes[0] = 1;

      sender.addBatch(new BatchEntry(0, 0, new BatchSummary(1, bytes.length, new long[0]), bytes));
      sender.awaitReply();

      assertThat(sender.getFailure()).isNull();
      assertThat(Clock.getSystemClock().getSecondsSince(startNanos)).isGreaterThan(10);
    }
  }

  @Test
  void queuedRequestsOfANodeThatLetsAPermitExpireGetNoPermit() {
    try (StorageCluster cluster = new StorageCluster(directory)) {
      cluster.call("a", new AppendPermits.AcquirePermit(1, 1, 1 << 20));

      assertThat(cluster.call("a", new AppendPermits.AcquirePermit(2, 2, 1 << 20)))
          .isEqualTo(AppendPermits.Grant.NONE);
      assertThat(cluster.call("a", new AppendPermits.AcquirePermit(2, 2, 1 << 20)))
          .isNotEqualTo(AppendPermits.Grant.NONE);
    }
  }

  @ParameterizedTest
  @CsvSource({"4, true", "40, false"})
  void aScanRetainsItsDeletionReadsOnlyWithinABudget(int loadCount, boolean isRetained) {
    try (StorageCluster cluster = new StorageCluster(directory)) {
      int wordCount = 4000;
      var target =
          new SharedDeletions.Target(-1, Deletions.getSectionKey(0, StorageCluster.BUCKET_COUNT));
      LongFunction<LongVector> repeatValue =
          value -> new LongVector(LongStream.range(0, wordCount).map(_ -> value).toArray(), null);
      Batch words =
          new Batch(
              wordCount,
              repeatValue.apply(target.sectionKey()),
              repeatValue.apply(target.loadId()),
              new LongVector(LongStream.range(0, wordCount).toArray(), null),
              repeatValue.apply(1),
              repeatValue.apply(1));
      TableVersion table =
          StorageCluster.createVersion(
              Deletions.LAYOUT,
              Stream.generate(() -> cluster.loadRows(Deletions.LAYOUT, words))
                  .limit(loadCount)
                  .toArray(StoredLoad[]::new));
      List<Disk> disks = cluster.getNode("a").disks();
      SectionStore store =
          new SectionStore(new DiskSet(disks, SIZING), new StorageMemory(SIZING, _ -> true));
      ScanResources resources =
          new ScanResources(
              store,
              disks,
              new UnusedReader(),
              null,
              new ScanBuffers(SIZING),
              new SharedDeletions(SIZING),
              1);

      for (boolean expectsReads : List.of(true, !isRetained)) {
        ScanRequest scan = StorageCluster.createFullScan(table);
        List<Batch> batches = new ArrayList<>();
        resources.deletions().readWords(scan, resources, table, target, batches::add);
        assertThat(batches).hasSize(loadCount).allMatch(batch -> batch.rowCount() == wordCount);
        assertThat(scan.account().getDiskBytes() > 0).isEqualTo(expectsReads);
      }
    }
  }

  /** Fails a scan that reads anything but local sections. */
  private static final class UnusedReader implements SectionReader {
    @Override
    public boolean hasLocalCopies() {
      return true;
    }

    @Override
    public RemoteSection readIndex(SectionLocation location, IoAccount account) {
      throw new AssertionError(location);
    }

    @Override
    public byte[] readSlices(
        SectionLocation location,
        List<Slice> slices,
        IoAccount account,
        BooleanSupplier isCanceled) {
      throw new AssertionError(location);
    }
  }
}
