package dev.trivet.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BatchReader;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.LongVector;
import dev.trivet.io.IoAccount;
import dev.trivet.io.Sizing;
import dev.trivet.storage.file.DiskSet;
import dev.trivet.storage.file.Section;
import dev.trivet.storage.file.SectionStore;
import dev.trivet.storage.file.StorageMemory;
import dev.trivet.storage.file.StripedFile;
import dev.trivet.storage.format.RowGroupIndex;
import dev.trivet.storage.scan.ScanRequest;
import dev.trivet.storage.table.StorageMessages.CompactLoads;
import dev.trivet.storage.table.StorageMessages.CopySections;
import dev.trivet.storage.table.StorageMessages.SealedSections;
import dev.trivet.storage.table.StorageMessages.SectionSource;
import dev.trivet.storage.table.StorageMessages.SectionSummary;
import dev.trivet.storage.table.StoredLoad;
import dev.trivet.storage.table.TableLayout;
import dev.trivet.storage.table.TableLayout.ColumnLayout;
import dev.trivet.storage.table.TableLayout.Distribution;
import dev.trivet.storage.table.TableVersion;
import dev.trivet.storage.write.LoadTarget;
import dev.trivet.storage.write.WriteSummary;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The order of a section's rows, and the position of its chunks. Node a has 2 MB, and b 1 GB. */
class SectionLayoutTest {
  private static final Sizing LARGE_NODE = new Sizing(1 << 30, 4);
  private static final int ROW_COUNT = 1_800_000;

  /** The order in which days arrive. */
  enum Input {
    SHUFFLED,
    DESCENDING,
    ONE_FREQUENT_DAY,
    MOSTLY_NULL
  }

  private StorageCluster cluster;

  @BeforeEach
  void startCluster(@TempDir Path directory) {
    cluster = new StorageCluster(directory, Map.of("b", LARGE_NODE));
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @EnumSource
  void sortsWholeSectionsAlikeOnNodesOfAnySize(Input input) {
    assertSortedLoad(input, ROW_COUNT);
  }

  @Test
  @Tag("external")
  void sortsSectionsThatNeedSeveralPasses() {
    assertSortedLoad(Input.SHUFFLED, 44_000_000);
  }

  @Test
  void storesAColumnContiguouslyAcrossRowGroupsAndBuckets() {
    cluster.loadRows(createLayout(), createRows(Input.SHUFFLED, ROW_COUNT));

    DiskSet disks = new DiskSet(cluster.getNode("b").disks(), LARGE_NODE);
    List<Section> sections =
        new SectionStore(disks, new StorageMemory(LARGE_NODE, _ -> true))
            .listIntactSections().stream()
                .sorted(Comparator.comparingInt(Section::bucket))
                .toList();

    long expectedOffset = 0;
    for (int column = 0; column < 2; column++) {
      for (Section section : sections) {
        assertThat(section.index().readRowGroups()).hasSizeBetween(3, 6);
        for (RowGroupIndex rowGroup : section.index().readRowGroups()) {
          assertThat(section.getChunkOffset(rowGroup.getNumber(), column))
              .isEqualTo(expectedOffset);
          expectedOffset += rowGroup.getChunkLength(column);
        }
      }
    }
    assertThat(sections.getFirst().file().stripeBytes())
        .isGreaterThan(StripedFile.MIN_STRIPE_BYTES);
  }

  @Test
  @Tag("external")
  void sealsCopiesAndCompactsALargeLoadInSeveralFiles() throws IOException {
    TableLayout layout =
        TableLayout.of(
            List.of(new ColumnLayout("value", DataType.BIGINT, true)),
            Distribution.RANDOM,
            List.of());
    long[] values = new SplittableRandom(1).longs(36_000_000).toArray();
    StoredLoad written =
        cluster.loadRows(layout, new Batch(values.length, new LongVector(values, null)));
    StoredLoad load =
        new StoredLoad(
            written.loadId(),
            values.length,
            written.buckets(),
            written.replicaMapId(),
            8L * values.length);
    CopySections copy =
        new CopySections(
            load.loadId(),
            load.buckets().stream()
                .mapToObj(bucket -> new SectionSource(bucket, List.of("a")))
                .toList());
    CompactLoads compaction =
        new CompactLoads(
            99,
            layout,
            StorageCluster.createVersion(layout, load),
            load.buckets().stream().toArray(),
            StorageCluster.BUCKET_COUNT,
            1e12);
    cluster.restartNode("a");

    assertThat(cluster.call("c", copy))
        .usingRecursiveComparison()
        .isEqualTo(cluster.call("b", copy));
    // Two files, each with a part on both disks.
    assertThat(cluster.listFiles("a")).hasSize(4).hasSameSizeAs(cluster.listFiles("c"));
    SealedSections compacted = cluster.call("c", compaction);
    assertThat(compacted).usingRecursiveComparison().isEqualTo(cluster.call("b", compaction));
    assertThat(compacted.sections().stream().mapToLong(SectionSummary::rowCount).sum())
        .isEqualTo(values.length);
  }

  private void assertSortedLoad(Input input, int rowCount) {
    LoadTarget target = cluster.createTarget(createLayout());
    Batch rows = createRows(input, rowCount);
    WriteSummary summary = cluster.writeRows(target, rows);

    assertThat(cluster.sealLoad("a", target, summary).sections())
        .usingRecursiveComparison()
        .isEqualTo(cluster.sealLoad("b", target, summary).sections());

    TableVersion table =
        StorageCluster.createVersion(target.layout(), StorageCluster.describeLoad(target, summary));
    List<long[]> sections =
        IntStream.range(0, StorageCluster.BUCKET_COUNT)
            .mapToObj(bucket -> scanKeys(table, bucket))
            .toList();
    sections.forEach(keys -> assertThat(keys).isSorted());
    assertThat(
            Arrays.mismatch(
                sections.stream().flatMapToLong(Arrays::stream).sorted().toArray(),
                combineKeys(rows).sorted().toArray()))
        .isNegative();
  }

  private long[] scanKeys(TableVersion table, int bucket) {
    int[] columns = {0, 1};
    ScanRequest request =
        new ScanRequest(
            table,
            new int[] {bucket},
            columns,
            List.of(),
            columns,
            Batch.DEFAULT_ROW_COUNT,
            false,
            new IoAccount());
    LongStream.Builder keys = LongStream.builder();
    try (BatchReader reader = cluster.getNode("b").storage().openScan(request)) {
      for (Batch batch = reader.read(); batch != null; batch = reader.read()) {
        combineKeys(batch).forEach(keys);
      }
    }
    return keys.build().toArray();
  }

  /** Returns a value for each row that ascends by day, with NULL first, and then by identifier. */
  private static LongStream combineKeys(Batch rows) {
    long[] ids = ((LongVector) rows.getColumn(0)).values();
    LongVector days = (LongVector) rows.getColumn(1);
    return IntStream.range(0, rows.rowCount())
        .mapToLong(
            row -> ((days.isNull(row) ? -1 : days.values()[row]) << Integer.SIZE) + ids[row]);
  }

  private static TableLayout createLayout() {
    return TableLayout.of(
        List.of(
            new ColumnLayout("id", DataType.BIGINT, true),
            new ColumnLayout("day", DataType.DATE, false)),
        Distribution.HASH,
        List.of(0));
  }

  private static Batch createRows(Input input, int rowCount) {
    SplittableRandom random = new SplittableRandom(1);
    long[] days = new long[rowCount];
    boolean[] nulls = new boolean[rowCount];
    for (int row = 0; row < rowCount; row++) {
      boolean isFrequent = random.nextInt(100) > 0;
      nulls[row] = input == Input.MOSTLY_NULL && isFrequent;
      days[row] =
          switch (input) {
            case SHUFFLED, MOSTLY_NULL -> random.nextInt(1000);
            case DESCENDING -> (rowCount - row) / 1000;
            case ONE_FREQUENT_DAY -> isFrequent ? 500 : random.nextInt(1000);
          };
    }
    return new Batch(
        rowCount,
        new LongVector(LongStream.range(0, rowCount).toArray(), null),
        new LongVector(days, nulls));
  }
}
