package dev.trivet.optimizer.search;

import static java.util.Objects.requireNonNull;

import dev.trivet.optimizer.rewrite.PlanNodes;
import dev.trivet.plan.Column;
import dev.trivet.plan.PlanNode;
import dev.trivet.plan.PlanNode.Join;
import dev.trivet.plan.PlanNode.JoinKey;
import dev.trivet.plan.PlanNode.Scan;
import dev.trivet.plan.Plans;
import dev.trivet.plan.RuntimeFilter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Attaches the keys of selective build sides to scans of the same fragment: to those on the join's
 * probe side, and to the build sides of later joins on the same key. A scan waits for its filters,
 * so no filter may target a scan that its own build side waits for.
 */
final class RuntimeFilterPlacer {
  /** A filter that passes more rows does not repay its test. */
  private static final double MAX_MATCH_FRACTION = 0.7;

  /** Filter ids are unique in a query: the join's id times this, plus an index. */
  private static final int MAX_FILTERS_PER_JOIN = 8;

  private final Map<Integer, Step.HashJoin> steps;
  private final Map<Integer, List<RuntimeFilter>> filters = new HashMap<>();
  private final Map<Integer, Join> sources = new HashMap<>();
  private final IdentityHashMap<Scan, List<RuntimeFilter.Target>> targets = new IdentityHashMap<>();

  RuntimeFilterPlacer(Map<Integer, Step.HashJoin> steps) {
    this.steps = steps;
  }

  PlanNode placeFilters(PlanNode root) {
    for (Join join : Plans.findNodes(root, Join.class)) {
      if (!join.type().keepsUnmatchedLeft()) {
        placeJoinFilters(join, requireNonNull(steps.get(join.id())));
      }
    }
    for (Join join : Plans.findNodes(root, Join.class)) {
      if (!join.type().keepsUnmatchedRight()) {
        join.keys().stream()
            .filter(key -> !key.nullSafe())
            .forEach(key -> filterBuildSide(join, key));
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

  /**
   * Drops the build rows of {@code join} whose key an earlier join has removed from the probe side.
   */
  private void filterBuildSide(Join join, JoinKey key) {
    for (KeyTracer.Restriction restriction : KeyTracer.findRestrictions(join.left(), key.left())) {
      Join source = restriction.join();
      Step.HashJoin step = requireNonNull(steps.get(source.id()));
      List<Integer> keyIndexes = List.of(restriction.keyIndex());
      boolean isComplete =
          source.isReplicated() || (step.globalFilter() && source.keys().size() == 1);
      if (isComplete
          && step.task().keys().get(restriction.keyIndex()).matchFraction() <= MAX_MATCH_FRACTION) {
        for (KeyTracer.Origin origin : KeyTracer.findOrigins(join.right(), key.right())) {
          if (!waitsFor(source, origin.scan(), new HashSet<>())) {
            addTarget(
                source, keyIndexes, step.globalFilter(), origin.scan(), List.of(origin.column()));
          }
        }
      }
    }
  }

  /**
   * Returns whether the build side of {@code join} needs {@code scan}, directly or through filters.
   */
  private boolean waitsFor(Join join, Scan scan, Set<Integer> visitedJoinIds) {
    if (!visitedJoinIds.add(join.id())) {
      return false;
    }
    for (Scan input : Plans.findNodes(join.right(), Scan.class)) {
      if (input.equals(scan)
          || targets.getOrDefault(input, List.of()).stream()
              .anyMatch(
                  target ->
                      waitsFor(requireNonNull(sources.get(target.id())), scan, visitedJoinIds))) {
        return true;
      }
    }
    return false;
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
      sources.put(filter.id(), join);
    }
    List<RuntimeFilter.Target> scanTargets = targets.computeIfAbsent(scan, _ -> new ArrayList<>());
    RuntimeFilter.Target target = new RuntimeFilter.Target(filter.id(), columns);
    if (!scanTargets.contains(target)) {
      scanTargets.add(target);
    }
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
