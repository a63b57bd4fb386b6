package dev.trivet.storage.scan;

import static dev.trivet.storage.EventTable.LAYOUT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.columnar.Batch;
import dev.trivet.io.IoAccount;
import dev.trivet.io.message.Serialization;
import dev.trivet.plan.Split;
import dev.trivet.plan.Split.TableSplit;
import dev.trivet.storage.EventTable;
import dev.trivet.storage.StorageCluster;
import dev.trivet.storage.table.TableVersion;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Nodes a and b store every bucket of one large and two small loads, and node c stores none. */
class TableSplitsTest {
  private static final int ROW_COUNT = 902_000;
  private static final int[] ALL_BUCKETS =
      IntStream.range(0, StorageCluster.BUCKET_COUNT).toArray();

  private StorageCluster cluster;
  private TableVersion table;

  @BeforeEach
  void loadTable(@TempDir Path directory) {
    cluster = new StorageCluster(directory);
    table =
        StorageCluster.createVersion(
            LAYOUT,
            cluster.loadRows(LAYOUT, EventTable.createRows(0, 900_000)),
            cluster.loadRows(LAYOUT, EventTable.createRows(900_000, 1000)),
            cluster.loadRows(LAYOUT, EventTable.createRows(901_000, 1000)));
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Test
  void splitsHaveEachRowOnceAndTheSameRowsOnEveryNode() {
    List<TableSplit> splits = listSplits("a", 150_000);
    assertThat(splits).allMatch(split -> split.partCount() == 2).hasSize(8);
    BitSet allIds = new BitSet();
    for (TableSplit split : splits) {
      BitSet ids = scanIds("a", List.of(split));
      assertThat(ids.cardinality()).isBetween(1, 200_000);
      var copy = (TableSplit) Serialization.fromBytes(Serialization.toBytes(split), Split.class);
      assertThat(scanIds("b", List.of(copy))).isEqualTo(ids);
      assertThat(scanIds("c", List.of(copy))).isEqualTo(ids);
      assertThat(ids.intersects(allIds)).isFalse();
      allIds.or(ids);
    }
    assertThat(allIds.cardinality()).isEqualTo(ROW_COUNT);
    assertThat(scanIds("a", splits)).isEqualTo(allIds);
  }

  @Test
  void smallBucketsShareASplit() {
    for (String nodeId : List.of("a", "c")) {
      assertThat(listSplits(nodeId, 500_000))
          .map(TableSplit::buckets)
          .containsExactly(new int[] {0, 1}, new int[] {2, 3});
    }
    assertThat(listSplits("a", 1_000_000)).map(TableSplit::buckets).containsExactly(ALL_BUCKETS);
  }

  @Test
  void partsFollowTheOrderOfTheLoads() {
    table = table.withLoads(table.loads().subList(1, 3));
    for (int partIndex = 0; partIndex < 2; partIndex++) {
      BitSet expectedIds = new BitSet();
      expectedIds.set(900_000 + 1000 * partIndex, 901_000 + 1000 * partIndex);
      assertThat(scanIds("a", List.of(new TableSplit(ALL_BUCKETS, partIndex, 2))))
          .isEqualTo(expectedIds);
    }
  }

  private List<TableSplit> listSplits(String nodeId, long targetRowCount) {
    return cluster.getNode(nodeId).storage().listSplits(table, ALL_BUCKETS, targetRowCount);
  }

  private BitSet scanIds(String nodeId, List<TableSplit> splits) {
    ScanRequest request =
        new ScanRequest(
            table,
            splits,
            new int[] {EventTable.ID},
            List.of(),
            new int[] {0},
            Batch.DEFAULT_ROW_COUNT,
            /* usesCache= */ false,
            new IoAccount(),
            0,
            List.of(),
            SplitAccess.FIXED);
    List<List<Object>> rows = cluster.scanRows(nodeId, request);
    BitSet ids = new BitSet();
    rows.forEach(row -> ids.set(Math.toIntExact((long) row.getFirst())));
    assertThat(ids.cardinality()).isEqualTo(rows.size());
    return ids;
  }
}
