package dev.trivet.node;

import java.util.Comparator;
import java.util.HashSet;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The coordinator processes that one node has seen. A process that it has not seen is admitted, so
 * a clock that is set back does not lock out a restarted coordinator.
 */
final class CoordinatorProcesses {
  private static final int MAX_REPLACED_COUNT = 256;

  record ProcessId(String nodeId, long incarnation) {}

  /**
   * The stored form.
   *
   * @param current for each node id, the process that is admitted
   * @param displaced refused, because another process has since connected with the same node id
   * @param replaced refused permanently, because a newer process was at the configured address
   */
  record Processes(Set<ProcessId> current, Set<ProcessId> displaced, Set<ProcessId> replaced) {
    Processes {
      displaced = Objects.requireNonNullElse(displaced, Set.of());
    }
  }

  private final Set<ProcessId> current = new HashSet<>();
  private final Set<ProcessId> displaced = new HashSet<>();
  private final Set<ProcessId> replaced = new HashSet<>();

  synchronized Processes getProcesses() {
    return new Processes(Set.copyOf(current), Set.copyOf(displaced), Set.copyOf(replaced));
  }

  synchronized void addStored(Processes stored) {
    current.addAll(stored.current);
    displaced.addAll(stored.displaced);
    current.removeAll(displaced);
    addReplaced(stored.replaced);
  }

  synchronized boolean isRefused(ProcessId process) {
    return displaced.contains(process) || replaced.contains(process);
  }

  synchronized boolean isReplaced(ProcessId process) {
    return replaced.contains(process);
  }

  synchronized Set<ProcessId> listDisplaced(String nodeId) {
    return filterByNode(displaced, nodeId);
  }

  /** Admits {@code process}, unless it is refused. Returns whether it has displaced another. */
  synchronized boolean addCurrent(ProcessId process) {
    if (isRefused(process)) {
      return false;
    }
    Set<ProcessId> others = filterByNode(current, process.nodeId);
    others.remove(process);
    displaced.addAll(others);
    current.removeAll(others);
    current.add(process);
    return !others.isEmpty();
  }

  /**
   * Records that {@code process} has answered at its node's configured address.
   *
   * @param isNotified whether it knows that it was displaced, without which it stays refused
   * @param predecessors the processes that it knows to be older than itself
   */
  synchronized void confirmAddress(
      ProcessId process, boolean isNotified, Set<ProcessId> predecessors) {
    if (isNotified) {
      displaced.remove(process);
    }
    if (!isRefused(process)) {
      var _ = addCurrent(process);
      // An outdated lookup finds an older process, which must not end its successor permanently.
      addReplaced(predecessors);
    }
  }

  synchronized void addReplaced(Set<ProcessId> processes) {
    replaced.addAll(processes);
    current.removeAll(replaced);
    displaced.removeAll(replaced);
    replaced.stream()
        .sorted(Comparator.comparingLong(ProcessId::incarnation).reversed())
        .skip(MAX_REPLACED_COUNT)
        .toList()
        .forEach(replaced::remove);
  }

  static Set<ProcessId> filterByNode(Set<ProcessId> processes, String nodeId) {
    return processes.stream()
        .filter(process -> process.nodeId.equals(nodeId))
        .collect(Collectors.toCollection(HashSet::new));
  }
}
