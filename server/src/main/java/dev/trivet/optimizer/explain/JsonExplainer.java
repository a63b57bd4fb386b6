package dev.trivet.optimizer.explain;

import dev.trivet.optimizer.OptimizedPlan;
import dev.trivet.optimizer.Prediction.Segment;
import dev.trivet.optimizer.cost.Work;
import dev.trivet.plan.FragmentStatistics;
import dev.trivet.plan.QueryStatistics;
import dev.trivet.plan.QueryStatistics.FragmentRun;
import java.util.Map;
import java.util.TreeMap;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** The JSON format. {@code docs/internals/planner.md} lists its keys. */
final class JsonExplainer {
  private final OptimizedPlan plan;
  private final Measurements measurements;

  JsonExplainer(OptimizedPlan plan, Measurements measurements) {
    this.plan = plan;
    this.measurements = measurements;
  }

  String explain() {
    ObjectNode root = JsonMapper.shared().createObjectNode();
    QueryStatistics statistics = measurements.statistics();
    OperatorProfile profile = OperatorProfile.create(plan, measurements);
    PipelinePrinter printer = new PipelinePrinter(plan, profile);
    root.put("strategy", Formats.formatName(plan.settings().strategy()));
    root.put("predicted_seconds", plan.prediction().seconds());
    root.put("predicted_memory_bytes", plan.plan().memoryBytes());
    root.put(
        "planning_seconds",
        statistics == null ? plan.planningSeconds() : statistics.planningSeconds());
    ArrayNode rules = root.putArray("rules");
    plan.firedRules().forEach(rule -> rules.add(Formats.formatName(rule)));
    if (statistics != null) {
      root.put("queued_seconds", statistics.queuedSeconds());
      root.put("elapsed_seconds", statistics.elapsedSeconds());
      root.put("row_count", statistics.resultRowCount());
      root.put("replan_count", statistics.replanCount());
      root.put(
          "discarded_cpu_seconds", statistics.sumDiscarded(FragmentStatistics::operatorCpuSeconds));
      root.put(
          "discarded_disk_bytes", (long) statistics.sumDiscarded(FragmentStatistics::diskBytes));
      root.put(
          "discarded_sent_bytes",
          (long) statistics.sumDiscarded(FragmentStatistics::networkSentBytes));
      WaitProfile waits = WaitProfile.create(measurements.getRuns());
      WaitJsonWriter.addProfile(root, waits);
      addNodes(root.putArray("nodes"), waits);
      addTasks(root.putArray("tasks"));
      root.putPOJO("operators", profile.listRows(printer));
    }
    ArrayNode segments = root.putArray("segments");
    plan.prediction()
        .segments()
        .forEach(segment -> addSegment(segments.addObject(), segment, printer));
    ArrayNode alternatives = root.putArray("alternatives");
    plan.alternatives()
        .get()
        .forEach(
            (strategy, other) ->
                alternatives
                    .addObject()
                    .put("strategy", Formats.formatName(strategy))
                    .put("predicted_seconds", other.seconds())
                    .put("reason", TextExplainer.describeAlternative(plan.prediction(), other)));
    return root.toPrettyString();
  }

  private void addSegment(ObjectNode json, Segment segment, PipelinePrinter printer) {
    Work work = segment.work();
    json.put("fragment_id", segment.fragmentId())
        .put("join_count", segment.joinCount())
        .put("output", Formats.formatName(segment.boundary()))
        .put("bottleneck", Formats.formatName(work.getBottleneck()))
        .put("predicted_disk_seconds", work.diskSeconds())
        .put("predicted_network_seconds", work.getNetworkSeconds())
        .put("predicted_cpu_seconds", work.cpuSeconds())
        .put("predicted_row_count", Math.round(segment.rowCount()));
    FragmentRun run = measurements.findRun(segment.fragmentId());
    if (run != null) {
      json.put("attempt_count", run.attemptCount())
          .put("is_committed", run.isCommitted())
          .put("range_count", run.ranges().rangeCount())
          .put("resumed_fraction", run.ranges().resumedFraction())
          .put("fragment_start_seconds", run.startSeconds())
          .put("fragment_seconds", run.elapsedSeconds());
    }
    printer.print(segment).forEach(json.putArray("stages")::add);
  }

  private void addNodes(ArrayNode nodes, WaitProfile waits) {
    Map<String, ObjectNode> nodesById = new TreeMap<>();
    for (FragmentRun run : measurements.getRuns()) {
      run.workers()
          .forEach(
              (nodeId, worker) ->
                  addRun(
                      nodesById.computeIfAbsent(
                          nodeId, _ -> nodes.objectNode().put("node_id", nodeId)),
                      run,
                      worker));
    }
    nodesById.forEach(
        (nodeId, node) ->
            WaitJsonWriter.addLaneSeconds(
                node, waits.workers().getOrDefault(nodeId, WorkerTime.NONE)));
    nodes.addAll(nodesById.values());
  }

  private void addTasks(ArrayNode tasks) {
    for (FragmentRun run : measurements.getRuns()) {
      new TreeMap<>(run.workers())
          .forEach(
              (nodeId, worker) ->
                  WaitJsonWriter.addTask(
                      tasks
                          .addObject()
                          .put("fragment_id", run.fragmentId())
                          .put("node_id", nodeId)
                          .put("elapsed_seconds", worker.elapsedSeconds())
                          .put("disk_busy_seconds", worker.diskBusySeconds())
                          .put("network_busy_seconds", worker.networkBusySeconds())
                          .put("cpu_busy_seconds", worker.cpuBusySeconds()),
                      run,
                      worker));
    }
  }

  private static void addRun(ObjectNode node, FragmentRun run, FragmentStatistics worker) {
    addBytes(node, "disk_bytes", worker.diskBytes());
    addBytes(node, "spilled_bytes", worker.spilledBytes());
    addBytes(node, "network_sent_bytes", worker.networkSentBytes());
    addBytes(node, "network_received_bytes", worker.networkReceivedBytes());
    node.put(
        "disk_busy_seconds", node.path("disk_busy_seconds").asDouble(0) + worker.diskBusySeconds());
    node.put("cpu_seconds", node.path("cpu_seconds").asDouble(0) + worker.cpuSeconds());
    node.put(
        "peak_memory_bytes",
        Math.max(node.path("peak_memory_bytes").asLong(0), worker.peakMemoryBytes()));
    node.put("finish_seconds", run.startSeconds() + worker.elapsedSeconds());
  }

  private static void addBytes(ObjectNode node, String key, long bytes) {
    node.put(key, node.path(key).asLong(0) + bytes);
  }
}
