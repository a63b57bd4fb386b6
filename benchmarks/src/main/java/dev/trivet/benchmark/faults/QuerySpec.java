package dev.trivet.benchmark.faults;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A UNION ALL of branches, each of which joins a chain of tables. A branch yields the rows of the
 * loads that wrote all of its tables.
 *
 * @param aggregated whether the server groups the rows by load; otherwise the client does
 */
record QuerySpec(
    List<List<FaultTable>> branches,
    boolean aggregated,
    int timeoutMillis,
    Map<String, String> settings) {
  /** A statement with this timeout must succeed. One with a shorter timeout may be canceled. */
  static final int FULL_TIMEOUT_MILLIS = 60_000;

  private static final long CHECKSUM_MODULUS = 2_147_483_647;
  private static final Map<String, List<String>> SETTING_VALUES =
      new TreeMap<>(
          Map.of(
              "trivet.strategy",
              List.of(
                  "balanced", "left_deep", "right_deep", "segmented_by_memory", "materialize_all"),
              "trivet.join_distribution",
              List.of("auto", "repartition"),
              "trivet.mirror_outputs",
              List.of("auto", "on", "off"),
              "trivet.runtime_filters",
              List.of("on", "off"),
              "trivet.buffer_cache",
              List.of("on", "off"),
              "trivet.query_memory_bytes",
              List.of("0", "0", "2000000")));

  /** The rows of one load in one branch. */
  record Group(int branch, int loadId, long rowCount, long checksum) {
    Group merge(Group other) {
      return new Group(branch, loadId, rowCount + other.rowCount, checksum + other.checksum);
    }
  }

  /** Returns a query that reads every table. */
  static QuerySpec createFullScan() {
    return new QuerySpec(
        Stream.of(FaultTable.values()).map(List::of).toList(), true, FULL_TIMEOUT_MILLIS, Map.of());
  }

  static QuerySpec generate(RandomGenerator random) {
    List<List<FaultTable>> branches = new ArrayList<>();
    for (int count = random.nextInt(1, 3); count > 0; count--) {
      branches.add(
          Stream.generate(() -> Choices.choose(FaultTable.APPENDED, random))
              .limit(random.nextInt(1, 6))
              .toList());
    }
    if (random.nextInt(4) == 0) {
      branches.add(List.of(FaultTable.HASHED));
      branches.add(List.of(FaultTable.REPLACED, FaultTable.HASHED));
    }
    Map<String, String> settings = new TreeMap<>();
    SETTING_VALUES.forEach((name, values) -> settings.put(name, Choices.choose(values, random)));
    // Not drawn, so that each seed keeps its requests.
    settings.put("trivet.forced_optimizations", settings.hashCode() % 3 == 0 ? "" : "checkpoints");
    int timeoutMillis = random.nextInt(6) == 0 ? 1 << random.nextInt(11) : FULL_TIMEOUT_MILLIS;
    return new QuerySpec(branches, random.nextInt(5) > 0, timeoutMillis, settings);
  }

  /** Returns a query with the result cache on, which needs the default planner settings. */
  static QuerySpec generateCached(RandomGenerator random) {
    return new QuerySpec(
        generate(random).branches, true, FULL_TIMEOUT_MILLIS, Map.of("trivet.result_cache", "on"));
  }

  /** Returns what {@code branch} yields for {@code load}, if the load is in all of its tables. */
  Group computeGroup(int branch, LoadSpec load) {
    int lastIndex = branches.get(branch).size() - 1;
    long checksum = 0;
    for (int row = 0; row < load.rowCount(); row++) {
      long product = load.computeAmount(row) * load.computeAmount(row + lastIndex);
      checksum += product % CHECKSUM_MODULUS;
    }
    return new Group(branch, load.loadId(), load.rowCount(), checksum);
  }

  String formatSettings() {
    return settings.entrySet().stream()
        .map(setting -> "SET %s = '%s'".formatted(setting.getKey(), setting.getValue()))
        .collect(joining("; ", "SET statement_timeout = " + timeoutMillis + "; ", ""));
  }

  String formatSql() {
    return IntStream.range(0, branches.size())
        .mapToObj(this::formatBranch)
        .collect(joining(" UNION ALL "));
  }

  private String formatBranch(int branch) {
    List<FaultTable> tables = branches.get(branch);
    int lastIndex = tables.size() - 1;
    String checksum = "t0.amount * t%d.amount %% %d".formatted(lastIndex, CHECKSUM_MODULUS);
    StringBuilder sql = new StringBuilder("SELECT " + branch + ", t0.load_id, ");
    sql.append(aggregated ? "count(*), sum(" + checksum + ")" : "1, " + checksum);
    sql.append(" FROM ").append(tables.getFirst().formatSource()).append(" t0");
    for (int index = 1; index <= lastIndex; index++) {
      sql.append(
          " JOIN %s t%2$d ON t%2$d.id = t%3$d.next_id"
              .formatted(tables.get(index).formatSource(), index, index - 1));
    }
    sql.append(" WHERE t0.note = 'row ' || t0.id");
    return sql.append(aggregated ? " GROUP BY t0.load_id" : "").toString();
  }
}
