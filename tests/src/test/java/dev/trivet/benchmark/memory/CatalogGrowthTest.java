package dev.trivet.benchmark.memory;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.trivet.benchmark.memory.CatalogBuilder.TableShape;
import dev.trivet.catalog.CatalogState.LabelCommit;
import dev.trivet.catalog.Change;
import dev.trivet.catalog.Table;
import dev.trivet.catalog.TableHistory;
import dev.trivet.columnar.Domain;
import dev.trivet.io.message.Serialization;
import dev.trivet.storage.statistics.ColumnStatistics;
import dev.trivet.storage.statistics.TableStatistics;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class CatalogGrowthTest {
  /** Each table's statistics take 4 MB of heap. */
  private static final TableShape WIDE = TableShape.create(400);

  private static final int WIDE_TABLE_COUNT = 50;
  private static final long MAX_LISTED_VALUE_COUNT = 1_100_000;

  private final CatalogBuilder builder = new CatalogBuilder();

  @Test
  void statisticsOfLiveTablesStayWithinTheirBudget() {
    for (int index = 0; index < WIDE_TABLE_COUNT; index++) {
      long _ = builder.createTable("survey_" + index, WIDE);
    }
    checkStatistics(builder.getState().tables().values().stream());
  }

  @Test
  void statisticsOfDroppedTablesStayWithinTheirBudget() {
    builder.commitChanges();
    for (int index = 0; index < WIDE_TABLE_COUNT; index++) {
      builder.commitChanges(new Change.DropTable(builder.createTable("stage", WIDE), false));
    }
    checkStatistics(
        builder.getState().retention().listDroppedTables().stream()
            .map(TableHistory.DroppedTable::table));
  }

  @Test
  void commitAllocatesLittleMoreInALargeCatalog() {
    long _ = builder.createTable("events", TableShape.create(1));
    commitLabeledLoads(3000);
    long smallBytes = commitLabeledLoads(64);
    TableShape narrow = TableShape.create(1);
    for (int index = 0; index < 1000; index++) {
      long _ = builder.createTable("table_" + index, narrow);
    }
    LabelCommit commit = builder.getState().labels().values().iterator().next();
    builder.commitChanges(
        new Change.RestoreLabels(
            IntStream.range(0, 20_000)
                .boxed()
                .collect(Collectors.toMap(index -> "restored_" + index, _ -> commit))));
    assertThat(commitLabeledLoads(64)).isLessThan(2 * smallBytes);
  }

  /** Returns the allocated bytes. */
  private long commitLabeledLoads(int loadCount) {
    ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    TableStatistics row = CatalogBuilder.createRowStatistics();
    long startBytes = threads.getCurrentThreadAllocatedBytes();
    for (int index = 0; index < loadCount; index++) {
      builder.commitLabeledLoad("events", row);
    }
    return threads.getCurrentThreadAllocatedBytes() - startBytes;
  }

  private static void checkStatistics(Stream<Table> tableStream) {
    List<Table> tables = tableStream.toList();
    assertThat(tables).hasSize(WIDE_TABLE_COUNT);
    List<ColumnStatistics> exact =
        Serialization.fromBytes(WIDE.statistics().data(), TableStatistics.class).columns();
    long valueCount = 0;
    for (Table table : tables) {
      for (int index = 0; index < exact.size(); index++) {
        ColumnStatistics column = table.statistics().columns().get(index);
        Domain domain = column.domain();
        valueCount += domain.values() == null ? 0 : domain.values().size();
        assertThat(domain.union(exact.get(index).domain())).isEqualTo(domain);
        assertThat(column.distinct().estimate()).isEqualTo(exact.get(index).distinct().estimate());
      }
    }
    assertThat(valueCount).isBetween(MAX_LISTED_VALUE_COUNT / 4, MAX_LISTED_VALUE_COUNT);
    assertThat(tables.stream().mapToLong(table -> table.statistics().sample().data().length).sum())
        .isLessThan(9_000_000);
  }
}
