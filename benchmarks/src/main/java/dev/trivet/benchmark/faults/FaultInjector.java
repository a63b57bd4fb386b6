package dev.trivet.benchmark.faults;

import dev.trivet.io.Clock;
import dev.trivet.io.control.IoControl;
import dev.trivet.io.disk.DiskFault;
import dev.trivet.io.network.NetworkFault;
import dev.trivet.node.PeriodicTask;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** Injects faults into a target. */
record FaultInjector(FaultTarget target, ClusterInspector inspector, RandomGenerator random) {
  private static final int MAX_DELAY_MILLIS = 150;
  private static final Duration BACKUP_AGE = Duration.ofSeconds(2);
  private static final String BACKUP_NAME = "backup";
  private static final Duration CORRUPTION_INTERVAL = Duration.ofMillis(2);

  /** Ends a fault, and returns without waiting for the recovery. */
  interface Remedy {
    void heal() throws IOException;
  }

  Remedy injectFault(FaultKind kind, List<String> nodeIds) throws IOException {
    String nodeId = nodeIds.getFirst();
    NodeFaults faults = new NodeFaults(target);
    Set<String> peerIds = target.getPeerIds(nodeId);
    NodeFiles files = new NodeFiles(target.getDataDirectories(nodeId));
    return switch (kind) {
      case KILL_WORKER, KILL_COORDINATOR, KILL_TWO_WORKERS, KILL_TWO_COORDINATORS ->
          faults.killNodes(nodeIds);
      case REPLACE_WORKER -> new ResizeInjector(target, inspector, random).replaceWorker(nodeId);
      case KILL_WORKER_DURING_MOVE, KILL_COORDINATOR_DURING_MOVE -> {
        Remedy restoreMembers = new ResizeInjector(target, inspector, random).startMove();
        Remedy restart = faults.killNodes(nodeIds);
        yield () -> {
          restart.heal();
          restoreMembers.heal();
        };
      }
      case FREEZE_WORKER, FREEZE_COORDINATOR -> faults.freezeNode(nodeId);
      case PARTITION_WORKER, PARTITION_COORDINATOR -> faults.partitionNode(nodeId);
      case CUT_WORKER_OUTGOING, CUT_COORDINATOR_OUTGOING ->
          faults.setNetworkFault(nodeId, new NetworkFault(peerIds, Set.of(), false, 0));
      case CUT_WORKER_INCOMING, CUT_COORDINATOR_INCOMING ->
          faults.setNetworkFault(nodeId, new NetworkFault(Set.of(), peerIds, false, 0));
      case CUT_WORKER_DATA_PATH -> {
        int direction = random.nextInt(3);
        Set<String> cutTo = direction == 0 ? Set.of() : peerIds;
        Set<String> cutFrom = direction == 1 ? Set.of() : peerIds;
        yield faults.setNetworkFault(nodeId, new NetworkFault(cutTo, cutFrom, true, 0));
      }
      case CUT_ONE_CONNECTION -> {
        List<String> otherIds = target.getWorkerIds().stream().filter(peerIds::contains).toList();
        Set<String> cutTo = Set.of(otherIds.get(random.nextInt(otherIds.size())));
        yield faults.setNetworkFault(
            nodeId, new NetworkFault(cutTo, Set.of(), random.nextBoolean(), 0));
      }
      case DELAY_WORKER, DELAY_COORDINATOR ->
          faults.setNetworkFault(
              nodeId,
              new NetworkFault(Set.of(), Set.of(), false, random.nextInt(1, MAX_DELAY_MILLIS)));
      case KILL_DELAYED_WORKER -> {
        faults.setNetworkFault(
            nodeId, new NetworkFault(Set.of(), Set.of(), false, MAX_DELAY_MILLIS));
        Clock.getSystemClock()
            .sleep(Duration.ofMillis(random.nextInt(5 * MAX_DELAY_MILLIS, 15 * MAX_DELAY_MILLIS)));
        yield faults.killNodes(nodeIds);
      }
      case WORKER_POWER_LOSS, POWER_LOSS -> cutPower(nodeIds);
      case POWER_LOSS_AND_EMPTY_DISK -> {
        Remedy restart = cutPower(nodeIds);
        files.eraseFiles();
        yield restart;
      }
      case EMPTY_WORKER_DISK, EMPTY_COORDINATOR_DISK -> {
        Remedy restart = faults.killNodes(nodeIds);
        files.eraseFiles();
        yield restart;
      }
      case OLD_WORKER_DISK, OLD_COORDINATOR_DISK -> restoreOldDisk(nodeId, files);
      case FULL_DISK, FULL_COORDINATOR_DISK -> {
        setDiskFaults(nodeId, DiskFault.FULL);
        yield () -> setDiskFaults(nodeId, DiskFault.NONE);
      }
      case FAILED_DISK -> failDisk(nodeId, random.nextInt(files.directories().size()));
      case FLIPPED_COORDINATOR_BYTE -> {
        Remedy restart = faults.killNodes(nodeIds);
        files.flipCatalogByte(random);
        yield restart;
      }
      case FLIPPED_BYTE -> {
        files.flipBytes(random);
        yield () -> {};
      }
      case CORRUPT_TEMPORARY_FILES -> startCorruption(files);
      case WORKER_DISK_OF_OTHER_CLUSTER, WORKER_DISK_OF_OTHER_HISTORY ->
          new ForeignDirectoryInjector(target, inspector).restartWorker(kind, nodeId);
    };
  }

  private Remedy startCorruption(NodeFiles files) {
    // One kind for the whole fault: the read error of a truncated file would mask the other kinds.
    FileCorruption corruption = Choices.choose(List.of(FileCorruption.values()), random);
    // How many numbers the task draws depends on timing, and must not change the later faults.
    RandomGenerator taskRandom = new SplittableRandom(random.nextLong());
    PeriodicTask task =
        new PeriodicTask(
            "file-corruption",
            CORRUPTION_INTERVAL,
            () -> files.corruptTemporaryFiles(corruption, taskRandom));
    task.start();
    return task::close;
  }

  private Remedy cutPower(List<String> nodeIds) throws IOException {
    NodeFaults.runOnAll(nodeIds, nodeId -> target.call(nodeId, new IoControl.CutPower()));
    Remedy restart = new NodeFaults(target).killNodes(nodeIds);
    for (String nodeId : nodeIds) {
      new NodeFiles(target.getDataDirectories(nodeId)).tearCatalogLog();
    }
    return restart;
  }

  private void setDiskFaults(String nodeId, DiskFault fault) {
    for (int index = 0; index < target.getDataDirectories(nodeId).size(); index++) {
      target.call(nodeId, new IoControl.SetDiskFault(index, fault));
    }
  }

  private Remedy failDisk(String nodeId, int diskIndex) {
    target.call(nodeId, new IoControl.SetDiskFault(diskIndex, DiskFault.FAILED));
    return () -> {
      target.killNode(nodeId);
      new NodeFiles(List.of(target.getDataDirectories(nodeId).get(diskIndex))).eraseFiles();
      target.startNode(nodeId);
    };
  }

  /** Takes a backup, lets the node take part in newer loads, and then rolls it back. */
  private Remedy restoreOldDisk(String nodeId, NodeFiles files) throws IOException {
    target.killNode(nodeId);
    files.saveBackup(BACKUP_NAME);
    target.startNode(nodeId);
    inspector.awaitReadyNodes();
    Clock.getSystemClock().sleep(BACKUP_AGE);
    Remedy restart = new NodeFaults(target).killNodes(List.of(nodeId));
    files.restoreBackup(BACKUP_NAME);
    return restart;
  }
}
