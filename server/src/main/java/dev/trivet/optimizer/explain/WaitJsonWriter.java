package dev.trivet.optimizer.explain;

import dev.trivet.io.LaneState;
import dev.trivet.io.LaneTimes;
import dev.trivet.io.cpu.ProcessUsage;
import dev.trivet.plan.FragmentStatistics;
import dev.trivet.plan.QueryStatistics.FragmentRun;
import dev.trivet.plan.WorkerActivity;
import java.util.TreeMap;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** The JSON format of a {@link WaitProfile}. {@code docs/profiles.md} lists its keys. */
final class WaitJsonWriter {
  private WaitJsonWriter() {}

  static void addProfile(ObjectNode root, WaitProfile profile) {
    addLaneSeconds(root, profile.total());
    ArrayNode workers = root.putArray("awaited_workers");
    for (WaitProfile.AwaitedWorker worker : profile.awaitedWorkers()) {
      ObjectNode json =
          workers
              .addObject()
              .put("node_id", worker.nodeId())
              .put("row_ratio", worker.rowRatio())
              .put("cpu_per_row_ratio", worker.cpuPerRowRatio())
              .put("core_fraction", worker.time().computeCoreFraction());
      addPresentStates(json.putObject("wait_seconds"), worker.waits());
    }
  }

  static void addTask(ObjectNode task, FragmentRun run, FragmentStatistics worker) {
    WorkerActivity activity = worker.activity();
    task.put("lane_count", activity.lanes().laneCount())
        .put("core_count", activity.coreCount())
        .put("disk_bytes_per_second", activity.diskBytesPerSecond())
        .put("link_bytes_per_second", activity.linkBytesPerSecond())
        .put("processed_row_count", activity.processedRowCount())
        .put("build_finish_seconds", activity.lanes().buildFinishSeconds())
        .put("probe_finish_seconds", activity.lanes().probeFinishSeconds());
    addLaneSeconds(task, WorkerTime.ofTask(run, worker));
    ObjectNode peers = task.putObject("peer_wait_seconds");
    new TreeMap<>(activity.lanes().peerWaits())
        .forEach((peerId, waits) -> addPresentStates(peers.putObject(peerId), waits));
    ProcessUsage usage = activity.process();
    task.putObject("process")
        .put("cpu_seconds", worker.cpuSeconds())
        .put("operator_cpu_seconds", worker.operatorCpuSeconds())
        .put("carrier_cpu_seconds", usage.carrierSeconds())
        .put("network_cpu_seconds", usage.networkSeconds())
        .put("disk_cpu_seconds", usage.diskSeconds())
        .put("collection_pause_seconds", usage.collectionPauseSeconds())
        .put("compilation_seconds", usage.compilationSeconds());
    task.putObject("machine")
        .put("busy_fraction", usage.machineBusyFraction())
        .put("interrupt_fraction", usage.machineInterruptFraction())
        .put("steal_fraction", usage.machineStealFraction());
  }

  static void addLaneSeconds(ObjectNode parent, WorkerTime time) {
    ObjectNode phases = parent.putObject("lane_seconds");
    ObjectNode build = phases.putObject("build");
    ObjectNode probe = phases.putObject("probe");
    for (LaneState state : LaneState.values()) {
      build.put(Formats.formatName(state), time.build().getSeconds(state));
      probe.put(Formats.formatName(state), time.probe().getSeconds(state));
    }
  }

  private static void addPresentStates(ObjectNode json, LaneTimes times) {
    new TreeMap<>(times.seconds())
        .forEach((state, seconds) -> json.put(Formats.formatName(state), seconds));
  }
}
