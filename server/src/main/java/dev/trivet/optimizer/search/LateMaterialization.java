package dev.trivet.optimizer.search;

import static java.util.Objects.requireNonNull;

import dev.trivet.optimizer.estimate.Estimate;
import dev.trivet.optimizer.estimate.Estimator;
import dev.trivet.optimizer.estimate.JoinEstimator;
import dev.trivet.optimizer.estimate.JoinGraph;
import dev.trivet.optimizer.estimate.JoinTrees;
import dev.trivet.optimizer.estimate.RowSize;
import dev.trivet.optimizer.estimate.ScanEstimator;
import dev.trivet.optimizer.rewrite.PlanNodes;
import dev.trivet.optimizer.rewrite.Predicates;
import dev.trivet.optimizer.rewrite.RuleContext;
import dev.trivet.plan.Column;
import dev.trivet.plan.ColumnAllocator;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expressions;
import dev.trivet.plan.JoinType;
import dev.trivet.plan.PlanNode;
import dev.trivet.plan.PlanNode.Project;
import dev.trivet.plan.PlanNode.Scan;
import dev.trivet.plan.PlanNode.ScanColumn;
import dev.trivet.plan.PlanNode.Shared;
import dev.trivet.plan.PlanNode.Sort;
import dev.trivet.plan.PlanNode.TopFilter;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Proposes a top-N join in two steps. The first joins without the wide columns that only the result
 * needs, and keeps the rows that can be among the first N. The second looks those columns up by
 * key.
 *
 * <p>A lookup is right only if its key has one row. Statistics merely suggest that, so the lookup
 * is a SINGLE join: a duplicate raises a cardinality violation, and the query must then run as
 * written.
 */
public final class LateMaterialization {
  private static final long MAX_LIMIT = 20_000;

  /** A packed code is little wider than its key, but a lookup's reply never has the key. */
  private static final double MIN_SAVED_BITS = 8;

  private static final double MIN_ROWS_PER_CANDIDATE = 10;

  private final Estimator estimator;
  private final ColumnAllocator allocator;
  private final Sort sort;
  private final Column firstKey;
  private final JoinEstimator joins;
  private final JoinGraph graph;
  private final Map<Column, Expression> definitions;

  /** The columns of {@code scan} that are fetched by {@code key} after the top-N filter. */
  private record Lookup(Scan scan, Column key, List<Column> columns) {}

  LateMaterialization(Estimator estimator, ColumnAllocator allocator, Sort sort) {
    this.estimator = estimator;
    this.allocator = allocator;
    this.sort = sort;
    firstKey = sort.keys().getFirst().column();
    joins = estimator.getJoinEstimator(sort.input());
    graph = joins.getGraph();
    definitions = PlanNodes.mapByIndex(sort.input().outputs(), graph.outputExpressions());
  }

  /**
   * Returns a plan with the outputs of {@code root}, or null if {@code root} is no wide top-N join.
   */
  public static @Nullable PlanNode propose(PlanNode root, RuleContext context) {
    return replaceTopJoin(
        root,
        sort ->
            sort.keys().getFirst().column().type().isOrderedLong()
                ? new LateMaterialization(context.getEstimator(), context.getAllocator(), sort)
                    .propose()
                : null);
  }

  /** Replaces the limited sort of a join below the projections at {@code root}, or returns null. */
  static @Nullable PlanNode replaceTopJoin(
      PlanNode root, Function<Sort, @Nullable PlanNode> replacer) {
    if (root instanceof Project project) {
      PlanNode input = replaceTopJoin(project.input(), replacer);
      return input == null ? null : PlanNodes.replaceInput(project, input);
    }
    if (root instanceof Sort sort
        && sort.limit() <= MAX_LIMIT - sort.offset()
        && !sort.keys().isEmpty()
        && JoinGraph.isRoot(sort.input())) {
      return replacer.apply(sort);
    }
    return null;
  }

  private @Nullable PlanNode propose() {
    int limit = (int) (sort.offset() + sort.limit());
    long early = findEarlyInputs();
    if ((findLookups(early).isEmpty() && early == graph.getFullMask())
        || !hasEnoughRows(early, limit)) {
      return null;
    }
    return PlanNodes.replaceInput(
        sort, joinCandidates(early, rows -> new TopFilter(rows, sort.keys().getFirst(), limit)));
  }

  boolean hasEnoughRows(long early, int candidateCount) {
    return joins.estimateRowCount(early) >= MIN_ROWS_PER_CANDIDATE * candidateCount;
  }

  private List<Lookup> findLookups(long early) {
    Set<Column> lateColumns =
        PlanNodes.findColumns(
            PlanNodes.concat(graph.outputExpressions(), graph.findSharedColumns(early)));
    lateColumns.removeAll(
        PlanNodes.findColumns(List.of(Expressions.substitute(firstKey, definitions))));
    return graph.getNodes(early).stream()
        .map(node -> findLookup(node, lateColumns))
        .filter(Objects::nonNull)
        .toList();
  }

  /**
   * Joins the {@code early} inputs, and the others to the rows that {@code selector} keeps. The
   * result has the sort's outputs.
   */
  PlanNode joinCandidates(long early, UnaryOperator<PlanNode> selector) {
    Map<Column, Expression> lateDefinitions = new HashMap<>(definitions);
    lateDefinitions.remove(firstKey);
    Set<Column> needed =
        PlanNodes.findColumns(
            sort.input().outputs().stream()
                .map(column -> Expressions.substitute(column, lateDefinitions))
                .toList());
    needed.removeIf(
        column -> !column.equals(firstKey) && !JoinGraph.contains(early, graph.getMask(column)));
    needed.addAll(graph.findSharedColumns(early));
    PlanNode rows = fetchColumns(early, List.copyOf(needed), selector);
    PlanNode joined = JoinTrees.joinInputs(graph, rows, early, graph.getFullMask() & ~early);
    return PlanNodes.defineColumns(joined, sort.outputs(), lateDefinitions);
  }

  /**
   * Leaves out the LEFT joins that nothing but the result reads: they drop no row, so they can come
   * last.
   */
  long findEarlyInputs() {
    long early = graph.getFullMask();
    long firstKeyMask =
        graph.getMask(Expressions.findColumns(Expressions.substitute(firstKey, definitions)));
    long readMask =
        graph.conditions().stream()
            .mapToLong(JoinGraph.Condition::mask)
            .reduce(firstKeyMask, (first, second) -> first | second);
    for (int index = graph.inputs().size() - 1; index >= 0; index--) {
      JoinGraph.DependentJoin join = graph.findDependentJoin(1L << index);
      if (join != null
          && join.type() == JoinType.LEFT
          && !JoinGraph.contains(readMask, 1L << index)) {
        early &= ~(1L << index);
      } else if (join != null) {
        readMask |= join.requiredMask();
      }
    }
    return early;
  }

  /**
   * Returns {@code columns} of those rows of the {@code early} inputs' join that can be among the
   * first.
   */
  private PlanNode fetchColumns(
      long early, List<Column> columns, UnaryOperator<PlanNode> selector) {
    List<Lookup> lookups = findLookups(early);
    Set<Column> carried = new LinkedHashSet<>(columns);
    for (Lookup lookup : lookups) {
      lookup.columns().forEach(carried::remove);
      carried.add(lookup.key());
    }
    PlanNode joined =
        PlanNodes.defineColumns(
            JoinTrees.joinInputs(graph, null, 0, early), List.copyOf(carried), definitions);
    Shared candidates = PlanNodes.createShared(selector.apply(joined), allocator);
    // As a build side of the later joins, the candidates would get no top threshold.
    PlanNode plan = candidates;
    Map<Column, Column> fetched = new HashMap<>();
    for (Lookup lookup : lookups) {
      plan = addLookup(plan, candidates, lookup, fetched);
    }
    return PlanNodes.defineColumns(plan, columns, fetched);
  }

  /**
   * Returns the lookup of an input that has a unique key and wider result columns, or else null.
   */
  private @Nullable Lookup findLookup(PlanNode input, Set<Column> lateColumns) {
    if (!(input instanceof Scan scan)) {
      return null;
    }
    Estimate estimate = estimator.estimate(scan);
    for (ScanColumn candidate : scan.columns()) {
      Column key = candidate.column();
      if (scan.outputs().contains(key)
          && !candidate.domain().nullable()
          && estimate.getColumn(key).keySpaceSize()
              >= ScanEstimator.MIN_UNIQUE_FRACTION * estimate.unfilteredRowCount()
          && key.type().isOrderedLong()) {
        List<Column> columns =
            scan.outputs().stream()
                .filter(column -> lateColumns.contains(column) && !column.equals(key))
                .toList();
        RowSize size = estimate.getSize(columns);
        double savedBits =
            size.packedBits()
                + Byte.SIZE * size.stringBytes()
                - estimate.getSize(List.of(key)).packedBits();
        return savedBits >= MIN_SAVED_BITS ? new Lookup(scan, key, columns) : null;
      }
    }
    return null;
  }

  /**
   * Scans the table again for the candidates' keys, and adds the new columns to {@code fetched}.
   */
  private PlanNode addLookup(
      PlanNode plan, Shared candidates, Lookup lookup, Map<Column, Column> fetched) {
    Scan scan = lookup.scan();
    Map<Column, Column> copies =
        copyColumns(scan.columns().stream().map(ScanColumn::column).toList());
    Column tableKey = requireNonNull(copies.get(lookup.key()));
    List<ScanColumn> scanColumns =
        scan.columns().stream()
            .map(
                column ->
                    new ScanColumn(
                        requireNonNull(copies.get(column.column())),
                        column.storageIndex(),
                        column.domain()))
            .toList();
    List<Column> outputs = scanColumns.stream().map(ScanColumn::column).toList();
    Scan table =
        new Scan(
            scan.tableId(),
            scan.tableName(),
            scanColumns,
            Expressions.substitute(scan.filter(), copies),
            List.of(),
            outputs);
    lookup.columns().forEach(column -> fetched.put(column, requireNonNull(copies.get(column))));

    PlanNode keys = PlanNodes.copyReference(candidates, allocator);
    Expression isCandidate =
        Predicates.createEquality(
            tableKey, keys.outputs().get(lookup.key().findIndex(candidates.outputs())));
    PlanNode rows = PlanNodes.createJoin(JoinType.SEMI, table, keys, isCandidate, outputs, null);
    return PlanNodes.createJoin(
        JoinType.SINGLE,
        plan,
        rows,
        Predicates.createEquality(lookup.key(), tableKey),
        PlanNodes.concat(plan.outputs(), outputs),
        null);
  }

  private Map<Column, Column> copyColumns(List<Column> columns) {
    Map<Column, Column> copies = new LinkedHashMap<>();
    columns.forEach(column -> copies.put(column, allocator.allocate(column.name(), column.type())));
    return copies;
  }
}
