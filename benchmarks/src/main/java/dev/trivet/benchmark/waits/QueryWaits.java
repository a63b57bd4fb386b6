package dev.trivet.benchmark.waits;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/**
 * One run of a query.
 *
 * @param plan the JSON of EXPLAIN ANALYZE
 * @param runSeconds the times of all runs
 */
record QueryWaits(String name, JsonNode plan, List<Double> runSeconds) {
  static QueryWaits selectMedian(String name, List<JsonNode> plans) {
    List<JsonNode> sorted =
        plans.stream().sorted(Comparator.comparingDouble(QueryWaits::getElapsedSeconds)).toList();
    return new QueryWaits(
        name,
        sorted.get(sorted.size() / 2),
        plans.stream().map(QueryWaits::getElapsedSeconds).toList());
  }

  /** Returns the number at the JSON {@code pointer}, or 0 if there is none. */
  static double getNumber(JsonNode owner, String pointer) {
    return owner.at(pointer).asDouble(0);
  }

  static double sumNumbers(Stream<JsonNode> owners, String pointer) {
    return owners.mapToDouble(owner -> getNumber(owner, pointer)).sum();
  }

  static double sumValues(JsonNode object) {
    return sumNumbers(object.valueStream(), "");
  }

  static double sumLaneSeconds(JsonNode owner) {
    return owner.path("lane_seconds").valueStream().mapToDouble(QueryWaits::sumValues).sum();
  }

  private static double getElapsedSeconds(JsonNode plan) {
    return getNumber(plan, "/elapsed_seconds");
  }

  double getElapsedSeconds() {
    return getElapsedSeconds(plan);
  }

  List<JsonNode> listTasks() {
    return plan.path("tasks").valueStream().toList();
  }

  Map<Integer, List<JsonNode>> groupTasksByFragment() {
    return listTasks().stream()
        .collect(
            Collectors.groupingBy(
                task -> task.required("fragment_id").asInt(), TreeMap::new, Collectors.toList()));
  }

  /** Returns a value that all segments of a fragment have. */
  double getFragmentNumber(int fragmentId, String pointer) {
    return plan.path("segments")
        .valueStream()
        .filter(segment -> segment.required("fragment_id").asInt() == fragmentId)
        .mapToDouble(segment -> getNumber(segment, pointer))
        .findFirst()
        .orElse(0);
  }

  double sumFragmentSeconds() {
    return groupTasksByFragment().keySet().stream()
        .mapToDouble(fragmentId -> getFragmentNumber(fragmentId, "/fragment_seconds"))
        .sum();
  }

  double sumNodeNumbers(String pointer) {
    return sumNumbers(plan.path("nodes").valueStream(), pointer);
  }

  double sumTaskNumbers(String pointer) {
    return sumNumbers(listTasks().stream(), pointer);
  }

  /** Returns the seconds that the disks, the links and the cores need if they share evenly. */
  List<Double> computeResourceSeconds() {
    return List.of(
        divideByTotalRate(sumNodeNumbers("/disk_bytes"), "/disk_bytes_per_second"),
        divideByTotalRate(sumNodeNumbers("/network_sent_bytes"), "/link_bytes_per_second"),
        divideByTotalRate(sumTaskNumbers("/process/operator_cpu_seconds"), "/core_count"));
  }

  double computeLimitSeconds() {
    return computeResourceSeconds().stream().max(Comparator.naturalOrder()).orElseThrow();
  }

  double sumRates(String ratePointer) {
    return listTasks().stream()
        .collect(
            Collectors.toMap(
                task -> task.required("node_id"), task -> getNumber(task, ratePointer), Math::max))
        .values()
        .stream()
        .mapToDouble(Double::doubleValue)
        .sum();
  }

  private double divideByTotalRate(double work, String ratePointer) {
    double totalRate = sumRates(ratePointer);
    return totalRate == 0 ? 0 : work / totalRate;
  }
}
