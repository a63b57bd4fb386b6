package dev.trivet.benchmark;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;

/**
 * Siltmark's rows from {@code firstWeek} to before {@code endWeek}. The large tables are generated
 * in time order, and no join of the 12 queries crosses a week. The other tables are whole.
 */
record SiltmarkWeeks(SiltmarkWorkload workload, int firstWeek, int endWeek) implements Workload {
  static final int WEEK_COUNT = 156;

  /**
   * Rounds up, unlike generate.sql's macro, so that a slice starts with the first row of a week.
   */
  private static final String SLICE_MACRO =
      """
      CREATE MACRO slice_start(row_count, part_index) AS
        (row_count::BIGINT * part_index + getvariable('part_count') - 1) // getvariable('part_count');
      CREATE OR REPLACE MACRO slice(row_count) AS TABLE SELECT range AS id FROM range(
        slice_start(row_count, getvariable('part_index')),
        slice_start(row_count, getvariable('part_index') + 1))
      """;

  @Override
  public String getDatasetName() {
    return "%s-weeks%d-%d".formatted(workload.getDatasetName(), firstWeek, endWeek - 1);
  }

  @Override
  public List<Table> getTables() {
    return workload.getTables();
  }

  @Override
  public List<Query> getQueries() {
    return workload.getQueries();
  }

  @Override
  public int getSliceCount(Table table) {
    return workload.isSliced(table) ? getSlicesPerWeek(table) * (endWeek - firstWeek) : 1;
  }

  @Override
  public void writeSlice(Table table, int sliceIndex, Connection duckDb, Path file)
      throws SQLException {
    if (!workload.isSliced(table)) {
      workload.writeSlice(table, sliceIndex, duckDb, file);
      return;
    }
    int slicesPerWeek = getSlicesPerWeek(table);
    workload.defineViews(
        duckDb, firstWeek * slicesPerWeek + sliceIndex, WEEK_COUNT * slicesPerWeek);
    Jdbc.execute(duckDb, SLICE_MACRO);
    DuckDb.writeParquet(duckDb, table.name(), file);
  }

  private int getSlicesPerWeek(Table table) {
    return Math.ceilDiv(workload.getSliceCount(table), WEEK_COUNT);
  }
}
