package dev.trivet.node;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.io.DirectoryIdentity;
import dev.trivet.io.Disk;
import dev.trivet.io.Request;
import dev.trivet.io.Transport;
import dev.trivet.storage.RecordFiles;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Refuses connections from coordinator processes that have been replaced. One that only hung would
 * otherwise vote without the entries that its successor has acknowledged under the same node id.
 *
 * <p>A process is replaced if a newer one is connected, and it has itself not been connected for
 * the failure timeout or since this node's start. So an accidental duplicate does not replace a
 * running original. Only processes that were seen are refused, so a clock that is set back does not
 * lock out a restarted one.
 */
final class CoordinatorFence implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(CoordinatorFence.class);
  private static final String FILE_NAME = "coordinator-processes";
  private static final int MAX_PROCESS_COUNT = 256;

  /** A duplicate whose handshake has already begun can answer in place of the dialed process. */
  private static final int MAX_MISSED_DIAL_COUNT = 3;

  private static final int WRITE_RETRY_TICK_COUNT = 60;

  record ProcessId(String nodeId, long incarnation) {}

  record Processes(Set<ProcessId> current, Set<ProcessId> replaced) {}

  /** To a coordinator, so that a node on an empty or old disk refuses the same processes. */
  record GetProcesses() implements Request<Processes> {}

  private final Map<Disk, DirectoryIdentity> identities = new HashMap<>();
  private final Transport transport;
  private final List<String> coordinatorIds;
  private final long timeoutTicks;
  private final long timeoutMillis;
  private final PeriodicTask checks;

  /** For each process that is not replaced, the tick from which it can be. */
  private final Map<ProcessId, Long> expiryTicks = new HashMap<>();

  private final Set<ProcessId> replaced = new HashSet<>();

  /**
   * For each refused process, the dials of its node's address that another process has answered.
   */
  private final Map<ProcessId, Integer> missedDialCounts = new ConcurrentHashMap<>();

  private final Map<String, Long> askedIncarnations = new ConcurrentHashMap<>();
  private final Set<String> dialedIds = ConcurrentHashMap.newKeySet();
  private long tick;

  // Used only by the thread of checks.
  private Processes saved;
  private int writeDelayTickCount;

  CoordinatorFence(NodeConfig config, List<Disk> disks, Transport transport) {
    disks.forEach(disk -> identities.put(disk, new DirectoryIdentity(disk)));
    this.transport = transport;
    coordinatorIds = config.getCoordinatorIds();
    NodeConfig.Timing timing = config.timing();
    timeoutMillis = timing.failureTimeout().toMillis();
    timeoutTicks = timing.failureTimeout().dividedBy(timing.heartbeatInterval());
    disks.stream()
        .flatMap(disk -> RecordFiles.readRecord(disk, FILE_NAME, Processes.class).stream())
        .forEach(
            stored -> {
              stored.current.forEach(process -> expiryTicks.put(process, 0L));
              replaced.addAll(stored.replaced);
            });
    saved = getProcesses();
    checks = new PeriodicTask("coordinator-fence", timing.heartbeatInterval(), this::saveProcesses);
    installCheck();
    checks.start();
  }

  @Override
  public void close() {
    checks.close();
  }

  /** The transport already listens. */
  private synchronized void installCheck() {
    transport.setDialerCheck(this::admitsProcess);
    transport.register(GetProcesses.class, _ -> getProcesses());
    disconnectProcesses(replaced);
  }

  /** Asks each process of a coordinator once. */
  private void fetchProcesses() {
    for (String nodeId : coordinatorIds) {
      if (!nodeId.equals(transport.getNodeId())
          && askedIncarnations.getOrDefault(nodeId, -1L) != transport.getPeerIncarnation(nodeId)) {
        var _ =
            transport
                .call(nodeId, new GetProcesses())
                .orTimeout(timeoutMillis, TimeUnit.MILLISECONDS)
                .thenAccept(reply -> addReplaced(nodeId, reply));
      }
    }
  }

  private synchronized void addReplaced(String sourceId, Processes reply) {
    askedIncarnations.put(sourceId, transport.getPeerIncarnation(sourceId));
    replaced.addAll(reply.replaced);
    disconnectProcesses(reply.replaced);
  }

  private void disconnectProcesses(Set<ProcessId> processes) {
    processes.stream()
        .filter(process -> transport.getPeerIncarnation(process.nodeId) == process.incarnation)
        .forEach(process -> transport.disconnect(process.nodeId, "it has been replaced"));
  }

  private synchronized boolean admitsProcess(String nodeId, long incarnation) {
    updateProcesses();
    ProcessId process = new ProcessId(nodeId, incarnation);
    if (replaced.contains(process)
        && missedDialCounts.getOrDefault(process, 0) < MAX_MISSED_DIAL_COUNT
        && dialedIds.add(nodeId)) {
      LOG.error(
          "two processes run with node_id {}; stop the one that is not at its configured address",
          nodeId);
      // The connected one may be an accidental duplicate that dialed first after this node's start.
      transport.disconnect(nodeId, "another process has its node_id");
      var _ =
          transport
              .call(nodeId, new NodeMessages.Ping())
              .whenComplete((_, _) -> finishDial(process));
    }
    if (!replaced.contains(process) && dialedIds.contains(nodeId)) {
      // This dialer would take the session before the process at that address has answered.
      throw new TrivetException(
          SqlState.CONNECTION_FAILURE, "the configured address of " + nodeId + " is being dialed");
    }
    return !replaced.contains(process);
  }

  private void finishDial(ProcessId refused) {
    long incarnation = transport.getPeerIncarnation(refused.nodeId);
    if (incarnation != 0 && incarnation != refused.incarnation) {
      missedDialCounts.merge(refused, 1, Integer::sum);
    }
    dialedIds.remove(refused.nodeId);
  }

  private void saveProcesses() {
    fetchProcesses();
    Processes processes = advanceTick();
    if (writeDelayTickCount > 0) {
      writeDelayTickCount--;
    } else if (processes.equals(saved)
        || RecordFiles.tryWriteCopies(listOriginalDisks(), FILE_NAME, processes)) {
      saved = processes;
    } else {
      writeDelayTickCount = WRITE_RETRY_TICK_COUNT;
    }
  }

  /** A disk that was mounted after the start has its own list, which this process has not read. */
  private List<Disk> listOriginalDisks() {
    return identities.entrySet().stream()
        .filter(identity -> !identity.getValue().hasChanged())
        .map(Map.Entry::getKey)
        .toList();
  }

  private synchronized Processes advanceTick() {
    tick++;
    updateProcesses();
    return getProcesses();
  }

  private synchronized Processes getProcesses() {
    return new Processes(Set.copyOf(expiryTicks.keySet()), Set.copyOf(replaced));
  }

  private void updateProcesses() {
    for (String nodeId : coordinatorIds) {
      long incarnation = transport.getPeerIncarnation(nodeId);
      if (incarnation != 0) {
        recordConnected(new ProcessId(nodeId, incarnation));
      }
    }
    replaced.stream()
        .sorted(Comparator.comparingLong(ProcessId::incarnation).reversed())
        .skip(MAX_PROCESS_COUNT)
        .toList()
        .forEach(replaced::remove);
  }

  private void recordConnected(ProcessId connected) {
    // A replaced process is connected only if this node has found it at the configured address.
    replaced.remove(connected);
    missedDialCounts.remove(connected);
    expiryTicks.put(connected, tick + timeoutTicks);
    expiryTicks.forEach(
        (process, expiryTick) -> {
          if (process.nodeId.equals(connected.nodeId)
              && process.incarnation < connected.incarnation
              && expiryTick <= tick) {
            replaced.add(process);
          }
        });
    expiryTicks.keySet().removeAll(replaced);
  }
}
