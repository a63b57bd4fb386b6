package dev.trivet.storage.repair;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BatchReader;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.LongVector;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.io.Clock;
import dev.trivet.io.Sizing;
import dev.trivet.io.disk.Disk;
import dev.trivet.storage.Storage;
import dev.trivet.storage.StorageCluster;
import dev.trivet.storage.file.DiskSet;
import dev.trivet.storage.file.SectionStore;
import dev.trivet.storage.file.StorageMemory;
import dev.trivet.storage.format.RowGroupIndex;
import dev.trivet.storage.repair.ReplicaReader.ReadSlices;
import dev.trivet.storage.scan.ScanRequest;
import dev.trivet.storage.table.StoredLoad;
import dev.trivet.storage.table.TableLayout;
import dev.trivet.storage.table.TableLayout.ColumnLayout;
import dev.trivet.storage.table.TableLayout.Distribution;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class PeerReadWindowsTest {
  private static final Sizing SMALL_NODE = new Sizing(48_000_000, 1);
  private static final Sizing LARGE_NODE = new Sizing(24L << 30, 4);
  private static final TableLayout LAYOUT =
      TableLayout.of(
          List.of(new ColumnLayout("value", DataType.BIGINT, true)),
          Distribution.RANDOM,
          List.of());

  private static final int ROW_COUNT = 2_000_000;

  @Test
  void aLargeWorkerRequestsNoMoreThanASmallOneCanBuffer(@TempDir Path directory) {
    var sizings = Map.of("a", SMALL_NODE, "b", LARGE_NODE, "c", LARGE_NODE);
    try (StorageCluster cluster = new StorageCluster(directory, sizings)) {
      long[] values = new SplittableRandom(1).longs(ROW_COUNT).toArray();
      StoredLoad load =
          cluster.loadRows(LAYOUT, new Batch(ROW_COUNT, new LongVector(values, null)));
      AtomicLong peakBytes = trackPeakUnreadBytes(cluster.getNode("a"));
      List<Disk> disks = cluster.getNode("a").disks();
      disks.forEach(disk -> disk.getThrottle().setRate(20_000_000));
      ScanRequest scan = StorageCluster.createFullScan(StorageCluster.createVersion(LAYOUT, load));
      Storage storage = cluster.getNode("c").storage();

      assertThat(countRows(storage.openScan(scan))).isEqualTo(ROW_COUNT);
      assertThat(peakBytes.get()).isBetween(1L, SMALL_NODE.getReadAheadBytes());
    }
  }

  @Test
  void aConnectionFailureFailsQueuedReadsButNotLaterOnes() {
    PeerReadWindows windows = new PeerReadWindows(100, _ -> 10);
    FutureTask<Integer> queuedRead = new FutureTask<>(() -> windows.runInWindow("a", 1, () -> 1));
    Supplier<Integer> failingRead =
        () -> {
          Thread thread = Thread.startVirtualThread(queuedRead);
          while (thread.getState() != Thread.State.WAITING) {
            Clock.getSystemClock().sleep(Duration.ofMillis(1));
          }
          throw new TrivetException(SqlState.CONNECTION_FAILURE, "no reply");
        };

    assertThatThrownBy(() -> windows.runInWindow("a", 50, failingRead)).hasMessage("no reply");
    assertThatThrownBy(queuedRead::get).hasRootCauseMessage("no reply");
    assertThat(windows.runInWindow("a", 1, () -> "data")).isEqualTo("data");
  }

  private static long countRows(BatchReader reader) {
    try (reader) {
      long rowCount = 0;
      for (Batch batch = reader.read(); batch != null; batch = reader.read()) {
        rowCount += batch.rowCount();
      }
      return rowCount;
    }
  }

  /** Tracks the most bytes that peers had requested and the disks of {@code node} had not read. */
  private static AtomicLong trackPeakUnreadBytes(StorageCluster.Node node) {
    SectionStore store =
        new SectionStore(
            new DiskSet(node.disks(), SMALL_NODE), new StorageMemory(SMALL_NODE, _ -> true));
    AtomicLong requestedBytes = new AtomicLong(countDiskBytes(node.disks()));
    AtomicLong peakBytes = new AtomicLong();
    node.transport()
        .setRequestInterceptor(
            request -> {
              if (request instanceof ReadSlices read) {
                List<RowGroupIndex> rowGroups =
                    store.findSection(read.loadId(), read.bucket()).index().readRowGroups();
                long bytes =
                    read.slices().stream()
                        .mapToLong(slice -> rowGroups.get(slice.rowGroup()).getChunkLength(0))
                        .sum();
                long unreadBytes = requestedBytes.addAndGet(bytes) - countDiskBytes(node.disks());
                peakBytes.accumulateAndGet(unreadBytes, Math::max);
              }
            });
    return peakBytes;
  }

  private static long countDiskBytes(List<Disk> disks) {
    return disks.stream().mapToLong(disk -> disk.getUsage().bytes()).sum();
  }
}
