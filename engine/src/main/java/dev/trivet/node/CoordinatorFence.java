package dev.trivet.node;

import dev.trivet.columnar.TrivetException;
import dev.trivet.io.Futures;
import dev.trivet.io.disk.DirectoryIdentity;
import dev.trivet.io.disk.Disk;
import dev.trivet.io.message.MessageId;
import dev.trivet.io.message.Request;
import dev.trivet.io.network.Transport;
import dev.trivet.node.CoordinatorProcesses.ProcessId;
import dev.trivet.node.CoordinatorProcesses.Processes;
import dev.trivet.storage.file.RecordFiles;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Refuses a coordinator process once another one has used its node id, whichever side dials. One
 * that only hung would otherwise vote without the entries that its successor has acknowledged.
 *
 * <p>The configured address decides between the processes. If a newer one answers there, the older
 * ones are replaced. That is final, and spreads to all nodes, so an outdated name server cannot
 * reverse it. If a displaced one answers, the other was an accidental duplicate. The original is
 * then admitted again, after it has been told that it may lack votes and entries.
 *
 * <p>No clock orders the processes. The <em>predecessors</em> of one are those that the other
 * coordinators had seen when it first reached them.
 */
public final class CoordinatorFence implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(CoordinatorFence.class);
  private static final String FILE_NAME = "coordinator-processes";
  private static final int WRITE_RETRY_TICK_COUNT = 60;

  /** After each handshake with or of a coordinator, so that a node learns what it has missed. */
  @MessageId("fence.get_processes")
  record GetProcesses() implements Request<Processes> {}

  /** From a node whose list has grown, over each of its connections that has a coordinator. */
  @MessageId("fence.add_replaced")
  record AddReplaced(Set<ProcessId> processes) implements Request<Void> {}

  /** To a configured address. Notifies the receiver if it is among {@code displaced}. */
  @MessageId("fence.identify_process")
  record IdentifyProcess(Set<ProcessId> displaced) implements Request<Identity> {}

  /** {@code isComplete} says whether all other coordinators have named its predecessors. */
  record Identity(ProcessId process, Set<ProcessId> predecessors, boolean isComplete) {}

  private final Map<Disk, DirectoryIdentity> identities = new HashMap<>();
  private final Transport transport;
  private final boolean isCoordinator;
  private final List<String> otherCoordinatorIds;
  private final Duration timeout;
  private final PeriodicTask checks;
  private final PeriodicTask addressChecks;
  private final CoordinatorProcesses processes = new CoordinatorProcesses();

  /** By node id, the fetch of its list over the current connection, unless that has failed. */
  private final Map<String, CompletableFuture<Void>> fetches = new ConcurrentHashMap<>();

  private final Set<String> contestedIds = ConcurrentHashMap.newKeySet();

  /** This process's predecessors, by the coordinator that has named them. */
  private final Map<String, Set<ProcessId>> predecessorsByPeer = new ConcurrentHashMap<>();

  // Used only by the thread of checks.
  private Processes saved;
  private Set<ProcessId> announced = Set.of();
  private int writeDelayTickCount;

  CoordinatorFence(NodeConfig config, List<Disk> disks, Transport transport) {
    disks.forEach(disk -> identities.put(disk, new DirectoryIdentity(disk)));
    this.transport = transport;
    isCoordinator = config.getCoordinatorIds().contains(config.getNodeId());
    otherCoordinatorIds =
        config.getCoordinatorIds().stream().filter(id -> !id.equals(config.getNodeId())).toList();
    timeout = config.timing().failureTimeout();
    disks.stream()
        .flatMap(disk -> RecordFiles.readRecord(disk, FILE_NAME, Processes.class).stream())
        .forEach(processes::addStored);
    saved = processes.getProcesses();
    contestedIds.addAll(otherCoordinatorIds);
    Duration interval = config.timing().heartbeatInterval();
    checks = new PeriodicTask("coordinator-fence", interval, this::synchronizeProcesses);
    addressChecks = new PeriodicTask("address-check", interval, this::checkAddresses);
    transport.setPeerCheck(this::admitsProcess);
    transport.setConnectListener(this::acceptConnection);
    transport.registerOnEventLoop(GetProcesses.class, _ -> processes.getProcesses());
    transport.registerAction(AddReplaced.class, request -> addReplaced(request.processes));
    transport.registerOnEventLoop(IdentifyProcess.class, this::identifyProcess);
    // The transport already listens.
    disconnectRefused();
    transport
        .listConnectedNodeIds()
        .forEach(nodeId -> acceptConnection(nodeId, transport.getPeerIncarnation(nodeId)));
    checks.start();
    addressChecks.start();
  }

  @Override
  public void close() {
    addressChecks.close();
    checks.close();
  }

  /**
   * Completes once this node refuses the processes that {@code nodeId} knew to be replaced when
   * they connected. That node announces later ones over the connection. Does not block.
   */
  public CompletableFuture<Void> fetchReplaced(String nodeId) {
    CompletableFuture<Void> fetch = new CompletableFuture<>();
    CompletableFuture<Void> earlier = fetches.putIfAbsent(nodeId, fetch);
    if (earlier != null) {
      return earlier;
    }
    var _ =
        transport
            .call(nodeId, new GetProcesses())
            .thenAccept(
                reply -> {
                  if (otherCoordinatorIds.contains(nodeId)) {
                    predecessorsByPeer.putIfAbsent(nodeId, listPredecessors(reply));
                  }
                  addReplaced(reply.replaced());
                })
            .whenComplete(
                (_, error) -> {
                  if (error == null) {
                    fetch.complete(null);
                  } else {
                    fetches.remove(nodeId, fetch);
                    fetch.completeExceptionally(error);
                  }
                });
    return fetch;
  }

  /**
   * Returns, by node id, the incarnations of all coordinator processes that {@code nodeIds} have
   * seen. The result is absent if one of these nodes does not answer.
   */
  public Optional<Map<String, Set<Long>>> fetchSeenIncarnations(Set<String> nodeIds) {
    Map<String, CompletableFuture<Processes>> calls =
        transport.callAll(nodeIds, new GetProcesses());
    try {
      Futures.awaitQuietly(calls.values(), timeout);
      Collection<Processes> replies = Futures.getResults(calls).values();
      if (replies.size() < nodeIds.size()) {
        return Optional.empty();
      }
      return Optional.of(
          replies.stream()
              .flatMap(seen -> Stream.of(seen.current(), seen.displaced(), seen.replaced()))
              .flatMap(Set::stream)
              .collect(
                  Collectors.groupingBy(
                      ProcessId::nodeId,
                      Collectors.mapping(ProcessId::incarnation, Collectors.toSet()))));
    } finally {
      calls.values().forEach(call -> call.cancel(false));
    }
  }

  /** Returns whether one of the coordinator processes {@code incarnations} is replaced. */
  public boolean isAnyReplaced(Map<String, Long> incarnations) {
    return incarnations.entrySet().stream()
        .anyMatch(
            process -> processes.isReplaced(new ProcessId(process.getKey(), process.getValue())));
  }

  private boolean admitsProcess(String nodeId, long incarnation) {
    boolean isRefused =
        otherCoordinatorIds.contains(nodeId)
            && processes.isRefused(new ProcessId(nodeId, incarnation));
    if (isRefused) {
      contestedIds.add(nodeId);
    }
    return !isRefused;
  }

  private void acceptConnection(String nodeId, long incarnation) {
    fetches.remove(nodeId);
    if (otherCoordinatorIds.contains(nodeId) && incarnation != 0) {
      if (isCoordinator) {
        checks.trigger();
      }
      if (processes.addCurrent(new ProcessId(nodeId, incarnation))) {
        contestedIds.add(nodeId);
        addressChecks.trigger();
      }
    }
  }

  private Identity identifyProcess(IdentifyProcess request) {
    ProcessId self = new ProcessId(transport.getNodeId(), transport.getIncarnation());
    if (request.displaced.contains(self)) {
      transport.countRefusal();
    }
    if (otherCoordinatorIds.isEmpty()) {
      // A coordinator that runs alone has no vote to lose, and only its clock to order processes.
      Set<ProcessId> older = new HashSet<>(request.displaced);
      older.removeIf(other -> other.incarnation() >= self.incarnation());
      return new Identity(self, older, true);
    }
    boolean isComplete = predecessorsByPeer.size() == otherCoordinatorIds.size();
    Set<ProcessId> predecessors = new HashSet<>();
    predecessorsByPeer.values().forEach(predecessors::addAll);
    return new Identity(self, predecessors, isComplete);
  }

  private Set<ProcessId> listPredecessors(Processes seen) {
    Set<ProcessId> all = new HashSet<>(seen.current());
    all.addAll(seen.displaced());
    all.remove(new ProcessId(transport.getNodeId(), transport.getIncarnation()));
    return CoordinatorProcesses.filterByNode(all, transport.getNodeId());
  }

  private void checkAddresses() {
    for (String nodeId : List.copyOf(contestedIds)) {
      contestedIds.remove(nodeId);
      Set<ProcessId> displaced = processes.listDisplaced(nodeId);
      if (!displaced.isEmpty()) {
        checkAddress(nodeId, displaced);
      }
    }
  }

  private void checkAddress(String nodeId, Set<ProcessId> displaced) {
    try {
      Identity identity = transport.callAtAddress(nodeId, new IdentifyProcess(displaced), timeout);
      ProcessId found = identity.process;
      if (displaced.contains(found)) {
        LOG.error(
            "two processes run with node_id {}; stop the one that is not at its configured address",
            nodeId);
      }
      processes.confirmAddress(found, displaced.contains(found), identity.predecessors);
      if (!identity.isComplete) {
        contestedIds.add(nodeId);
      }
      disconnectRefused();
      checks.trigger();
    } catch (TrivetException e) {
      LOG.debug("no process answers at the address of {}: {}", nodeId, e.getMessage());
      contestedIds.add(nodeId);
    }
  }

  private void addReplaced(Set<ProcessId> replaced) {
    processes.addReplaced(replaced);
    disconnectRefused();
  }

  private void disconnectRefused() {
    otherCoordinatorIds.stream()
        .filter(id -> processes.isRefused(new ProcessId(id, transport.getPeerIncarnation(id))))
        .forEach(id -> transport.disconnect(id, "another process has its node_id"));
  }

  private void synchronizeProcesses() {
    // A handshake can pass the check just before its process is refused.
    disconnectRefused();
    for (String nodeId : otherCoordinatorIds) {
      var _ = fetchReplaced(nodeId);
    }
    Processes latest = processes.getProcesses();
    if (!announced.containsAll(latest.replaced())) {
      announced = latest.replaced();
      var _ =
          transport.callAll(
              isCoordinator ? transport.listConnectedNodeIds() : otherCoordinatorIds,
              new AddReplaced(announced));
    }
    saveProcesses(latest);
  }

  private void saveProcesses(Processes latest) {
    if (writeDelayTickCount > 0) {
      writeDelayTickCount--;
    } else if (latest.equals(saved)
        || RecordFiles.tryWriteCopies(listOriginalDisks(), FILE_NAME, latest)) {
      saved = latest;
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
}
