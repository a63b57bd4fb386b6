package dev.trivet.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.columnar.DataType;
import dev.trivet.storage.table.StoredLoad;
import dev.trivet.storage.table.TableLayout;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class AppendLogTest {
  private static final TableLayout LAYOUT =
      TableLayout.of(
          List.of(new TableLayout.ColumnLayout("id", DataType.BIGINT, true)),
          TableLayout.Distribution.RANDOM,
          List.of());

  private Table table = Table.createEmpty(1, "t", LAYOUT);
  private long version;
  private long lastLoadId;

  @Test
  void commitThatLoadsAndDeletesIsNeverAnAppend() {
    commitLoads(10);
    TableWatermark watermark = TableWatermark.of(table);
    commitLoads(2, 1);
    LoadsEditor editor =
        new LoadsEditor(
            table,
            new HistoryEditor(TableHistory.EMPTY, 1),
            new EntryCost(Long.MAX_VALUE),
            version);
    editor.deleteRows(new Change.DeleteRows(1, createLoad(2), null, Map.of(1L, 2L)));
    table = editor.buildTable();

    for (int index = 0; index <= AppendLog.MAX_ENTRY_COUNT; index++) {
      assertThat(table.findAppendsSince(watermark)).as("after %d loads", index).isEmpty();
      commitLoads(1);
    }
  }

  @Test
  void appendsAreFoundUntilTheLogDropsOneOfThem() {
    commitLoads(10);
    TableWatermark watermark = TableWatermark.of(table);
    commitLoads(2, 1);
    for (int count = 2; count <= AppendLog.MAX_ENTRY_COUNT; count++) {
      assertThat(table.findAppendsSince(watermark).orElseThrow()).hasSize(count);
      commitLoads(1);
    }
    assertThat(table.findAppendsSince(watermark)).isEmpty();
  }

  private void commitLoads(long... rowCounts) {
    List<StoredLoad> loads = LongStream.of(rowCounts).mapToObj(this::createLoad).toList();
    Change.CommitLoads commit =
        new Change.CommitLoads(List.of(), loads, List.of(), table.statistics());
    version++;
    table =
        table
            .withLoads(
                Stream.concat(table.loads().stream(), loads.stream()).toList(), table.statistics())
            .withAppendLog(table.appendLog().addCommit(table, commit, version, _ -> 0))
            .withRowsVersion(version);
  }

  private StoredLoad createLoad(long rowCount) {
    return new StoredLoad(++lastLoadId, rowCount, null, 0, 0);
  }
}
