package dev.trivet.storage.write;

import static dev.trivet.storage.EventTable.LAYOUT;
import static dev.trivet.storage.StorageCluster.countRows;
import static dev.trivet.storage.StorageCluster.createFullScan;
import static dev.trivet.storage.StorageCluster.createVersion;
import static dev.trivet.storage.StorageCluster.describeLoad;
import static dev.trivet.storage.StorageCluster.toRows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.Bytes;
import dev.trivet.columnar.BytesVector;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.Domain;
import dev.trivet.columnar.LongVector;
import dev.trivet.io.Futures;
import dev.trivet.io.IoAccount;
import dev.trivet.io.disk.DiskFault;
import dev.trivet.io.message.Serialization;
import dev.trivet.io.network.Transport;
import dev.trivet.io.network.TransportConfig;
import dev.trivet.storage.EventTable;
import dev.trivet.storage.StorageCluster;
import dev.trivet.storage.statistics.ColumnStatistics;
import dev.trivet.storage.statistics.TableStatistics;
import dev.trivet.storage.table.BucketSet;
import dev.trivet.storage.table.StorageMessages.CompactLoads;
import dev.trivet.storage.table.StorageMessages.DeleteLoads;
import dev.trivet.storage.table.StorageMessages.SealedSections;
import dev.trivet.storage.table.StorageMessages.SectionSummary;
import dev.trivet.storage.table.StoredLoad;
import dev.trivet.storage.table.TableLayout;
import dev.trivet.storage.table.TableLayout.ColumnLayout;
import dev.trivet.storage.table.TableLayout.Distribution;
import dev.trivet.storage.table.TableVersion;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LoadTest {
  private StorageCluster cluster;

  @BeforeEach
  void startCluster(@TempDir Path directory) {
    cluster = new StorageCluster(directory);
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @CsvSource({"HASH, 4", "RANDOM, 4", "REPLICATED, 1"})
  void storesEveryRowOnceUnderEachDistribution(Distribution distribution, int bucketCount) {
    TableLayout layout = EventTable.createLayout(distribution);
    Batch rows = EventTable.createRows(0, 3000);
    StoredLoad load = cluster.loadRows(layout, rows);
    assertThat(load.buckets().stream()).hasSize(bucketCount);
    assertThat(countRows(cluster.scanRows("b", createFullScan(createVersion(layout, load)))))
        .isEqualTo(countRows(toRows(rows)));
  }

  @Test
  void concurrentWritersSpillAndLeaveIdenticalReplicas() throws IOException {
    LoadTarget target = cluster.createTarget(LAYOUT);
    WriteSummary summary = writeConcurrently(target, 8, 10_000);
    assertThat(cluster.listFiles("a")).anyMatch(path -> path.toString().contains("staging"));
    List<Integer> checksums = getChecksums(cluster.sealLoad("a", target, summary));
    assertThat(getChecksums(cluster.sealLoad("b", target, summary))).isEqualTo(checksums);
    assertThat(getChecksums(cluster.sealLoad("a", target, summary))).isEqualTo(checksums);
    assertThat(cluster.listFiles("a")).hasSize(2).allMatch(p -> p.toString().endsWith(".data"));
  }

  @Test
  void cutsALargeBucketIntoRowGroupsAndSlices() {
    ColumnLayout key = new ColumnLayout("constant_key", DataType.BIGINT, true);
    ColumnLayout value = new ColumnLayout("value", DataType.BIGINT, true);
    TableLayout layout = TableLayout.of(List.of(key, value), Distribution.HASH, List.of(0));
    long[] values = new SplittableRandom(1).longs(450_000).toArray();
    Batch rows =
        new Batch(
            values.length,
            new LongVector(new long[values.length], null),
            new LongVector(values, null));
    TableVersion table = createVersion(layout, cluster.loadRows(layout, rows));
    assertThat(cluster.scanRows("a", createFullScan(table))).isEqualTo(toRows(rows));
  }

  @Test
  void mergedStatisticsDescribeAllRows() {
    LoadTarget target = cluster.createTarget(LAYOUT);
    WriteSummary summary = writeConcurrently(target, 4, 20_000);
    TableStatistics statistics =
        sealStatistics(
            target, Serialization.fromBytes(Serialization.toBytes(summary), WriteSummary.class));
    List<ColumnStatistics> columns = statistics.columns();
    assertThat(statistics.rowCount()).isEqualTo(80_000);
    assertThat(columns.get(EventTable.ID).domain()).isEqualTo(Domain.ofRange(false, 0, 79_999));
    assertThat(columns.get(EventTable.COLOR).domain())
        .isEqualTo(
            Domain.ofValues(true, List.of(Bytes.of(""), Bytes.of("green"), Bytes.of("red"))));
    assertThat(columns.get(EventTable.CODE).domain().values()).isNull();
    assertThat(columns.get(EventTable.VARIANT).nullCount()).isCloseTo(4000, withinPercentage(10));
    ColumnStatistics items = columns.get(EventTable.ITEM);
    assertThat(items.getDistinctCount()).isCloseTo(5000, withinPercentage(8));
    assertThat(items.frequentValues().getFirst().value()).isZero();
    assertThat(items.frequentValues().getFirst().rowCount()).isCloseTo(8000, withinPercentage(10));
    assertThat(statistics.distinctKeys().estimate()).isCloseTo(80_000, withinPercentage(8));
    Batch sample = statistics.decodeSample();
    long[] sampledIds = ((LongVector) sample.getColumn(EventTable.ID)).values();
    assertThat(sampledIds).hasSize(TableStatistics.SAMPLE_ROW_COUNT).doesNotHaveDuplicates();
    assertThat(Arrays.stream(sampledIds).filter(id -> id < 20_000).count()).isBetween(240L, 360L);
  }

  @Test
  void statisticsCountTheColumnToWhichAScannedOneRefers() {
    LoadTarget target = cluster.createTarget(LAYOUT);
    WriteSummary summary = cluster.writeRows(target, EventTable.createRows(0, 20_000));
    TableStatistics statistics = sealStatistics(target, summary);
    assertThat(statistics.getScanBytes(IntStream.of(EventTable.VARIANT)))
        .isEqualTo(statistics.getScanBytes(IntStream.of(EventTable.VARIANT, EventTable.ITEM)))
        .isGreaterThan(statistics.getScanBytes(IntStream.of(EventTable.ITEM)));
  }

  @Test
  void theSampleTruncatesLongTextAtACharacter() {
    String text = "€".repeat(100_000);
    byte[] bytes = Bytes.of(text).data();
    Batch rows = new Batch(1, new BytesVector(bytes, new int[] {0, bytes.length}, null));
    LoadTarget target = cluster.createTarget(createSingleColumnLayout(DataType.TEXT));
    Batch sample = cluster.writeRows(target, rows).statistics().decodeSample();
    assertThat(toRows(sample).getFirst().getFirst().toString()).matches("€{100,200}");
  }

  @Test
  void aLoadOfOnlyNullsDoesNotWidenTheDomain() {
    LoadTarget target = cluster.createTarget(createSingleColumnLayout(DataType.BIGINT));
    LoadTarget nextTarget = cluster.createTarget(target.layout());
    Batch nulls = new Batch(1, new LongVector(new long[1], new boolean[] {true}));
    Batch values = new Batch(2, new LongVector(new long[] {70, 90}, null));
    TableStatistics statistics =
        sealStatistics(target, cluster.writeRows(target, nulls))
            .merge(sealStatistics(nextTarget, cluster.writeRows(nextTarget, values)));
    assertThat(statistics.columns().getFirst().domain()).isEqualTo(Domain.ofRange(true, 70, 90));
    assertThat(statistics.decodeSample().rowCount()).isEqualTo(3);
  }

  @Test
  void refusesANullInANotNullColumnAndAnOversizedRow() {
    Batch rows = EventTable.createRows(0, 1);
    rows.columns()[EventTable.DAY] = new LongVector(new long[1], new boolean[] {true});
    assertThatThrownBy(() -> cluster.writeRows(cluster.createTarget(LAYOUT), rows))
        .hasMessageContaining("null value in column \"day\" of relation \"events\"");
    Batch oversized =
        new Batch(1, new BytesVector(new byte[5 << 20], new int[] {0, 5 << 20}, null));
    LoadTarget target = cluster.createTarget(createSingleColumnLayout(DataType.TEXT));
    assertThatThrownBy(() -> cluster.writeRows(target, oversized))
        .hasMessageContaining("exceeds the limit of 4194304");
  }

  @Test
  void continuesWithOneReplicaAndFailsWithNone() {
    cluster.stopNode("a");
    LoadTarget target = cluster.createTarget(LAYOUT);
    WriteSummary summary = cluster.writeRows(target, EventTable.createRows(0, 100));
    assertThat(summary.failedNodes()).containsOnlyKeys("a");
    cluster.sealLoad("b", target, summary);
    TableVersion table = createVersion(LAYOUT, describeLoad(target, summary));
    assertThat(cluster.scanRows("c", createFullScan(table))).hasSize(100);
    cluster.stopNode("b");
    assertThatThrownBy(
            () -> cluster.writeRows(cluster.createTarget(LAYOUT), EventTable.createRows(0, 100)))
        .hasMessageContainingAll("table \"events\"", "every replica", "a=", "b=");
  }

  @Test
  void aWorkerThatRestartedDuringTheLoadCannotSeal() throws IOException {
    LoadTarget target = cluster.createTarget(LAYOUT);
    WriteSummary early = cluster.writeRows(target, EventTable.createRows(0, 50_000));
    cluster.restartNode("a");
    WriteSummary summary = early.merge(cluster.writeRows(target, EventTable.createRows(0, 100)));
    assertThatThrownBy(() -> cluster.sealLoad("a", target, summary))
        .hasMessageContaining("but the writers sent");
    assertThat(cluster.listFiles("a")).isEmpty();
  }

  @Test
  void deletionFreesFilesAndMemoryAndRefusesLateRows() throws IOException {
    StoredLoad sealed = cluster.loadRows(LAYOUT, EventTable.createRows(0, 5000));
    LoadTarget staged = cluster.createTarget(LAYOUT);
    cluster.writeRows(staged, EventTable.createRows(0, 50_000));
    assertThat(cluster.listInventory("a").stagedLoadIds()).containsExactly(staged.loadId());
    cluster.call(
        "a", new DeleteLoads(cluster.beginRound("a"), List.of(sealed.loadId(), staged.loadId())));
    assertThat(cluster.writeRows(staged, EventTable.createRows(0, 10)).failedNodes().get("a"))
        .contains("was sealed or aborted");
    assertThat(cluster.listFiles("a")).isEmpty();
    assertThat(cluster.listInventory("a").loads()).isEmpty();
    assertThat(cluster.getNode("a").reservedBytes()).hasValue(0);
  }

  @Test
  void aStalledSpillBoundsStagedRowsAndDoesNotBlockAnAbort() {
    LoadTarget target = cluster.createTarget(EventTable.createLayout(Distribution.REPLICATED));
    StorageCluster.Node node = cluster.getNode("a");
    node.disks().forEach(disk -> disk.setFault(DiskFault.STALLED));
    // Each writer's rows go to the same bucket; together they are ten times the staging memory.
    Batch rows = EventTable.createRows(0, 2000);
    var writers =
        Stream.generate(
                () ->
                    Futures.supplyAsync(
                        () ->
                            Stream.generate(() -> cluster.writeRows(target, rows))
                                .limit(30)
                                .toList()))
            .limit(4)
            .toList();
    try {
      assertThat(
              Futures.awaitQuietly(
                  List.of(CompletableFuture.anyOf(writers.toArray(CompletableFuture[]::new))),
                  Duration.ofSeconds(2)))
          .isFalse();
      assertThat(node.reservedBytes()).hasValueLessThan(1 << 20);

      cluster.call("a", new DeleteLoads(cluster.beginRound("a"), List.of(target.loadId())));

      assertThat(node.reservedBytes()).hasValue(0);
    } finally {
      node.disks().forEach(disk -> disk.setFault(DiskFault.NONE));
      Futures.awaitAll(writers);
    }
  }

  @Test
  void refusesABatchWhoseRowCountIsWrong() {
    // Bucket 0, sequence 0, a summary of five rows without keys, and one byte, which states six
    // rows.
    byte[] payload = {0, 0, 5, 1, 0, 1, 6};
    assertThatThrownBy(
            () ->
                Futures.await(
                    cluster.client.call("a", new AppendRows(1, 1), payload, new IoAccount())))
        .hasMessage("a batch of load 1 has the invalid row count 5");
  }

  @Test
  void sealRejectsRowsInTheWrongBucket() {
    LoadTarget sent = cluster.createTarget(EventTable.createLayout(Distribution.RANDOM));
    WriteSummary summary = cluster.writeRows(sent, EventTable.createRows(0, 100));
    LoadTarget sealed = new LoadTarget(sent.loadId(), 1, "events", LAYOUT, sent.replicaMap());
    assertThatThrownBy(() -> cluster.sealLoad("a", sealed, summary))
        .hasMessageContaining("but its key belongs in bucket");
    assertThat(cluster.listInventory("a").loads()).isEmpty();
  }

  @Test
  void aTokenPermitsOnlyItsOwnLoad() {
    LoadTarget permitted = cluster.createTarget(LAYOUT);
    var token = cluster.client.issueToken(LoadWriter.getTokenScope(permitted.loadId()));
    try (Transport loader = new Transport(new TransportConfig("loader", 1, null, token, 1))) {
      StorageCluster.NODE_IDS.forEach(
          id -> loader.setAddress(id, cluster.getNode(id).transport().getAddress()));
      LoadWriter writer = new LoadWriter(loader, permitted, 1);
      writer.accept(EventTable.createRows(0, 10));
      writer.finish();
      assertThat(writer.getSummary().failedNodes()).isEmpty();
      LoadWriter otherWriter = new LoadWriter(loader, cluster.createTarget(LAYOUT), 1 << 20);
      otherWriter.accept(EventTable.createRows(0, 10));
      assertThatThrownBy(otherWriter::finish).hasMessageContaining("does not permit");
    }
  }

  @Test
  void compactionKeepsTheRowsAndGivesEveryNodeTheSameBytes() {
    TableVersion source =
        createVersion(
            LAYOUT,
            IntStream.of(1, 300, 9000)
                .mapToObj(count -> cluster.loadRows(LAYOUT, EventTable.createRows(count, count)))
                .toArray(StoredLoad[]::new));
    cluster.call(
        "b", new DeleteLoads(cluster.beginRound("b"), List.of(source.loads().get(1).loadId())));
    int[] buckets = IntStream.range(0, StorageCluster.BUCKET_COUNT).toArray();
    CompactLoads request = new CompactLoads(99, LAYOUT, source, buckets, buckets.length, 1e9);
    List<Integer> checksums = getChecksums(cluster.call("a", request));
    assertThat(getChecksums(cluster.call("b", request))).isEqualTo(checksums);
    assertThat(getChecksums(cluster.call("b", request))).isEqualTo(checksums);
    StoredLoad compacted = new StoredLoad(99, 9301, BucketSet.of(Arrays.stream(buckets)), 1, 0);
    assertThat(countRows(cluster.scanRows("b", createFullScan(createVersion(LAYOUT, compacted)))))
        .isEqualTo(countRows(cluster.scanRows("a", createFullScan(source))));
  }

  private TableStatistics sealStatistics(LoadTarget target, WriteSummary summary) {
    return summary.statistics().withSections(cluster.sealLoad("a", target, summary));
  }

  private WriteSummary writeConcurrently(LoadTarget target, int writerCount, int rowCount) {
    var summaries =
        IntStream.range(0, writerCount)
            .mapToObj(i -> EventTable.createRows((long) i * rowCount, rowCount))
            .map(rows -> Futures.supplyAsync(() -> cluster.writeRows(target, rows)))
            .toList();
    return WriteSummary.mergeAll(target, Futures.awaitAll(summaries));
  }

  private static TableLayout createSingleColumnLayout(DataType type) {
    return TableLayout.of(
        List.of(new ColumnLayout("value", type, false)), Distribution.RANDOM, List.of());
  }

  private static List<Integer> getChecksums(SealedSections sealed) {
    return sealed.sections().stream().map(SectionSummary::checksum).toList();
  }
}
