package dev.trivet.benchmark.differential;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A query with the tables and the SET statements that it runs with. */
record TestCase(List<GeneratedTable> tables, List<String> settings, Sql query) {
  private static final Map<String, List<String>> SETTING_VALUES =
      new TreeMap<>(
          Map.of(
              "strategy",
                  List.of(
                      "balanced",
                      "left_deep",
                      "right_deep",
                      "segmented_by_memory",
                      "materialize_all"),
              "join_distribution", List.of("auto", "repartition"),
              "runtime_filters", List.of("on", "off"),
              "node_shares", List.of("measured", "uniform"),
              "buffer_cache", List.of("on", "off"),
              "mirror_outputs", List.of("auto", "auto", "on", "off"),
              "exchange_compression", List.of("on", "off"),
              "min_direct_block_bytes", List.of("0", "100", "4096", "1000000"),
              "batch_row_count", List.of("1", "2", "5", "10", "100", "2048", "8192"),
              "query_memory_bytes", List.of("0", "0", "1000", "30000")));

  static List<String> generateSettings(Choices choices) {
    List<String> settings =
        SETTING_VALUES.entrySet().stream()
            .map(
                entry ->
                    "SET trivet.%s = '%s'"
                        .formatted(entry.getKey(), choices.pick(entry.getValue())))
            .toList();
    // Not drawn, so that each seed keeps its query.
    String forced =
        switch (Math.floorMod(settings.hashCode(), 5)) {
          case 0 ->
              "replanning, replication, semi_join_reduction, late_lookups, partition_splitting, range_filters";
          case 1 ->
              "replanning, cte_inlining, eager_aggregation, semi_join_reduction, deferred_joins, join_indexes";
          case 2 -> "checkpoints, partition_reuse, range_filters, join_indexes, early_projections";
          case 3 -> settings.hashCode() % 2 == 0 ? "remote_lookups" : "remote_lookups, checkpoints";
          default -> settings.hashCode() % 2 == 0 ? "" : "replication, table_copies";
        };
    String tableSetting =
        switch (Math.floorMod(settings.hashCode(), 7)) {
          case 0, 1 -> "SET trivet.disabled_optimizations = 'array_tables'";
          case 2 -> "SET trivet.disabled_optimizations = 'array_tables, compact_tables'";
          case 3, 4 -> "SET trivet.disabled_optimizations = 'bucket_groups'";
          default -> "RESET trivet.disabled_optimizations";
        };
    if (settings.hashCode() % 3 == 0) {
      forced += ", array_tables, lookup_chains, payload_dictionaries, radix_partitions";
    }
    if (Math.floorMod(settings.hashCode(), 11) < 3) {
      forced += ", compact_tables, replica_reads";
    }
    if (Math.floorMod(settings.hashCode(), 13) < 7) {
      forced += ", work_stealing";
    }
    return Stream.concat(
            settings.stream(),
            Stream.of(tableSetting, "SET trivet.forced_optimizations = '" + forced + "'"))
        .toList();
  }

  TestCase withDisabledOptimization(String name) {
    String setting = "SET trivet.disabled_optimizations = '" + name + "'";
    return new TestCase(
        tables, Stream.concat(settings.stream(), Stream.of(setting)).toList(), query);
  }

  /** Returns a script that reproduces the case in psql. */
  String formatScript(String failure) {
    Stream<String> statements =
        Stream.concat(
            tables.stream().flatMap(table -> table.getCreateStatements(true).stream()),
            Stream.concat(settings.stream(), Stream.of(query.toString())));
    return statements.collect(
        Collectors.joining(";\n", "-- " + failure.replace("\n", "\n-- ") + "\n", ";\n"));
  }
}
