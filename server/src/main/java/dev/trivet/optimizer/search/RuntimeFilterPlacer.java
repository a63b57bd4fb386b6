package dev.trivet.optimizer.search;

import static java.util.Objects.requireNonNull;

import dev.trivet.optimizer.rewrite.PlanNodes;
import dev.trivet.plan.Column;
import dev.trivet.plan.PlanNode;
import dev.trivet.plan.PlanNode.Join;
import dev.trivet.plan.PlanNode.JoinKey;
import dev.trivet.plan.PlanNode.Scan;
import dev.trivet.plan.Plans;
import dev.trivet.plan.Routing.Owners;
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
import java.util.function.IntFunction;

/**
 * Attaches the keys of selective build sides to scans of the same fragment: to those on the join's
 * probe side, and to the build sides of later joins on the same key. A scan waits for its filters,
 * so no filter may target a scan that its own build side waits for.
 */
final class RuntimeFilterPlacer {
  /** A filter that passes more rows does not repay its test. */
  static final double MAX_MATCH_FRACTION = 0.7;

  private static final double MIN_DROPPED_ROWS_PER_KEY = 2;

  /** Filter ids are unique in a query: the join's id times this, plus an index. */
  private static final int MAX_FILTERS_PER_JOIN = 8;

  private final SearchContext context;
  private final Map<Integer, Step.HashJoin> steps;
  private final Map<Integer, List<RuntimeFilter>> filters = new HashMap<>();
  private final Map<Integer, Join> sources = new HashMap<>();
  private final IdentityHashMap<Scan, List<RuntimeFilter.Target>> targets = new IdentityHashMap<>();
  private final IdentityHashMap<Scan, List<ScanReduction>> scanReductions = new IdentityHashMap<>();

  /** A filter on {@code columns} of a scan. */
  private record ScanReduction(List<Column> columns, double passFraction) {}

  RuntimeFilterPlacer(SearchContext context, Map<Integer, Step.HashJoin> steps) {
    this.context = context;
    this.steps = steps;
  }

  PlanNode placeFilters(PlanNode root) {
    for (Join join : Plans.findNodes(root, Join.class)) {
      if (!join.type().keepsUnmatchedLeft()) {
        placeJoinFilters(join);
      }
    }
    for (Join join : Plans.findNodes(root, Join.class)) {
      if (!join.type().keepsUnmatchedRight()) {
        join.keys().stream()
            .filter(key -> !key.nullSafe())
            .forEach(key -> filterBuildSide(join, key));
      }
      ProbeRangeFilter range =
          ProbeRangeFilter.chooseFilter(context, join, requireNonNull(steps.get(join.id())));
      if (range != null) {
        addTarget(
            join,
            id ->
                new RuntimeFilter(
                    id, List.of(range.key().left()), /* global= */ false, /* rangeOnly= */ true),
            range.buildScan(),
            List.of(range.key().right()));
      }
    }
    return PlanNodes.transformBottomUp(root, this::attachFilters);
  }

  private void placeJoinFilters(Join join) {
    Map<Scan, TreeMap<Integer, Column>> columnsByScan = new LinkedHashMap<>();
    Set<Scan> remoteScans = new HashSet<>();
    for (int index = 0; index < join.keys().size(); index++) {
      JoinKey key = join.keys().get(index);
      for (KeyTracer.Origin origin :
          key.nullSafe()
              ? List.<KeyTracer.Origin>of()
              : KeyTracer.findOrigins(join.left(), key.left())) {
        columnsByScan
            .computeIfAbsent(origin.scan(), _ -> new TreeMap<>())
            .put(index, origin.column());
        if (origin.changesTask()) {
          remoteScans.add(origin.scan());
        }
      }
    }
    columnsByScan.forEach(
        (scan, columns) ->
            offerTarget(
                join,
                List.copyOf(columns.keySet()),
                scan,
                List.copyOf(columns.values()),
                remoteScans.contains(scan)));
  }

  /** Adds a target if it pays. A scan {@code isRemote} if its rows meet other tasks' build rows. */
  private void offerTarget(
      Join join, List<Integer> keyIndexes, Scan scan, List<Column> columns, boolean isRemote) {
    Step.HashJoin step = requireNonNull(steps.get(join.id()));
    double matchFraction =
        step.problem().estimateMatchFraction(keyIndexes) * estimateBuildFraction(join, keyIndexes);
    boolean global =
        isRemote && !join.isReplicated() && !isColocated(step, keyIndexes, scan, columns);
    List<Column> keys = keyIndexes.stream().map(index -> join.keys().get(index).right()).toList();
    if (matchFraction <= MAX_MATCH_FRACTION
        && (!global || step.globalFilter() || repaysBroadcast(step, scan, matchFraction))) {
      addTarget(
          join, id -> new RuntimeFilter(id, keys, global, /* rangeOnly= */ false), scan, columns);
      scanReductions
          .computeIfAbsent(scan, _ -> new ArrayList<>())
          .add(new ScanReduction(columns, matchFraction));
    } else if (global && !step.perBucket()) {
      RangeFilter range =
          RangeFilter.chooseFilter(
              context, step.problem(), keyIndexes, context.estimator().estimate(scan).rowCount());
      if (range != null) {
        int index = keyIndexes.indexOf(range.keyIndex());
        addTarget(
            join,
            id -> new RuntimeFilter(id, List.of(keys.get(index)), global, /* rangeOnly= */ true),
            scan,
            List.of(columns.get(index)));
      }
    }
  }

  /**
   * Returns the part of a replicated table that the filters of later joins leave, as a category's
   * filter does of the products. A filter on the join's own keys reaches the probe side directly.
   */
  private double estimateBuildFraction(Join join, List<Integer> keyIndexes) {
    if (!join.isReplicated()
        || keyIndexes.size() < join.keys().size()
        || !(Plans.listProbePath(join.right()).getLast() instanceof Scan scan)) {
      return 1;
    }
    List<Column> keys = join.keys().stream().map(JoinKey::right).toList();
    return scanReductions.getOrDefault(scan, List.of()).stream()
        .filter(reduction -> !keys.containsAll(reduction.columns()))
        .mapToDouble(ScanReduction::passFraction)
        .min()
        .orElse(1);
  }

  /**
   * Returns whether each row of {@code scan} is read on the task that has the build rows of its
   * key.
   */
  private boolean isColocated(
      Step.HashJoin step, List<Integer> keyIndexes, Scan scan, List<Column> columns) {
    Distribution build = step.build().distribution();
    List<Integer> positions =
        step.problem().findPartitioningKeys(build, JoinProblem.Side.BUILD).stream()
            .map(key -> keyIndexes.indexOf(step.problem().keys().indexOf(key)))
            .toList();
    return !step.perBucket()
        && build.tasks().owners() == Owners.SCAN_TASKS
        && !positions.isEmpty()
        && !positions.contains(-1)
        && positions.stream()
            .map(columns::get)
            .toList()
            .equals(new ScanPlanner(context).findDistributionKeys(scan));
  }

  /** Every worker receives all keys of a global filter, and must drop several rows for each. */
  private boolean repaysBroadcast(Step.HashJoin step, Scan scan, double matchFraction) {
    double keyCount = step.build().size().rowCount();
    double droppedRowCount = context.estimator().estimate(scan).rowCount() * (1 - matchFraction);
    return !step.perBucket()
        && keyCount <= context.model().getMaxFilterKeyCount()
        && keyCount * context.model().getEveryWorker().taskCount() * MIN_DROPPED_ROWS_PER_KEY
            <= droppedRowCount;
  }

  /**
   * Drops the build rows of {@code join} whose key an earlier join has removed from the probe side.
   */
  private void filterBuildSide(Join join, JoinKey key) {
    for (KeyTracer.Restriction restriction : KeyTracer.findRestrictions(join.left(), key.left())) {
      for (KeyTracer.Origin origin : KeyTracer.findOrigins(join.right(), key.right())) {
        if (!waitsFor(restriction.join(), origin.scan(), new HashSet<>())) {
          offerRestriction(restriction, origin);
        }
      }
    }
  }

  private void offerRestriction(KeyTracer.Restriction restriction, KeyTracer.Origin origin) {
    Join source = restriction.join();
    Column column = restriction.buildColumn();
    int keyIndex = source.keys().stream().map(JoinKey::right).toList().indexOf(column);
    if (keyIndex >= 0) {
      offerTarget(source, List.of(keyIndex), origin.scan(), List.of(origin.column()), true);
      return;
    }
    Step.HashJoin step = requireNonNull(steps.get(source.id()));
    double matchFraction =
        step.problem().estimator().describe(column).distinctCount()
            / context
                .estimator()
                .estimate(origin.scan())
                .getColumn(origin.column())
                .distinctCount();
    if (matchFraction <= MAX_MATCH_FRACTION
        && repaysBroadcast(step, origin.scan(), matchFraction)) {
      addTarget(
          source,
          id -> new RuntimeFilter(id, List.of(column), /* global= */ false, /* rangeOnly= */ false),
          origin.scan(),
          List.of(origin.column()));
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

  /** {@code factory} creates the filter with a given id. Targets share an equal filter. */
  private void addTarget(
      Join join, IntFunction<RuntimeFilter> factory, Scan scan, List<Column> columns) {
    List<RuntimeFilter> joinFilters = filters.computeIfAbsent(join.id(), _ -> new ArrayList<>());
    RuntimeFilter filter =
        joinFilters.stream()
            .filter(existing -> existing.equals(factory.apply(existing.id())))
            .findFirst()
            .orElse(null);
    if (filter == null) {
      if (joinFilters.size() == MAX_FILTERS_PER_JOIN) {
        return;
      }
      filter = factory.apply(join.id() * MAX_FILTERS_PER_JOIN + joinFilters.size());
      joinFilters.add(filter);
      sources.put(filter.id(), join);
    }
    List<RuntimeFilter.Target> scanTargets = targets.computeIfAbsent(scan, _ -> new ArrayList<>());
    RuntimeFilter.Target target =
        new RuntimeFilter.Target(
            filter.id(),
            columns,
            columns.equals(new ScanPlanner(context).findDistributionKeys(scan)));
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
              filters.getOrDefault(join.id(), List.of()),
              join.maxResidentBytes(),
              join.indexes());
      default -> node;
    };
  }
}
