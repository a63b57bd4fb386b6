package dev.trivet.optimizer.search;

import static java.util.Objects.requireNonNull;

import dev.trivet.optimizer.rewrite.PlanNodes;
import dev.trivet.plan.Column;
import dev.trivet.plan.PlanNode;
import dev.trivet.plan.PlanNode.Join;
import dev.trivet.plan.PlanNode.JoinKey;
import dev.trivet.plan.PlanNode.Scan;
import dev.trivet.plan.RuntimeFilter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Attaches the keys of selective build sides to scans of the same fragment. Every target lies in
 * the join's probe side, which its build side never waits for, so the waits cannot form a cycle.
 */
final class RuntimeFilterPlacer {
  /** A filter that passes more rows does not repay its test. */
  private static final double MAX_MATCH_FRACTION = 0.7;

  /** Filter ids are unique in a query: the join's id times this, plus an index. */
  private static final int MAX_FILTERS_PER_JOIN = 8;

  private final Map<Integer, Step.HashJoin> steps;
  private final Map<Integer, List<RuntimeFilter>> filters = new HashMap<>();
  private final IdentityHashMap<Scan, List<RuntimeFilter.Target>> targets = new IdentityHashMap<>();

  RuntimeFilterPlacer(Map<Integer, Step.HashJoin> steps) {
    this.steps = steps;
  }

  PlanNode placeFilters(PlanNode root) {
    for (PlanNode node : PlanNodes.listNodes(root)) {
      if (node instanceof Join join && !join.type().keepsUnmatchedLeft()) {
        placeJoinFilters(join, requireNonNull(steps.get(join.id())));
      }
    }
    return PlanNodes.transformBottomUp(root, this::attachFilters);
  }

  private void placeJoinFilters(Join join, Step.HashJoin step) {
    boolean isComplete = join.isReplicated() || step.globalFilter();
    Map<Scan, TreeMap<Integer, Column>> columnsByScan = new LinkedHashMap<>();
    for (int index = 0; index < join.keys().size(); index++) {
      JoinKey key = join.keys().get(index);
      for (KeyTracer.Origin origin :
          key.nullSafe()
              ? List.<KeyTracer.Origin>of()
              : KeyTracer.findOrigins(join.left(), key.left())) {
        if (isComplete || !origin.crossesExchange()) {
          columnsByScan
              .computeIfAbsent(origin.scan(), _ -> new TreeMap<>())
              .put(index, origin.column());
        }
      }
    }
    columnsByScan.forEach(
        (scan, columns) -> {
          List<Integer> keyIndexes = List.copyOf(columns.keySet());
          if (estimateMatchFraction(step.task(), keyIndexes) <= MAX_MATCH_FRACTION) {
            addTarget(join, keyIndexes, step.globalFilter(), scan, List.copyOf(columns.values()));
          }
        });
  }

  private static double estimateMatchFraction(JoinTask task, List<Integer> keyIndexes) {
    return keyIndexes.size() == task.keys().size()
        ? task.matchFraction()
        : keyIndexes.stream()
            .mapToDouble(index -> task.keys().get(index).matchFraction())
            .reduce(1, (first, second) -> first * second);
  }

  private void addTarget(
      Join join, List<Integer> keyIndexes, boolean global, Scan scan, List<Column> columns) {
    List<RuntimeFilter> joinFilters = filters.computeIfAbsent(join.id(), _ -> new ArrayList<>());
    RuntimeFilter filter =
        joinFilters.stream()
            .filter(existing -> existing.keyIndexes().equals(keyIndexes))
            .findFirst()
            .orElse(null);
    if (filter == null) {
      if (joinFilters.size() == MAX_FILTERS_PER_JOIN) {
        return;
      }
      filter =
          new RuntimeFilter(
              join.id() * MAX_FILTERS_PER_JOIN + joinFilters.size(), keyIndexes, global);
      joinFilters.add(filter);
    }
    targets
        .computeIfAbsent(scan, _ -> new ArrayList<>())
        .add(new RuntimeFilter.Target(filter.id(), columns));
  }

  private PlanNode attachFilters(PlanNode node) {
    return switch (node) {
      case Scan scan ->
          new Scan(
              scan.tableId(),
              scan.tableName(),
              scan.columns(),
              scan.filter(),
              targets.getOrDefault(scan, List.of()),
              scan.outputs());
      case Join join ->
          new Join(
              join.id(),
              join.type(),
              join.left(),
              join.right(),
              join.keys(),
              join.residual(),
              join.outputs(),
              join.mark(),
              filters.getOrDefault(join.id(), List.of()));
      default -> node;
    };
  }
}
