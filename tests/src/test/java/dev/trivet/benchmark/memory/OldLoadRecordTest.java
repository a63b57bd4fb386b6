package dev.trivet.benchmark.memory;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.catalog.CatalogSnapshot;
import dev.trivet.catalog.Change;
import dev.trivet.catalog.LabeledRows;
import dev.trivet.catalog.LoadRecord;
import dev.trivet.catalog.ObjectProperties;
import dev.trivet.catalog.RowChecksum;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.MultisetHash;
import dev.trivet.storage.statistics.TableStatistics;
import dev.trivet.storage.table.TableLayout;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** The records of loads that more than 1,000 others have followed. */
class OldLoadRecordTest {
  private static final TableStatistics ONE_ROW = CatalogBuilder.createRowStatistics();
  private static final TableLayout LAYOUT =
      TableLayout.of(
          List.of(new TableLayout.ColumnLayout("id", DataType.BIGINT, false)),
          TableLayout.Distribution.RANDOM,
          List.of());

  private final CatalogBuilder catalog = new CatalogBuilder();

  @Test
  void labelKeepsItsRowCounts() {
    catalog.commitChanges(
        new Change.CreateTable(1, "orders", LAYOUT), new Change.CreateTable(2, "lines", LAYOUT));
    catalog.commitChanges(
        verifyLabel(1, "orders", 2),
        verifyLabel(2, "lines", 1),
        catalog.createLoad(1, "orders", "june", ONE_ROW),
        catalog.createLoad(1, "orders", "june", ONE_ROW),
        catalog.createLoad(2, "lines", "june", ONE_ROW));
    Map<String, Long> expectedCounts = Map.of("orders", 2L, "lines", 1L);
    assertThat(sumRowCounts("june")).isEqualTo(expectedCounts);

    commitOtherLoads();

    assertThat(sumRowCounts("june")).isEqualTo(expectedCounts);
  }

  @Test
  void internalTableKeepsItsLastCommit() {
    catalog.commitChanges(new Change.CreateTable(1, "history", LAYOUT, ObjectProperties.INTERNAL));
    catalog.commitChanges(catalog.createLoad(1, "history", null, ONE_ROW));
    LoadRecord commit = catalog.getState().loadHistory().getLast();

    commitOtherLoads();

    assertThat(catalog.getState().loadHistory()).hasSize(1001).startsWith(commit);
  }

  private void commitOtherLoads() {
    catalog.commitChanges(new Change.CreateTable(3, "other", LAYOUT));
    for (int index = 0; index < 1001; index++) {
      catalog.commitLabeledLoad("other", ONE_ROW);
    }
  }

  private static Change verifyLabel(long tableId, String tableName, long rowCount) {
    RowChecksum checksum = RowChecksum.create(rowCount, MultisetHash.Sums.ZERO, false);
    return new Change.VerifyLabel(new LabeledRows("june", tableId, tableName, checksum), false);
  }

  private Map<String, Long> sumRowCounts(String label) {
    try (CatalogSnapshot snapshot = new CatalogSnapshot(catalog.getState(), () -> {})) {
      return snapshot.getLoadRecords().stream()
          .filter(load -> label.equals(load.label()))
          .collect(
              Collectors.groupingBy(
                  LoadRecord::tableName, Collectors.summingLong(LoadRecord::rowCount)));
    }
  }
}
