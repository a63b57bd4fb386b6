package dev.trivet.benchmark.waits;

import static dev.trivet.benchmark.waits.QueryWaits.getNumber;
import static dev.trivet.benchmark.waits.QueryWaits.sumLaneSeconds;
import static dev.trivet.benchmark.waits.QueryWaits.sumNumbers;
import static dev.trivet.benchmark.waits.QueryWaits.sumValues;

import dev.trivet.benchmark.MarkdownTable;
import dev.trivet.benchmark.Statistics;
import dev.trivet.io.LaneState;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** The Markdown of {@link WaitBenchmark}. */
final class WaitReport {
  private static final List<String> PHASES = List.of("build", "probe");
  private static final List<String> STATES =
      Arrays.stream(LaneState.values())
          .map(state -> state.name().toLowerCase(Locale.ROOT))
          .toList();
  private static final int AWAITED_WORKER_COUNT = 3;

  /** A smaller part of the time would be printed as 0%. */
  private static final double MIN_FRACTION = 0.005;

  private WaitReport() {}

  static String format(List<QueryWaits> results, List<String> failures) {
    List<QueryWaits> distributed =
        results.stream().filter(query -> !query.listTasks().isEmpty()).toList();
    return """
    ## Time

    Each query's median run under `EXPLAIN ANALYZE`, in seconds. The limit is the largest of the plan's disk bytes,
    sent bytes and operators' CPU time, each over the sum of the workers' measured rates.%s

    %s
    ## Phases

    When 50%%, 90%% and all of the workers last ran a phase, in seconds from the query's start. The other columns
    are percentages of the time of all lanes in all of the query's fragments.

    %s
    ## The workers that others waited for

    The waits are percentages of the time of all lanes. Rows and CPU time per row are relative to the median worker.

    %s
    ## CPU time of the worker processes

    The parts are percentages of the processes' CPU time. Pauses and compilation are seconds for each worker.
    The machines' figures are percentages of all their cores: the median worker's, and the largest.

    %s%s\
    """
        .formatted(
            distributed.isEmpty() ? "" : "\n" + describeCapacity(distributed.getFirst()),
            createTimeTable(results),
            createPhaseTable(distributed),
            createAwaitedTable(distributed),
            createProcessTable(distributed),
            failures.stream().map(line -> "\n" + line + "\n").collect(Collectors.joining()));
  }

  private static String describeCapacity(QueryWaits query) {
    return String.format(
        Locale.ROOT,
        "The %d workers have %.0f lanes, %.1f cores, disks of %.0f MB/s and links of %.0f MB/s in all.",
        query.plan().required("nodes").size(),
        query.sumRates("/lane_count"),
        query.sumRates("/core_count"),
        query.sumRates("/disk_bytes_per_second") / 1e6,
        query.sumRates("/link_bytes_per_second") / 1e6);
  }

  private static MarkdownTable createTimeTable(List<QueryWaits> results) {
    var table =
        new MarkdownTable(
            "Query | Seconds | Limit | Over the limit | Limit: disk / network / CPU | All runs | Outside fragments | Discarded CPU | GB disk / spilled / sent");
    for (QueryWaits query : results) {
      table.addRow(
          "%s | %.2f | %.2f | %s | %s | %s | %.2f | %.1f | %.2f / %.2f / %.2f",
          query.name(),
          query.getElapsedSeconds(),
          query.computeLimitSeconds(),
          formatRatio(query.getElapsedSeconds(), query.computeLimitSeconds()),
          joinSeconds(query.computeResourceSeconds().stream(), " / "),
          joinSeconds(query.runSeconds().stream(), ", "),
          query.getElapsedSeconds() - query.sumFragmentSeconds(),
          getNumber(query.plan(), "/discarded_cpu_seconds"),
          query.sumNodeNumbers("/disk_bytes") / 1e9,
          query.sumNodeNumbers("/spilled_bytes") / 1e9,
          query.sumNodeNumbers("/network_sent_bytes") / 1e9);
    }
    double seconds = results.stream().mapToDouble(QueryWaits::getElapsedSeconds).sum();
    double limitSeconds = results.stream().mapToDouble(QueryWaits::computeLimitSeconds).sum();
    table.addRow(
        "All | %.2f | %.2f | %s | | | | |",
        seconds, limitSeconds, formatRatio(seconds, limitSeconds));
    return table;
  }

  private static MarkdownTable createPhaseTable(List<QueryWaits> results) {
    var table =
        new MarkdownTable(
            "Query | Fragment | Phase | 50% / 90% / last | Last worker | All | "
                + String.join(" | ", STATES));
    results.forEach(
        query ->
            query
                .groupTasksByFragment()
                .forEach((fragmentId, tasks) -> addFragment(query, fragmentId, tasks, table)));
    List<JsonNode> plans = results.stream().map(QueryWaits::plan).toList();
    double totalSeconds = plans.stream().mapToDouble(QueryWaits::sumLaneSeconds).sum();
    for (String phase : PHASES) {
      table.addRow("All | | %s | | | %s", phase, formatStateCells(plans, phase, totalSeconds));
    }
    return table;
  }

  private static void addFragment(
      QueryWaits query, int fragmentId, List<JsonNode> tasks, MarkdownTable table) {
    double startSeconds = query.getFragmentNumber(fragmentId, "/fragment_start_seconds");
    for (String phase : PHASES) {
      ToDoubleFunction<JsonNode> finish = task -> getNumber(task, "/" + phase + "_finish_seconds");
      JsonNode last = Collections.max(tasks, Comparator.comparingDouble(finish));
      if (finish.applyAsDouble(last) > 0) {
        List<Double> finishSeconds =
            tasks.stream().map(task -> startSeconds + finish.applyAsDouble(task)).toList();
        table.addRow(
            "%s | %d | %s | %s | %s | %s",
            query.name(),
            fragmentId,
            phase,
            joinSeconds(
                Stream.of(0.5, 0.9, 1.0)
                    .map(fraction -> Statistics.computePercentile(finishSeconds, fraction)),
                " / "),
            last.required("node_id").asString(),
            formatStateCells(tasks, phase, sumLaneSeconds(query.plan())));
      }
    }
  }

  private static String formatStateCells(List<JsonNode> owners, String phase, double totalSeconds) {
    List<Double> seconds =
        STATES.stream()
            .map(state -> sumNumbers(owners.stream(), "/lane_seconds/" + phase + "/" + state))
            .toList();
    return Stream.concat(seconds.stream().reduce(Double::sum).stream(), seconds.stream())
        .map(value -> value / totalSeconds)
        .map(fraction -> fraction >= MIN_FRACTION ? Long.toString(Math.round(100 * fraction)) : "")
        .collect(Collectors.joining(" | "));
  }

  private static MarkdownTable createAwaitedTable(List<QueryWaits> results) {
    var table =
        new MarkdownTable(
            "Query | Worker | Others' waits | Of all attributed waits | For | Rows | CPU per row | Had a core when runnable | Its machine's steal | Its own lanes");
    for (QueryWaits query : results) {
      double totalSeconds = sumLaneSeconds(query.plan());
      List<JsonNode> workers = query.plan().required("awaited_workers").valueStream().toList();
      double attributedSeconds =
          workers.stream().mapToDouble(worker -> sumValues(worker.required("wait_seconds"))).sum();
      for (JsonNode worker : workers.stream().limit(AWAITED_WORKER_COUNT).toList()) {
        JsonNode waits = worker.required("wait_seconds");
        List<JsonNode> tasks =
            query.listTasks().stream()
                .filter(task -> task.required("node_id").equals(worker.required("node_id")))
                .toList();
        table.addRow(
            "%s | %s | %.1f | %.0f%% | %s | %.2f | %.2f | %.0f%% | %.0f%% | %s",
            query.name(),
            worker.required("node_id").asString(),
            100 * sumValues(waits) / totalSeconds,
            100 * sumValues(waits) / attributedSeconds,
            listLargestStates(state -> getNumber(waits, "/" + state)),
            getNumber(worker, "/row_ratio"),
            getNumber(worker, "/cpu_per_row_ratio"),
            100 * getNumber(worker, "/core_fraction"),
            100 * averageOverTime(tasks, "/machine/steal_fraction"),
            listLargestStates(
                state ->
                    sumNumbers(tasks.stream(), "/lane_seconds/build/" + state)
                        + sumNumbers(tasks.stream(), "/lane_seconds/probe/" + state)));
      }
    }
    return table;
  }

  private static String listLargestStates(ToDoubleFunction<String> seconds) {
    double totalSeconds = STATES.stream().mapToDouble(seconds).sum();
    return STATES.stream()
        .filter(state -> seconds.applyAsDouble(state) > 0.05 * totalSeconds)
        .sorted(Comparator.comparingDouble(seconds).reversed())
        .map(
            state ->
                state + " " + Math.round(100 * seconds.applyAsDouble(state) / totalSeconds) + "%")
        .collect(Collectors.joining(", "));
  }

  private static MarkdownTable createProcessTable(List<QueryWaits> results) {
    var table =
        new MarkdownTable(
            "Query | CPU seconds | Of the lanes' time | Operators | Other virtual threads | Sockets | Disks | Collector, compilers, other | Collection pauses | Compilation | Machine busy | Interrupts | Steal");
    for (QueryWaits query : results) {
      double cpuSeconds = query.sumTaskNumbers("/process/cpu_seconds");
      double operatorSeconds = query.sumTaskNumbers("/process/operator_cpu_seconds");
      double carrierSeconds = query.sumTaskNumbers("/process/carrier_cpu_seconds");
      double networkSeconds = query.sumTaskNumbers("/process/network_cpu_seconds");
      double diskSeconds = query.sumTaskNumbers("/process/disk_cpu_seconds");
      double percentPerSecond = cpuSeconds == 0 ? 0 : 100 / cpuSeconds;
      int workerCount = query.plan().required("nodes").size();
      table.addRow(
          "%s | %.1f | %.0f%% | %.0f | %.0f | %.0f | %.0f | %.0f | %.2f | %.2f | %s | %s | %s",
          query.name(),
          cpuSeconds,
          100 * cpuSeconds / sumLaneSeconds(query.plan()),
          percentPerSecond * operatorSeconds,
          percentPerSecond * Math.max(0, carrierSeconds - operatorSeconds),
          percentPerSecond * networkSeconds,
          percentPerSecond * diskSeconds,
          percentPerSecond
              * Math.max(0, cpuSeconds - carrierSeconds - networkSeconds - diskSeconds),
          query.sumTaskNumbers("/process/collection_pause_seconds") / workerCount,
          query.sumTaskNumbers("/process/compilation_seconds") / workerCount,
          formatMachines(query, "/machine/busy_fraction"),
          formatMachines(query, "/machine/interrupt_fraction"),
          formatMachines(query, "/machine/steal_fraction"));
    }
    return table;
  }

  private static String formatMachines(QueryWaits query, String pointer) {
    List<Double> fractions =
        query.listTasks().stream()
            .collect(Collectors.groupingBy(task -> task.required("node_id")))
            .values()
            .stream()
            .map(tasks -> averageOverTime(tasks, pointer))
            .toList();
    return Math.round(100 * Statistics.computeMedian(fractions))
        + " / "
        + Math.round(100 * Collections.max(fractions));
  }

  private static double averageOverTime(List<JsonNode> tasks, String pointer) {
    double seconds = sumNumbers(tasks.stream(), "/elapsed_seconds");
    return tasks.stream()
        .mapToDouble(
            task -> getNumber(task, pointer) * getNumber(task, "/elapsed_seconds") / seconds)
        .sum();
  }

  private static String joinSeconds(Stream<Double> seconds, String separator) {
    return seconds
        .map(value -> String.format(Locale.ROOT, "%.2f", value))
        .collect(Collectors.joining(separator));
  }

  private static String formatRatio(double seconds, double limitSeconds) {
    return limitSeconds == 0 ? "" : String.format(Locale.ROOT, "%.1f", seconds / limitSeconds);
  }
}
