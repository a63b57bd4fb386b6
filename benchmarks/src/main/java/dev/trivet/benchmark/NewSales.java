package dev.trivet.benchmark;

import dev.trivet.benchmark.generator.IdRange;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.loader.LoadRequest;
import java.sql.SQLException;
import java.util.List;

/**
 * The loads that arrive during a run: recent baskets and their sales, under new basket ids. Loads
 * are labeled with their index, so a later run on the same cluster continues the sequence.
 */
public record NewSales(SiltmarkWorkload workload, Dataset dataset, Schedule schedule) {
  /** Every {@code intervalHours}, a load adds one of {@code sliceCount} slices of the baskets. */
  public record Schedule(String name, int sliceCount, double intervalHours) {
    /** 30 GB an hour at a full size of 30 TB, in four loads an hour. */
    public static final Schedule BATCHED = new Schedule("new", 4000, 0.25);

    /** 20,000 of the full size's 305 billion sales a second, committed every 30 s. */
    public static final Schedule CONTINUOUS = new Schedule("continuous", 500_000, 30 / 3600.0);

    private String getLabelPrefix(String table) {
      return "benchmark-" + name + "-" + table + "-";
    }
  }

  /** Baskets commit first: without their sales they change no answer of the 12 queries. */
  static final List<String> TABLES = List.of("baskets", "sales");

  public NewSales(SiltmarkWorkload workload, Dataset dataset) {
    this(workload, dataset, Schedule.BATCHED);
  }

  /** Throws if the cluster's tables hold more than their dataset. */
  public static void checkNoneLoaded(String url) throws SQLException {
    checkNoneLoaded(url, Schedule.BATCHED);
    checkNoneLoaded(url, Schedule.CONTINUOUS);
  }

  private static void checkNoneLoaded(String url, Schedule schedule) throws SQLException {
    if (countLoads(url, schedule, TABLES.getFirst()) > 0) {
      throw new TrivetException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "\"trivet benchmark load\" has added sales to this cluster; use another cluster directory");
    }
  }

  /** Returns the number of complete loads in the cluster, which is the index of the next one. */
  int countLoads(String url) throws SQLException {
    checkNoneLoaded(
        url, schedule.equals(Schedule.BATCHED) ? Schedule.CONTINUOUS : Schedule.BATCHED);
    return countLoads(url, schedule, TABLES.getLast());
  }

  void checkLoadCount(int loadCount) {
    if (loadCount > schedule.sliceCount) {
      throw new TrivetException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "a cluster takes at most %d loads of new sales; use another cluster directory"
              .formatted(schedule.sliceCount));
    }
  }

  /** The first {@code loadCount} loads repeat the baskets from this id to the last one. */
  long getFirstRepeatedBasket(int loadCount) {
    IdRange baskets = new IdRange(0, workload.getSiltmark().baskets.count);
    return baskets.getSlice(schedule.sliceCount - loadCount, schedule.sliceCount).start();
  }

  void loadRows(String url, int loadIndex) {
    IdRange baskets =
        new IdRange(getFirstRepeatedBasket(loadIndex + 1), getFirstRepeatedBasket(loadIndex));
    for (String table : TABLES) {
      workload
          .createGenerator(table)
          .withRepeatedBaskets()
          .loadRows(
              url,
              baskets,
              schedule.getLabelPrefix(table) + loadIndex,
              LoadRequest.getDefaultThreadCount());
    }
  }

  private static int countLoads(String url, Schedule schedule, String table) throws SQLException {
    return DatasetLoader.findCommittedLabels(url, schedule.getLabelPrefix(table)).size();
  }
}
