package dev.trivet.coordinator.query;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toSet;

import dev.trivet.catalog.Placement;
import dev.trivet.node.QueryMessages.StoredOutput;
import dev.trivet.optimizer.search.FragmentGraph;
import dev.trivet.plan.Fragment;
import dev.trivet.plan.PlanNode.Exchange;
import dev.trivet.plan.Plans;
import dev.trivet.plan.QueryPlan;
import dev.trivet.plan.Routing;
import dev.trivet.plan.TaskLayout;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/** Tracks which of a plan's fragments must still run, and on which workers. Does no I/O. */
final class FragmentScheduler {
  private QueryPlan plan;
  private FragmentGraph graph;
  private final Map<Integer, CommittedOutput> outputs = new HashMap<>();

  /** For each output, the attempt of each non-repeatable fragment that it was computed from. */
  private final Map<Integer, Map<Integer, Long>> sourceAttempts = new HashMap<>();

  private TaskLayout layout;
  private Predicate<String> isUsable = _ -> true;

  FragmentScheduler(QueryPlan plan) {
    this.plan = plan;
    graph = new FragmentGraph(plan.fragments());
    layout = plan.layout();
  }

  TaskLayout getLayout() {
    return layout;
  }

  /** Returns, in order, the last fragment and those whose missing outputs it depends on. */
  List<Fragment> getRemainingFragments() {
    List<Fragment> remaining = new ArrayList<>();
    Set<Integer> neededIds = new HashSet<>(Set.of(plan.fragments().getLast().id()));
    for (Fragment fragment : plan.fragments().reversed()) {
      if (neededIds.contains(fragment.id()) && !outputs.containsKey(fragment.id())) {
        remaining.addFirst(fragment);
        neededIds.addAll(graph.getInputIds(fragment.id()));
      }
    }
    return remaining;
  }

  /**
   * Returns the outputs that the next attempt of {@code fragment} reads, if they are consistent.
   */
  Map<Integer, StoredOutput> getInputs(Fragment fragment) {
    var _ = mergeSourceAttempts(fragment);
    Map<Integer, StoredOutput> inputs = new HashMap<>();
    for (int id : graph.getInputIds(fragment.id())) {
      inputs.put(id, requireNonNull(outputs.get(id)).restrict(isUsable).orElseThrow().stored());
    }
    return inputs;
  }

  /** Returns the mirror of each task, or nothing if the layout has only one worker. */
  List<String> chooseMirrors(Placement placement) {
    List<String> nodeIds = layout.taskNodeIds().stream().distinct().toList();
    if (nodeIds.size() == 1) {
      return List.of();
    }
    Map<String, String> successors = new HashMap<>();
    for (int i = 0; i < nodeIds.size(); i++) {
      successors.put(nodeIds.get(i), placement.chooseMirror(nodeIds, i));
    }
    return layout.taskNodeIds().stream().map(successors::get).toList();
  }

  void commit(Fragment fragment, CommittedOutput output) {
    Map<Integer, Long> attempts = mergeSourceAttempts(fragment);
    if (!graph.isRepeatable(fragment.id())) {
      attempts.put(fragment.id(), output.stored().attemptId());
    }
    sourceAttempts.put(fragment.id(), attempts);
    outputs.put(fragment.id(), output);
  }

  /** Forgets the outputs that nothing reads any more, and returns their attempts. */
  List<Long> releaseUnusedOutputs() {
    Set<Integer> usedIds = new HashSet<>();
    getRemainingFragments().forEach(fragment -> usedIds.addAll(graph.getInputIds(fragment.id())));
    List<Long> attemptIds = new ArrayList<>();
    for (Map.Entry<Integer, CommittedOutput> entry : Map.copyOf(outputs).entrySet()) {
      // A mirrored output stays, as the restart point of its consumers.
      if (!usedIds.contains(entry.getKey()) && !entry.getValue().isMirrored()) {
        attemptIds.add(entry.getValue().stored().attemptId());
        outputs.remove(entry.getKey());
      }
    }
    return attemptIds;
  }

  /**
   * Forgets the copies on {@code lostIds} for good, and the outputs that {@code usableIds} do not
   * hold in full, or that could disagree with a new evaluation of those. Returns their attempts.
   */
  List<Long> dropLostOutputs(Set<String> lostIds, Set<String> usableIds) {
    isUsable = usableIds::contains;
    List<Long> attemptIds = new ArrayList<>();
    for (Map.Entry<Integer, CommittedOutput> entry : Map.copyOf(outputs).entrySet()) {
      outputs.remove(entry.getKey());
      entry
          .getValue()
          .dropLostCopies(lostIds, usableIds)
          .ifPresentOrElse(
              output -> outputs.put(entry.getKey(), output),
              () -> attemptIds.add(entry.getValue().stored().attemptId()));
    }
    attemptIds.addAll(dropStaleOutputs());
    return attemptIds;
  }

  /**
   * Moves tasks off the workers that are not usable. Returns false if none is usable. A task whose
   * rows are in a committed output moves whole, since those rows are not stored by bucket.
   *
   * @param replicas for each bucket, the workers that store it
   * @param keepsTasks whether every task must move whole, because a checkpoint depends on that
   */
  boolean tryMoveTasks(List<List<String>> replicas, boolean keepsTasks) {
    List<String> nodeIds = layout.taskNodeIds().stream().distinct().toList();
    if (nodeIds.stream().noneMatch(isUsable)) {
      return false;
    }
    List<String> previousIds = layout.taskNodeIds();
    List<String> taskNodeIds = previousIds.stream().map(id -> findSuccessor(id, nodeIds)).toList();
    layout = new TaskLayout(taskNodeIds, layout.scanTasks(), layout.hashTasks());
    // Downwards, because a removal changes the index of the last task.
    for (int task = previousIds.size() - 1; task >= 0; task--) {
      if (!keepsTasks && !isUsable.test(previousIds.get(task)) && canRemoveTask(task)) {
        layout = TaskRemover.removeTask(layout, task, replicas);
      }
    }
    return true;
  }

  Set<Integer> getCommittedFragmentIds() {
    return Set.copyOf(outputs.keySet());
  }

  /**
   * Continues with a plan that has the same tasks, and the same fragments up to the last committed.
   */
  void continueWith(QueryPlan revised) {
    plan = revised;
    graph = new FragmentGraph(plan.fragments());
  }

  List<Long> getCommittedAttemptIds() {
    return outputs.values().stream().map(output -> output.stored().attemptId()).toList();
  }

  /** Returns whether every committed row would still be on the task that its key is routed to. */
  private boolean canRemoveTask(int task) {
    int lastTask = layout.getTaskCount() - 1;
    boolean changesRouting =
        plan.fragments().stream()
            .flatMap(fragment -> Plans.findNodes(fragment.root(), Exchange.class).stream())
            .anyMatch(
                exchange ->
                    exchange.routing() instanceof Routing.Hash hash
                        && hash.owners() == Routing.Owners.FIRST_TASKS
                        && hash.taskCount() > lastTask);
    return outputs.values().stream()
        .map(CommittedOutput::stored)
        .noneMatch(output -> changesRouting || output.hasRows(task) || output.hasRows(lastTask));
  }

  /** Returns the node itself if it is usable, and else the next that is: usually its mirror. */
  private String findSuccessor(String nodeId, List<String> nodeIds) {
    int index = nodeIds.indexOf(nodeId);
    while (!isUsable.test(nodeIds.get(index))) {
      index = (index + 1) % nodeIds.size();
    }
    return nodeIds.get(index);
  }

  /**
   * Forgets the outputs that were computed from a non-repeatable fragment which must run again, and
   * returns their attempts. Computing them again can require further fragments to run.
   */
  private List<Long> dropStaleOutputs() {
    List<Long> attemptIds = new ArrayList<>();
    List<Integer> staleIds;
    do {
      Set<Integer> changingIds =
          getRemainingFragments().stream()
              .map(Fragment::id)
              .filter(id -> !graph.isRepeatable(id))
              .collect(toSet());
      staleIds =
          outputs.keySet().stream()
              .filter(id -> graph.streamLineage(id).anyMatch(changingIds::contains))
              .toList();
      staleIds.forEach(
          id -> attemptIds.add(requireNonNull(outputs.remove(id)).stored().attemptId()));
    } while (!staleIds.isEmpty());
    return attemptIds;
  }

  /**
   * Returns the attempt of each non-repeatable fragment that the inputs of {@code fragment} were
   * computed from.
   *
   * @throws IllegalStateException if two inputs come from different attempts of one
   */
  private Map<Integer, Long> mergeSourceAttempts(Fragment fragment) {
    Map<Integer, Long> merged = new HashMap<>();
    for (int inputId : graph.getInputIds(fragment.id())) {
      requireNonNull(sourceAttempts.get(inputId))
          .forEach(
              (sourceId, attemptId) -> {
                if (!merged.computeIfAbsent(sourceId, _ -> attemptId).equals(attemptId)) {
                  throw new IllegalStateException(
                      "fragment %d would combine two attempts of the non-repeatable fragment %d"
                          .formatted(fragment.id(), sourceId));
                }
              });
    }
    return merged;
  }
}
