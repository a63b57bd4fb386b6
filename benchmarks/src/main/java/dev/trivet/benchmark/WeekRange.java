package dev.trivet.benchmark;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Siltmark's rows of the weeks from {@code firstWeek} to before {@code endWeek}, and all rows of
 * the tables that have no week. No join of the 12 queries crosses a week.
 */
record WeekRange(SiltmarkWorkload workload, int firstWeek, int endWeek) implements Workload {
  static final int WEEK_COUNT = 156;

  /** Twelve slices of the largest table make a range of about 1.3 GB of Parquet. */
  private static final int SLICES_PER_RANGE = 12;

  private static final int MIN_RANGE_COUNT = 5;

  /** In each of these, the week of the generator's row {@code id} is id * 156 // row_count. */
  private static final Set<String> WEEKLY_TABLES =
      Set.of("lots", "store_prices", "inventory", "baskets", "sales", "returns");

  /** Divides all weeks into consecutive ranges. The result depends only on the scale factor. */
  static List<WeekRange> splitWorkload(SiltmarkWorkload workload) {
    int sliceCount =
        workload.getTables().stream().mapToInt(workload::getSliceCount).max().orElse(1);
    int count = Math.clamp(Math.ceilDiv(sliceCount, SLICES_PER_RANGE), MIN_RANGE_COUNT, WEEK_COUNT);
    return IntStream.range(0, count)
        .mapToObj(
            i -> new WeekRange(workload, WEEK_COUNT * i / count, WEEK_COUNT * (i + 1) / count))
        .toList();
  }

  /** Returns the tables that this range loads, so that all ranges load each row once. */
  List<Table> getOwnedTables() {
    return getTables().stream().filter(table -> firstWeek == 0 || isWeekly(table)).toList();
  }

  String getName() {
    return "weeks-" + firstWeek + "-" + endWeek;
  }

  @Override
  public String getDatasetName() {
    return workload.getDatasetName() + "-" + getName();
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
    int sliceCount = workload.getSliceCount(table);
    return isWeekly(table)
        ? Math.ceilDiv(sliceCount * (endWeek - firstWeek), WEEK_COUNT)
        : sliceCount;
  }

  @Override
  public void writeSlice(Table table, int sliceIndex, Connection duckDb, Path file)
      throws SQLException {
    int sliceCount = getSliceCount(table);
    workload.defineViews(duckDb, sliceIndex, sliceCount);
    if (isWeekly(table)) {
      // The generator's own bounds round down, and so include the last basket of the week before.
      int start = firstWeek * sliceCount + sliceIndex * (endWeek - firstWeek);
      Jdbc.execute(
          duckDb,
          """
          CREATE OR REPLACE MACRO slice(row_count) AS TABLE SELECT range AS id FROM range(
            (row_count::BIGINT * %1$s + %3$s - 1) // %3$s, (row_count::BIGINT * %2$s + %3$s - 1) // %3$s)
          """
              .formatted(start, start + endWeek - firstWeek, WEEK_COUNT * sliceCount));
    }
    DuckDb.writeParquet(duckDb, table.name(), file);
  }

  private static boolean isWeekly(Table table) {
    return WEEKLY_TABLES.contains(table.name());
  }
}
