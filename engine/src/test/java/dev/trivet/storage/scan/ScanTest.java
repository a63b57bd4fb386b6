package dev.trivet.storage.scan;

import static dev.trivet.storage.EventTable.CODE;
import static dev.trivet.storage.EventTable.COLOR;
import static dev.trivet.storage.EventTable.DAY;
import static dev.trivet.storage.EventTable.ID;
import static dev.trivet.storage.EventTable.ITEM;
import static dev.trivet.storage.EventTable.LAYOUT;
import static dev.trivet.storage.EventTable.VARIANT;
import static dev.trivet.storage.StorageCluster.countRows;
import static dev.trivet.storage.StorageCluster.createFullScan;
import static dev.trivet.storage.StorageCluster.createScan;
import static dev.trivet.storage.StorageCluster.createVersion;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BatchReader;
import dev.trivet.columnar.LongVector;
import dev.trivet.io.Futures;
import dev.trivet.io.TokenBucket;
import dev.trivet.io.WorkMeter;
import dev.trivet.io.disk.Disk;
import dev.trivet.io.disk.DiskFault;
import dev.trivet.io.disk.DiskRates;
import dev.trivet.storage.EventTable;
import dev.trivet.storage.Storage;
import dev.trivet.storage.StorageCluster;
import dev.trivet.storage.table.TableVersion;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ScanTest {
  private static final int ROW_COUNT = 200_000;

  private static StorageCluster cluster;
  private static TableVersion table;
  private static List<List<Object>> allRows;

  /** Passes {@code low <= value <= high}, and counts the rows that it was given. */
  private static final class RangeFilter implements ScanFilter {
    final int column;
    long low;
    final long high;
    boolean isOptional;
    long inputRowCount;

    RangeFilter(int column, long low, long high) {
      this.column = column;
      this.low = low;
      this.high = high;
    }

    boolean testRow(List<Object> row) {
      return row.get(column) instanceof Long value && value >= low && value <= high;
    }

    @Override
    public int[] getColumnIndexes() {
      return new int[] {column};
    }

    @Override
    public boolean mayMatch(long[] minimums, long[] maximums) {
      return maximums[0] >= low && minimums[0] <= high;
    }

    @Override
    public int select(Batch columns, int[] selection) {
      inputRowCount += columns.rowCount();
      LongVector longs = (LongVector) columns.getColumn(0);
      int count = 0;
      for (int row = 0; row < columns.rowCount(); row++) {
        if (!longs.isNull(row) && longs.values()[row] >= low && longs.values()[row] <= high) {
          selection[count++] = row;
        }
      }
      return count;
    }

    @Override
    public boolean isOptional() {
      return isOptional;
    }
  }

  @BeforeAll
  static void loadTable(@TempDir Path directory) {
    cluster = new StorageCluster(directory);
    Batch rows = EventTable.createRows(0, ROW_COUNT);
    table = createVersion(LAYOUT, cluster.loadRows(LAYOUT, rows));
    allRows = StorageCluster.toRows(rows);
  }

  @AfterAll
  static void closeCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"a", "c"})
  void returnsEveryRowWithOrWithoutALocalReplica(String nodeId) {
    ScanRequest scan = createFullScan(table);
    assertThat(countRows(cluster.scanRows(nodeId, scan))).isEqualTo(countRows(allRows));
    assertThat(scan.account().getReceivedBytes() > 0).isEqualTo(nodeId.equals("c"));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 5, 2048, 8192})
  void appliesAllFiltersAtAnyBatchSize(int batchRowCount) {
    RangeFilter days = new RangeFilter(DAY, 20, 39);
    RangeFilter variants = new RangeFilter(VARIANT, 100, 20_000);
    int[] outputs = {CODE, COLOR, VARIANT, ID, COLOR};
    ScanRequest scan = createScan(table, outputs, List.of(days, variants), batchRowCount, false);
    assertThat(countRows(cluster.scanRows("a", scan)))
        .isEqualTo(
            countRows(selectRows(row -> days.testRow(row) && variants.testRow(row), outputs)));
  }

  @Test
  void cachedScansReturnTheSameRowsWhilePagesArePackedAndEvicted(@TempDir Path directory) {
    try (StorageCluster cached = new StorageCluster(directory)) {
      Batch rows = EventTable.createRows(0, 40_000);
      TableVersion version = createVersion(LAYOUT, cached.loadRows(LAYOUT, rows));
      List<List<Object>> storedRows = StorageCluster.toRows(rows);
      int[] outputs = {ID, DAY, ITEM, VARIANT, COLOR, CODE};
      SplittableRandom random = new SplittableRandom(1);
      for (int trial = 0; trial < 40; trial++) {
        RangeFilter days = new RangeFilter(DAY, random.nextInt(50), random.nextInt(50, 100));
        RangeFilter items = new RangeFilter(ITEM, trial % 2, 8000 >> random.nextInt(8));
        ScanRequest scan = createScan(version, outputs, List.of(days, items), 2048, true);
        List<List<Object>> actual = new ArrayList<>();
        try (BatchReader reader = cached.getNode("a").storage().openScan(scan)) {
          for (Batch batch = reader.read(); batch != null; batch = reader.read()) {
            if (random.nextInt(10) == 0) {
              cached.getNode("a").cache().evictBytes(random.nextInt(400_000));
            }
            actual.addAll(StorageCluster.toRows(batch));
          }
        }
        var expected = storedRows.stream().filter(days::testRow).filter(items::testRow).toList();
        assertThat(countRows(actual)).as("trial %d", trial).isEqualTo(countRows(expected));
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"a, 3", "a, 16", "c, 5"})
  void lanesTogetherEmitEachRowOnceWhileOneNeverReads(String nodeId, int laneCount) {
    RangeFilter days = new RangeFilter(DAY, 5, 89);
    int[] outputs = {ID, COLOR, VARIANT};
    ScanRequest scan = createScan(table, outputs, List.of(days), 2048, false);
    List<BatchReader> readers =
        cluster
            .getNode(nodeId)
            .storage()
            .startScan(scan, laneCount, new ScanCounters(), new CompletableFuture<>())
            .openReaders(
                Stream.generate(
                        () -> List.<ScanFilter>of(new RangeFilter(DAY, days.low, days.high)))
                    .limit(laneCount)
                    .toList());
    List<CompletableFuture<List<List<Object>>>> lanes =
        readers.stream()
            .skip(1)
            .map(reader -> Futures.supplyAsync(() -> StorageCluster.readRows(reader, scan)))
            .toList();
    assertThat(countRows(Futures.awaitAll(lanes).stream().flatMap(List::stream).toList()))
        .isEqualTo(countRows(selectRows(days::testRow, outputs)));
    readers.forEach(BatchReader::close);
  }

  @Test
  void moreLanesThanRowGroupsAllGetRows() {
    List<BatchReader> readers =
        cluster
            .getNode("a")
            .storage()
            .startScan(createFullScan(table), 7, new ScanCounters(), new CompletableFuture<>())
            .openReaders(Collections.nCopies(7, List.of()));
    assertThat(readers).allMatch(reader -> reader.read() != null);
    readers.forEach(BatchReader::close);
  }

  @Test
  void seeksOncePerDiskAcrossBucketsAndNarrowUnusedColumns() {
    int rate = 100_000_000;
    List<Disk> disks = cluster.getNode("b").disks();
    for (Disk disk : disks) {
      disk.getThrottle().setRate(rate);
      disk.setRates(new DiskRates(rate, (double) StorageCluster.SEEK_BYTES / rate));
    }
    int[] outputs = {ID, ITEM, CODE};
    ScanRequest scan = createScan(table, outputs, List.of(), 2048, false);
    assertThat(cluster.scanRows("b", scan)).hasSize(ROW_COUNT);
    double seekBytes =
        scan.account().getDiskBusySeconds() * rate
            - (double) scan.account().getDiskBytes() / disks.size();
    assertThat(Math.round(seekBytes / StorageCluster.SEEK_BYTES)).isOne();
  }

  @Test
  void scansThatShareAReadAheadShareARunAndOutlastADiscardedOne() {
    int rate = 100_000_000;
    StorageCluster.Node node = cluster.getNode("b");
    for (Disk disk : node.disks()) {
      disk.getThrottle().setRate(rate);
      disk.setRates(new DiskRates(rate, (double) StorageCluster.SEEK_BYTES / rate));
    }
    ScanRequest whole = createScan(table, new int[] {ID, ITEM, CODE}, List.of(), 2048, false);
    ReadAhead readAhead = node.storage().createReadAhead(whole.account(), null);
    List<ScanRequest> requests = new ArrayList<>();
    List<ParallelScan> scans = new ArrayList<>();
    for (int bucket : whole.listBuckets()) {
      requests.add(
          new ScanRequest(
              table,
              new int[] {bucket},
              whole.columnIndexes(),
              List.of(),
              whole.outputIndexes(),
              2048,
              false,
              whole.account()));
      scans.add(
          node.storage()
              .planScan(
                  requests.getLast(), 1, readAhead, new ScanCounters(), new CompletableFuture<>()));
    }
    WorkMeter meter = new WorkMeter();
    meter.runTask(scans.getFirst()::startReads);
    WorkMeter singleScanMeter = new WorkMeter();
    singleScanMeter.runTask(() -> cluster.scanRows("b", requests.getFirst()));
    assertThat(meter.getReadBytes()).isGreaterThan(singleScanMeter.getReadBytes());
    scans.getFirst().discard();
    for (int index = scans.size() - 1; index > 0; index--) {
      BatchReader reader = scans.get(index).openReaders(List.of(List.of())).getFirst();
      assertThat(StorageCluster.readRows(reader, whole))
          .isNotEmpty()
          .isEqualTo(cluster.scanRows("a", requests.get(index)));
    }
  }

  @Test
  void secondScanUsesTheCopiesOfTheFirstAndReleasesThem() {
    AtomicLong copyBytes = new AtomicLong();
    SharedReads sharedReads = new SharedReads(_ -> 2, bytes -> copyBytes.getAndSet(bytes) >= 0);
    ScanRequest request = createScan(table, new int[] {ID, ITEM, CODE}, List.of(), 2048, false);
    List<List<Object>> expectedRows = readRows(planSharedScan(request, sharedReads), request);
    assertThat(copyBytes).hasPositiveValue();
    WorkMeter meter = new WorkMeter();
    meter.runTask(
        () ->
            assertThat(readRows(planSharedScan(request, sharedReads), request))
                .hasSize(ROW_COUNT)
                .isEqualTo(expectedRows));
    assertThat(meter.getReadBytes()).isZero();
    assertThat(copyBytes).hasValue(0);
  }

  /** The stalled disks leave the reads of the first scan pending when it is discarded. */
  @Test
  void scanReadsTheSlicesWhoseSharedReadWasCanceled() {
    SharedReads sharedReads = new SharedReads(_ -> 2, _ -> true);
    ScanRequest request = createScan(table, new int[] {ID, ITEM, CODE}, List.of(), 2048, false);
    List<List<Object>> expectedRows = cluster.scanRows("b", request);
    ParallelScan first = planSharedScan(request, sharedReads);
    ParallelScan second = planSharedScan(request, sharedReads);
    List<Disk> disks = cluster.getNode("b").disks();
    disks.forEach(disk -> disk.setFault(DiskFault.STALLED_READS));
    first.startReads();
    second.startReads();
    first.discard();
    disks.forEach(disk -> disk.setFault(DiskFault.NONE));
    assertThat(readRows(second, request)).isEqualTo(expectedRows);
  }

  private static ParallelScan planSharedScan(ScanRequest request, SharedReads sharedReads) {
    Storage storage = cluster.getNode("b").storage();
    ReadAhead readAhead = storage.createReadAhead(request.account(), sharedReads);
    return storage.planScan(request, 1, readAhead, new ScanCounters(), new CompletableFuture<>());
  }

  private static List<List<Object>> readRows(ParallelScan scan, ScanRequest request) {
    return StorageCluster.readRows(scan.openReaders(List.of(List.of())).getFirst(), request);
  }

  @Test
  void skipsPlannedRowGroupsThatAFilterHasComeToExclude() {
    RangeFilter days = new RangeFilter(DAY, 0, Long.MAX_VALUE);
    try (BatchReader reader =
        cluster
            .getNode("a")
            .storage()
            .openScan(createScan(table, new int[] {ID}, List.of(days), 2048, false))) {
      days.low = Long.MAX_VALUE;
      assertThat(reader.read()).isNull();
    }
  }

  @Test
  void aScanThatAFilterHasMadeStaleIsDiscardedWithItsCountsAndItsBudget() {
    StorageCluster.Node node = cluster.getNode("a");
    RangeFilter days = new RangeFilter(DAY, 0, Long.MAX_VALUE);
    ScanRequest request = createScan(table, new int[] {ID, ITEM, CODE}, List.of(days), 2048, false);
    ScanCounters counters = new ScanCounters();
    node.disks().forEach(disk -> disk.getThrottle().setRate(16 << 10));
    try {
      ParallelScan scan = node.storage().startScan(request, 1, counters, new CompletableFuture<>());
      scan.prefetchRuns();
      CompletableFuture<Void> prefetchSignal = node.storage().getPrefetchSignal();
      assertThat(prefetchSignal).isNotDone();
      assertThat(scan.isPlanStale()).isFalse();
      days.low = 98;
      assertThat(scan.isPlanStale()).isTrue();
      scan.discard();
      assertThat(prefetchSignal).isDone();
    } finally {
      node.disks().forEach(disk -> disk.getThrottle().setRate(TokenBucket.UNLIMITED));
    }
    assertThat(counters.plannedRowCount()).hasValue(0);
    assertThat(counters.selectedRowCount()).hasValue(0);
  }

  @Test
  void readsWhatLaggingDisksHaveQueuedFromTheOtherReplica() {
    StorageCluster.Node node = cluster.getNode("a");
    ScanRequest request = StorageCluster.createFullScan(table);
    ScanCounters counters = new ScanCounters();
    CompletableFuture<Void> diskLag = new CompletableFuture<>();
    // At this rate, the local reads would take minutes.
    node.disks().forEach(disk -> disk.getThrottle().setRate(16 << 10));
    try {
      BatchReader reader =
          node.storage()
              .startScan(request, 1, counters, diskLag)
              .openReaders(List.of(List.of()))
              .getFirst();
      diskLag.complete(null);
      assertThat(StorageCluster.countRows(StorageCluster.readRows(reader, request)))
          .isEqualTo(StorageCluster.countRows(allRows));
    } finally {
      node.disks().forEach(disk -> disk.getThrottle().setRate(TokenBucket.UNLIMITED));
    }
    assertThat(request.account().getReceivedBytes())
        .isGreaterThan(request.account().getDiskBytes());
    assertThat(counters.readRowCount()).hasValue(ROW_COUNT);
  }

  @Test
  void readsOnlyTheColumnsAndPagesThatTheCacheLacks() {
    int[] outputs = {VARIANT, COLOR};
    List<ScanFilter> days = List.of(new RangeFilter(DAY, 0, 49));
    ScanRequest uncached = createScan(table, outputs, List.of(), 2048, false);
    long uncachedBytes = measureDiskBytes(uncached);
    measureDiskBytes(createScan(table, new int[] {COLOR}, days, 2048, true));
    assertThat(measureDiskBytes(createScan(table, new int[] {COLOR}, days, 2048, true))).isZero();
    measureDiskBytes(createScan(table, new int[] {ITEM}, List.of(), 2048, true));
    assertThat(measureDiskBytes(createScan(table, outputs, List.of(), 2048, true)))
        .isBetween(1L, uncachedBytes / 2);
    ScanRequest cached = createScan(table, outputs, List.of(), 2048, true);
    assertThat(countRows(cluster.scanRows("a", cached)))
        .isEqualTo(countRows(selectRows(_ -> true, outputs)));
    assertThat(cached.account().getDiskBytes()).isZero();
    assertThat(measureDiskBytes(createScan(table, outputs, List.of(), 2048, false)))
        .isEqualTo(uncachedBytes);
  }

  @Test
  void countsRowsWithoutReading() {
    ScanRequest scan = createScan(table, new int[0], List.of(), 2048, false);
    assertThat(cluster.scanRows("a", scan)).hasSize(ROW_COUNT);
    assertThat(scan.account().getDiskBytes()).isZero();
  }

  @Test
  void skipsPagesAndStillLoadsBothDisksAlike() {
    long fullBytes = measureDiskBytes(createFullScan(table));
    List<Disk> disks = cluster.getNode("a").disks();
    long[] before = disks.stream().mapToLong(ScanTest::getServedBytes).toArray();
    int[] outputs = {ID, DAY, ITEM, VARIANT, COLOR, CODE};
    long filteredBytes =
        measureDiskBytes(
            createScan(table, outputs, List.of(new RangeFilter(DAY, 70, 99)), 2048, false));
    assertThat(filteredBytes).isLessThan(fullBytes * 2 / 5);
    assertThat(getServedBytes(disks.get(0)) - before[0])
        .isCloseTo(filteredBytes / 2, withinPercentage(20));
  }

  @Test
  void storesAColumnAsItsDifferenceFromACorrelatedOne() {
    long itemBytes = measureDiskBytes(createScan(table, new int[] {ITEM}, List.of(), 2048, false));
    ScanRequest scan = createScan(table, new int[] {VARIANT}, List.of(), 2048, false);
    assertThat(countRows(cluster.scanRows("a", scan)))
        .isEqualTo(countRows(selectRows(_ -> true, new int[] {VARIANT})));
    assertThat(8.0 * (scan.account().getDiskBytes() - itemBytes) / ROW_COUNT).isBetween(4.0, 4.5);
  }

  @Test
  void runsTheMostSelectiveFilterFirst() {
    RangeFilter weak = new RangeFilter(ID, 1, ROW_COUNT);
    RangeFilter strong = new RangeFilter(ITEM, 1, 50);
    cluster.scanRows("a", createScan(table, new int[0], List.of(weak, strong), 2048, false));
    assertThat(weak.inputRowCount).isLessThan(ROW_COUNT / 8);
  }

  @Test
  void testsAColumnOfRunsOncePerRun() {
    RangeFilter days = new RangeFilter(DAY, 20, 79);
    int[] outputs = {ID, DAY};
    assertThat(
            countRows(
                cluster.scanRows("a", createScan(table, outputs, List.of(days), 2048, false))))
        .isEqualTo(countRows(selectRows(days::testRow, outputs)));
    assertThat(days.inputRowCount).isLessThan(ROW_COUNT / 100);
  }

  @Test
  void suspendsOnlyAnOptionalFilterThatPassesNearlyEverything() {
    RangeFilter required = new RangeFilter(ITEM, 0, 4900);
    RangeFilter optional = new RangeFilter(ID, 100, ROW_COUNT);
    optional.isOptional = true;
    cluster.scanRows("a", createScan(table, new int[0], List.of(required, optional), 2048, false));
    assertThat(required.inputRowCount).isGreaterThan(ROW_COUNT - 100);
    assertThat(optional.inputRowCount).isLessThan(ROW_COUNT / 8);
  }

  @Test
  void startsReadingWhenOpenedAndFinishesWhileOtherScansHoldTheBuffers() {
    ScanRequest first = createFullScan(table);
    Storage storage = cluster.getNode("a").storage();
    List<BatchReader> idleReaders =
        List.of(first, createFullScan(table), createFullScan(table), createFullScan(table)).stream()
            .map(storage::openScan)
            .toList();
    assertThat(cluster.scanRows("a", createFullScan(table))).hasSize(ROW_COUNT);
    assertThat(first.account().getDiskBytes()).isPositive();
    idleReaders.forEach(BatchReader::close);
  }

  private static long measureDiskBytes(ScanRequest scan) {
    cluster.scanRows("a", scan);
    return scan.account().getDiskBytes();
  }

  private static long getServedBytes(Disk disk) {
    return disk.getUsage().bytes();
  }

  private static List<List<Object>> selectRows(Predicate<List<Object>> predicate, int[] columns) {
    return allRows.stream()
        .filter(predicate)
        .map(row -> Arrays.stream(columns).mapToObj(row::get).toList())
        .toList();
  }
}
