package dev.trivet.optimizer.rewrite;

import dev.trivet.io.cpu.TimeSlice;
import dev.trivet.plan.AggregateCall;
import dev.trivet.plan.Column;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expressions;
import dev.trivet.plan.JoinType;
import dev.trivet.plan.PlanNode;
import dev.trivet.plan.PlanNode.Aggregate;
import dev.trivet.plan.PlanNode.Exchange;
import dev.trivet.plan.PlanNode.Expand;
import dev.trivet.plan.PlanNode.Filter;
import dev.trivet.plan.PlanNode.Join;
import dev.trivet.plan.PlanNode.PerBucket;
import dev.trivet.plan.PlanNode.Project;
import dev.trivet.plan.PlanNode.RankFilter;
import dev.trivet.plan.PlanNode.ReadOutput;
import dev.trivet.plan.PlanNode.Scan;
import dev.trivet.plan.PlanNode.ScanColumn;
import dev.trivet.plan.PlanNode.Shared;
import dev.trivet.plan.PlanNode.Sort;
import dev.trivet.plan.PlanNode.TopFilter;
import dev.trivet.plan.PlanNode.Union;
import dev.trivet.plan.PlanNode.Values;
import dev.trivet.plan.PlanNode.Window;
import dev.trivet.plan.WindowCall;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Removes the columns, expressions and calls that no result column depends on. */
public final class ColumnPruner {
  /** For each shared input, the indexes of the outputs that any of its uses reads. */
  private final Map<Integer, BitSet> sharedIndexes = new HashMap<>();

  /** The shared inputs that this pass has pruned to their current indexes. */
  private final Map<Integer, PlanNode> sharedInputs = new HashMap<>();

  private boolean sharedIndexesChanged;

  private ColumnPruner() {}

  public static PlanNode prune(PlanNode root, List<Column> resultColumns) {
    ColumnPruner pruner = new ColumnPruner();
    PlanNode pruned;
    do {
      pruner.sharedIndexesChanged = false;
      pruner.sharedInputs.clear();
      pruned = pruner.pruneNode(root, Set.copyOf(resultColumns));
    } while (pruner.sharedIndexesChanged);
    return pruned;
  }

  /** Returns a plan that emits at least those of the node's outputs that are {@code required}. */
  private PlanNode pruneNode(PlanNode node, Set<Column> required) {
    TimeSlice.checkpoint();
    List<Column> outputs = node.outputs().stream().filter(required::contains).toList();
    return switch (node) {
      case Scan scan -> pruneScan(scan, outputs);
      case Values values -> new Values(outputs, selectFromRows(values.rows(), values, outputs));
      case Filter filter ->
          PlanNodes.replaceInput(
              filter, pruneNode(filter.input(), addColumns(outputs, filter.predicate())));
      case Project project -> pruneProject(project, outputs);
      case Expand expand -> pruneExpand(expand, outputs);
      case Join join -> pruneJoin(join, outputs);
      case Aggregate aggregate -> pruneAggregate(aggregate, required);
      case Window window -> pruneWindow(window, required);
      case Sort sort ->
          PlanNodes.replaceInput(
              sort,
              pruneExactly(
                  sort.input(), PlanNodes.concat(outputs, PlanNodes.getSortColumns(sort.keys()))));
      case TopFilter top ->
          PlanNodes.replaceInput(
              top,
              pruneExactly(top.input(), PlanNodes.concat(outputs, List.of(top.key().column()))));
      case Union union -> pruneUnion(union, outputs);
      case Shared shared -> pruneShared(shared, outputs);
      case ReadOutput _, PerBucket _, RankFilter _, Exchange _ ->
          throw new IllegalArgumentException(
              "not a logical node: " + node.getClass().getSimpleName());
    };
  }

  /** For operators that store their input rows: returns a plan that emits only {@code columns}. */
  private PlanNode pruneExactly(PlanNode node, List<Column> columns) {
    Set<Column> required = Set.copyOf(columns);
    PlanNode pruned = pruneNode(node, required);
    return PlanNodes.selectColumns(
        pruned, pruned.outputs().stream().filter(required::contains).toList());
  }

  private static PlanNode pruneScan(Scan scan, List<Column> outputs) {
    Set<Column> read = addColumns(outputs, scan.filter());
    List<ScanColumn> columns =
        scan.columns().stream().filter(column -> read.contains(column.column())).toList();
    return new Scan(scan.tableId(), scan.tableName(), columns, scan.filter(), List.of(), outputs);
  }

  private PlanNode pruneProject(Project project, List<Column> outputs) {
    List<Expression> expressions = select(project.expressions(), project, outputs);
    PlanNode input = pruneNode(project.input(), PlanNodes.findColumns(expressions));
    if (input instanceof Project inner && canMerge(expressions, inner)) {
      Map<Column, Expression> definitions =
          PlanNodes.mapByIndex(inner.outputs(), inner.expressions());
      expressions =
          expressions.stream()
              .map(expression -> Expressions.substitute(expression, definitions))
              .toList();
      input = inner.input();
    }
    return PlanNodes.createProject(input, outputs, expressions);
  }

  /** Two projections merge if one only renames, so that no expression is evaluated twice. */
  private static boolean canMerge(List<Expression> outer, Project inner) {
    return inner.expressions().stream().allMatch(Column.class::isInstance)
        || (outer.stream().allMatch(Column.class::isInstance)
            && Set.copyOf(outer).size() == outer.size());
  }

  private PlanNode pruneExpand(Expand expand, List<Column> outputs) {
    List<List<Expression>> projections = selectFromRows(expand.projections(), expand, outputs);
    Set<Column> read = PlanNodes.findColumns(projections.stream().flatMap(List::stream).toList());
    return new Expand(pruneNode(expand.input(), read), outputs, projections);
  }

  private PlanNode pruneJoin(Join join, List<Column> outputs) {
    Set<Column> read = addColumns(outputs, join.residual());
    // Both types emit each left row once. An unread scalar subquery must not raise 21000.
    if ((join.mark() != null && !outputs.contains(join.mark()))
        || (join.type() == JoinType.SINGLE
            && Collections.disjoint(Set.copyOf(outputs), join.right().outputs()))) {
      return pruneNode(join.left(), Set.copyOf(outputs));
    }
    return PlanNodes.createJoin(
        join.type(),
        pruneNode(join.left(), read),
        pruneNode(join.right(), read),
        join.residual(),
        outputs,
        join.mark());
  }

  private PlanNode pruneAggregate(Aggregate aggregate, Set<Column> required) {
    List<AggregateCall> calls =
        aggregate.calls().stream().filter(call -> required.contains(call.output())).toList();
    if (calls.isEmpty() && aggregate.keys().isEmpty()) {
      return new Values(List.of(), List.of(List.of()));
    }
    Set<Column> read = Set.copyOf(PlanNodes.findInputColumns(aggregate.keys(), calls));
    return new Aggregate(pruneNode(aggregate.input(), read), aggregate.keys(), calls, false);
  }

  private PlanNode pruneWindow(Window window, Set<Column> required) {
    List<WindowCall> calls =
        window.calls().stream().filter(call -> required.contains(call.output())).toList();
    if (calls.isEmpty()) {
      return pruneNode(window.input(), required);
    }
    List<Column> read = PlanNodes.concat(required, window.partitionKeys());
    read.addAll(PlanNodes.getSortColumns(window.order()));
    for (WindowCall call : calls) {
      read.addAll(call.arguments());
      if (call.filter() != null) {
        read.add(call.filter());
      }
    }
    return new Window(
        pruneExactly(window.input(), read),
        window.partitionKeys(),
        window.order(),
        calls,
        window.rankLimit());
  }

  private PlanNode pruneUnion(Union union, List<Column> outputs) {
    List<PlanNode> children =
        union.children().stream()
            .map(child -> pruneInOrder(child, select(child.outputs(), union, outputs)))
            .toList();
    return new Union(children, outputs);
  }

  private PlanNode pruneShared(Shared shared, List<Column> outputs) {
    BitSet indexes = sharedIndexes.computeIfAbsent(shared.id(), _ -> new BitSet());
    int previousCount = indexes.cardinality();
    Arrays.stream(Column.findIndexes(outputs, shared.outputs())).forEach(indexes::set);
    boolean hasNewIndex = indexes.cardinality() > previousCount;
    sharedIndexesChanged |= hasNewIndex;
    PlanNode input = sharedInputs.get(shared.id());
    if (input == null || hasNewIndex) {
      input =
          pruneInOrder(
              shared.input(), indexes.stream().mapToObj(shared.input().outputs()::get).toList());
      sharedInputs.put(shared.id(), input);
    }
    return new Shared(
        shared.id(), input, indexes.stream().mapToObj(shared.outputs()::get).toList());
  }

  private PlanNode pruneInOrder(PlanNode node, List<Column> columns) {
    return PlanNodes.selectColumns(pruneNode(node, Set.copyOf(columns)), columns);
  }

  private static List<List<Expression>> selectFromRows(
      List<List<Expression>> rows, PlanNode node, List<Column> outputs) {
    return rows.stream().map(row -> select(row, node, outputs)).toList();
  }

  /**
   * Returns the {@code values} at the indexes that {@code outputs} have among the node's outputs.
   */
  private static <T> List<T> select(List<T> values, PlanNode node, List<Column> outputs) {
    return Arrays.stream(Column.findIndexes(outputs, node.outputs()))
        .mapToObj(values::get)
        .toList();
  }

  private static Set<Column> addColumns(List<Column> columns, Expression expression) {
    Set<Column> all = new HashSet<>(columns);
    all.addAll(Expressions.findColumns(expression));
    return all;
  }
}
