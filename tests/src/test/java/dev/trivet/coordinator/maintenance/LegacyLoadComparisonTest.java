package dev.trivet.coordinator.maintenance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.trivet.catalog.CatalogState;
import dev.trivet.catalog.Database;
import dev.trivet.catalog.Placement;
import dev.trivet.catalog.RemovalState;
import dev.trivet.catalog.Retention;
import dev.trivet.catalog.Table;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.Domain;
import dev.trivet.coordinator.maintenance.LegacyLoadComparison.Verdict;
import dev.trivet.storage.statistics.ColumnStatistics;
import dev.trivet.storage.statistics.TableStatistics;
import dev.trivet.storage.table.BucketSet;
import dev.trivet.storage.table.CatalogHistory;
import dev.trivet.storage.table.ReplicaMap;
import dev.trivet.storage.table.StorageMessages.LegacyInventory;
import dev.trivet.storage.table.StorageMessages.LegacyLoad;
import dev.trivet.storage.table.StorageMessages.SectionSummary;
import dev.trivet.storage.table.StoredLoad;
import dev.trivet.storage.table.TableLayout;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The load has the buckets 0 and 1, each with 10 rows of values from 1 to 20 in 100 bytes. */
class LegacyLoadComparisonTest {
  private static final long LOAD_ID = 3;
  private static final long UNUSED_LOAD_ID = 1;
  private static final SectionSummary FIRST = createSection(0, 10, 100, 7);
  private static final LegacyInventory COMPLETE =
      createInventory(20, FIRST, createSection(1, 10, 100, 8));

  @ParameterizedTest
  @CsvSource({"2, 10, 100, 20", "1, 9, 100, 20", "1, 10, 101, 20", "1, 10, 100, 21"})
  void refusesOnlyTheWorkerThatContradictsTheCatalog(
      int bucket, long rowCount, long storedBytes, long maximum) {
    LegacyInventory other =
        createInventory(maximum, FIRST, createSection(bucket, rowCount, storedBytes, 9));

    Map<String, LegacyInventory> inventories = Map.of("a", COMPLETE, "b", other);

    // Without the second section of "b", only a declaration confirms that of "a".
    assertThat(getVerdicts(inventories, List.of(LOAD_ID), Set.of("a")))
        .containsExactly(Verdict.ADMISSIBLE, Verdict.FOREIGN);
    assertThat(getVerdicts(inventories)).containsExactly(Verdict.UNDECIDED, Verdict.FOREIGN);
  }

  @Test
  void refusesBothReplicasIfOnlyTheirChecksumsDiffer() {
    LegacyInventory other = createInventory(20, FIRST, createSection(1, 10, 100, 9));

    assertThat(getVerdicts(Map.of("a", COMPLETE, "b", other))).containsOnly(Verdict.FOREIGN);
  }

  @Test
  void waitsForMissingSectionsOnlyWhileAMemberIsAbsent() {
    LegacyInventory partial = createInventory(20, FIRST);

    assertThat(getVerdicts(Map.of("a", partial))).containsOnly(Verdict.UNDECIDED);
    assertThat(getVerdicts(Map.of("a", partial, "b", partial))).containsOnly(Verdict.ADMISSIBLE);
  }

  @Test
  void refusesOtherValuesOfEqualSizeWithoutAReplica() {
    LegacyInventory other = createInventory(20, FIRST, createSection(1, 10, 100, 9));
    assertThat(getVerdicts(Map.of("b", other))).doesNotContain(Verdict.ADMISSIBLE);
  }

  @Test
  void refusesOtherValuesOfEqualSizeIfTheReplicaHasLostTheSection() {
    LegacyInventory other = createInventory(20, FIRST, createSection(1, 10, 100, 9));
    List<Verdict> verdicts = getVerdicts(Map.of("a", createInventory(20, FIRST), "b", other));
    assertThat(verdicts).containsExactly(Verdict.ADMISSIBLE, Verdict.UNDECIDED);
  }

  @Test
  void refusesTwoReplicasOfTheSameOtherCluster() {
    LegacyInventory other = createInventory(20, FIRST, createSection(1, 10, 100, 9));
    List<Verdict> verdicts = getVerdicts(Map.of("a", other, "b", other));
    assertThatCode(() -> assertThat(verdicts).doesNotContain(Verdict.ADMISSIBLE))
        .as("expected failure of bug 84")
        .isInstanceOf(AssertionError.class);
  }

  @Test
  void admitsDeclaredFilesWithoutAReplicaUnlessTheyContradictTheCatalog() {
    assertThat(getVerdicts(Map.of("a", COMPLETE), List.of(LOAD_ID), Set.of("a")))
        .startsWith(Verdict.ADMISSIBLE);
    LegacyInventory other = createInventory(20, FIRST, createSection(1, 9, 100, 9));
    assertThat(getVerdicts(Map.of("a", other), List.of(LOAD_ID), Set.of("a")))
        .startsWith(Verdict.FOREIGN);
  }

  @ParameterizedTest
  @CsvSource({"8, ADMISSIBLE", "9, FOREIGN"})
  void recognizesAnOldDiskWhoseLoadsHaveAllBeenRewritten(int checksum, Verdict expected) {
    LegacyInventory rewritten =
        new LegacyInventory(COMPLETE.loads(), Map.of(UNUSED_LOAD_ID, Map.of(0, 7, 1, checksum)));

    assertThat(
            getVerdicts(
                Map.of("a", rewritten, "b", copyLoad(UNUSED_LOAD_ID)),
                List.of(LOAD_ID),
                Set.of("a")))
        .containsExactly(Verdict.ADMISSIBLE, expected);
    assertThat(getVerdicts(Map.of("a", rewritten, "b", copyLoad(UNUSED_LOAD_ID))))
        .containsExactly(Verdict.UNDECIDED, expected);
  }

  @Test
  void collectsTheRewrittenLoadsOfALateWorker() {
    LegacyInventory rewritten = new LegacyInventory(Map.of(), Map.of(LOAD_ID, Map.of(0, 7)));

    assertThat(getVerdicts(Map.of("a", rewritten, "b", COMPLETE), List.of()))
        .containsOnly(Verdict.ADMISSIBLE);
  }

  @Test
  void preservesALoadOfWhichTheClusterHasNoTrace() {
    assertThat(getVerdicts(Map.of("a", COMPLETE, "b", copyLoad(UNUSED_LOAD_ID, LOAD_ID))))
        .containsExactly(Verdict.ADMISSIBLE, Verdict.UNUSED);
  }

  @Test
  void preservesUnusedLoadsBesideAMatchIfAnExpectedLoadIsMissing() {
    Map<String, LegacyInventory> inventories =
        Map.of("a", copyLoad(UNUSED_LOAD_ID, LOAD_ID, 4), "b", copyLoad(UNUSED_LOAD_ID, LOAD_ID));

    assertThat(getVerdicts(inventories, List.of(LOAD_ID, 4L), Set.of("a")))
        .containsExactly(Verdict.ADMISSIBLE, Verdict.UNUSED);
    assertThat(getVerdicts(inventories, List.of(LOAD_ID, 4L)))
        .containsExactly(Verdict.UNDECIDED, Verdict.UNUSED);
  }

  private static LegacyInventory copyLoad(long... loadIds) {
    return new LegacyInventory(
        Arrays.stream(loadIds)
            .boxed()
            .collect(Collectors.toMap(id -> id, _ -> COMPLETE.loads().get(LOAD_ID))),
        Map.of());
  }

  private static List<Verdict> getVerdicts(Map<String, LegacyInventory> inventories) {
    return getVerdicts(inventories, List.of(LOAD_ID));
  }

  private static List<Verdict> getVerdicts(
      Map<String, LegacyInventory> inventories, List<Long> loadIds) {
    return getVerdicts(inventories, loadIds, Set.of());
  }

  private static List<Verdict> getVerdicts(
      Map<String, LegacyInventory> inventories, List<Long> loadIds, Set<String> declaredIds) {
    TableLayout layout =
        TableLayout.of(
            List.of(new TableLayout.ColumnLayout("id", DataType.BIGINT, true)),
            TableLayout.Distribution.HASH,
            List.of(0));
    TableStatistics empty = TableStatistics.createEmpty(layout.getTypes());
    ColumnStatistics column =
        new ColumnStatistics(
            Domain.ofRange(false, 1, 20), 0, empty.distinctKeys(), List.of(), 0, 200, null);
    Table table =
        Table.createEmpty(2, "t", layout)
            .withLoads(
                loadIds.stream()
                    .map(id -> new StoredLoad(id, 20, BucketSet.of(IntStream.of(0, 1)), 1, 200))
                    .toList(),
                new TableStatistics(
                    empty.types(), 20, List.of(column), empty.distinctKeys(), empty.sample()));
    Placement placement =
        Placement.create(Stream.of("a", "b").map(id -> new Placement.Node(id, id, 1)).toList());
    CatalogState state =
        new CatalogState(
            4,
            CatalogHistory.EMPTY.withEntry(CatalogHistory.NO_ID, 4),
            List.of(),
            placement,
            Map.of("t", table),
            Map.of(),
            Map.of(),
            Database.INITIAL,
            Map.of(1L, ReplicaMap.of(1, placement.replicas())),
            Map.of(),
            List.of(),
            Map.of(),
            null,
            false,
            RemovalState.NONE,
            Map.of(),
            Retention.NONE);
    return placement.getNodeIds().stream()
        .map(new LegacyLoadComparison(state, inventories, declaredIds)::getVerdict)
        .toList();
  }

  private static LegacyInventory createInventory(long maximum, SectionSummary... sections) {
    return new LegacyInventory(
        Map.of(
            LOAD_ID,
            new LegacyLoad(List.of(sections), Map.of(0, Domain.ofRange(false, 1, maximum)))),
        Map.of());
  }

  private static SectionSummary createSection(
      int bucket, long rowCount, long storedBytes, int checksum) {
    return new SectionSummary(bucket, rowCount, checksum, new long[] {storedBytes}, new int[] {-1});
  }
}
