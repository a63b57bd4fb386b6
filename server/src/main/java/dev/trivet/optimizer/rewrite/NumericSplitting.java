package dev.trivet.optimizer.rewrite;

import static dev.trivet.optimizer.rewrite.ExpressionSplitting.isNumeric;

import dev.trivet.columnar.DataType;
import dev.trivet.optimizer.rewrite.SplitNumeric.Alternatives;
import dev.trivet.plan.AggregateCall;
import dev.trivet.plan.Column;
import dev.trivet.plan.ColumnAllocator;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expressions;
import dev.trivet.plan.PlanNode;
import dev.trivet.plan.PlanNode.Aggregate;
import dev.trivet.plan.PlanNode.Expand;
import dev.trivet.plan.PlanNode.Filter;
import dev.trivet.plan.PlanNode.Join;
import dev.trivet.plan.PlanNode.Project;
import dev.trivet.plan.PlanNode.Scan;
import dev.trivet.plan.PlanNode.Shared;
import dev.trivet.plan.PlanNode.Sort;
import dev.trivet.plan.PlanNode.Union;
import dev.trivet.plan.PlanNode.Values;
import dev.trivet.plan.PlanNode.Window;
import dev.trivet.plan.Plans;
import dev.trivet.plan.SortKey;
import dev.trivet.plan.WindowCall;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Carries each NUMERIC column that is computed from fixed-point values, such as {@code
 * coalesce(price, 0)}, as a DECIMAL column and a column of display scales. Comparisons, keys and
 * sums then use fixed-point kernels, and {@link ColumnPruner} drops the scales that no result
 * shows.
 */
public final class NumericSplitting {
  private final ColumnAllocator allocator;

  /** The parts of each split column, over the columns that the plan now emits instead. */
  private final Map<Column, SplitNumeric> splitColumns = new HashMap<>();

  /** A stored join key stays NUMERIC, since the placement of its rows is by that form's hash. */
  private final Set<Expression> joinKeys = new HashSet<>();

  private final Map<Integer, SplitInput> sharedInputs = new HashMap<>();

  private record SplitInput(PlanNode plan, Map<Column, SplitNumeric> splitColumns) {}

  private record Projections(List<Column> outputs, List<List<Expression>> rows) {
    void addColumn(Column output, List<Expression> values) {
      outputs.add(output);
      for (int row = 0; row < rows.size(); row++) {
        rows.get(row).add(values.get(row));
      }
    }
  }

  private NumericSplitting(ColumnAllocator allocator) {
    this.allocator = allocator;
  }

  /** Returns an equivalent plan with the same outputs. It must have no DISTINCT call. */
  public static PlanNode splitNumerics(PlanNode root, RuleContext context) {
    return new NumericSplitting(context.getAllocator()).splitPlan(root);
  }

  private PlanNode splitPlan(PlanNode root) {
    for (Join join : Plans.findNodes(root, Join.class)) {
      for (Expression conjunct : Expressions.splitConjuncts(join.residual())) {
        if (conjunct instanceof Expression.Call call
            && call.function().equals("=")
            && call.arguments().stream().allMatch(Column.class::isInstance)) {
          joinKeys.addAll(call.arguments());
        }
      }
    }
    // The columns of a shared input serve all its references.
    for (Shared shared : Plans.findNodes(root, Shared.class)) {
      shared.input().outputs().forEach(joinKeys::remove);
    }
    PlanNode plan = splitNode(root);
    return PlanNodes.createProject(
        plan, root.outputs(), root.outputs().stream().map(this::rewriteExpression).toList());
  }

  private PlanNode splitNode(PlanNode original) {
    if (original instanceof Union union) {
      return splitUnion(union);
    }
    if (original instanceof Shared shared) {
      return splitReference(shared);
    }
    PlanNode node = PlanNodes.mapChildren(original, this::splitNode);
    return switch (node) {
      case Scan scan -> splitScan(scan);
      case Filter filter -> new Filter(filter.input(), rewriteExpression(filter.predicate()));
      case Sort sort ->
          new Sort(sort.input(), getValueKeys(sort.keys()), sort.offset(), sort.limit());
      case Join join ->
          PlanNodes.createJoin(
              join.type(),
              join.left(),
              join.right(),
              rewriteExpression(join.residual()),
              List.copyOf(
                  PlanNodes.findColumns(
                      join.outputs().stream().map(this::rewriteExpression).toList())),
              join.mark());
      case Project project -> {
        Projections split = splitProjections(project.outputs(), List.of(project.expressions()));
        yield new Project(project.input(), split.outputs(), split.rows().getFirst());
      }
      case Expand expand -> {
        Projections split = splitProjections(expand.outputs(), expand.projections());
        yield new Expand(expand.input(), split.outputs(), split.rows());
      }
      case Values values -> {
        Projections split = splitProjections(values.outputs(), values.rows());
        yield new Values(split.outputs(), split.rows());
      }
      case Aggregate aggregate -> splitAggregate(aggregate);
      case Window window -> splitWindow(window);
      default -> node;
    };
  }

  private PlanNode splitReference(Shared shared) {
    SplitInput input = sharedInputs.get(shared.id());
    if (input == null) {
      input = new SplitInput(splitNode(shared.input()), Map.copyOf(splitColumns));
      sharedInputs.put(shared.id(), input);
    }
    Map<Column, Column> renames = SharedInputs.mapToOutputs(shared);
    List<Column> outputs =
        input.plan().outputs().stream()
            .map(PlanNodes.createCopyMapping(renames, allocator))
            .toList();
    for (Column column : shared.input().outputs()) {
      SplitNumeric split = input.splitColumns().get(column);
      splitColumns.compute(
          renames.get(column),
          (_, _) ->
              split == null
                  ? null
                  : split.withParts(
                      Expressions.substitute(split.value(), renames),
                      Expressions.substitute(split.scale(), renames)));
    }
    return new Shared(shared.id(), input.plan(), outputs);
  }

  /** Splits the stored NUMERIC columns whose domains prove that a long DECIMAL holds them. */
  private PlanNode splitScan(Scan scan) {
    Map<Column, SplitNumeric> stored = new HashMap<>();
    for (PlanNode.ScanColumn column : scan.columns()) {
      SplitNumeric.ofStored(column).ifPresent(split -> stored.put(column.column(), split));
    }
    Scan filtered =
        PlanNodes.replaceFilter(
            scan, new ExpressionSplitting(stored).rewriteExpression(scan.filter()));
    stored.keySet().removeAll(joinKeys);
    Projections split =
        splitProjections(scan.outputs(), List.of(List.copyOf(scan.outputs())), stored);
    return PlanNodes.createProject(filtered, split.outputs(), split.rows().getFirst());
  }

  private PlanNode splitUnion(Union union) {
    List<PlanNode> inputs = union.children().stream().map(this::splitNode).toList();
    Projections split =
        splitProjections(
            union.outputs(),
            union.children().stream()
                .map(child -> List.<Expression>copyOf(child.outputs()))
                .toList());
    return new Union(
        IntStream.range(0, inputs.size())
            .mapToObj(index -> projectValues(inputs.get(index), split.rows().get(index), allocator))
            .toList(),
        split.outputs());
  }

  static PlanNode projectValues(
      PlanNode input, List<Expression> values, ColumnAllocator allocator) {
    List<Column> outputs =
        values.stream()
            .map(
                value ->
                    value instanceof Column column
                        ? column
                        : allocator.allocate("expression", value.type()))
            .toList();
    return PlanNodes.createProject(input, outputs, values);
  }

  private Projections splitProjections(List<Column> outputs, List<List<Expression>> rows) {
    return splitProjections(outputs, rows, splitColumns);
  }

  private Projections splitProjections(
      List<Column> outputs, List<List<Expression>> rows, Map<Column, SplitNumeric> inputs) {
    ExpressionSplitting splitting = new ExpressionSplitting(inputs);
    Projections result =
        new Projections(
            new ArrayList<>(),
            rows.stream().<List<Expression>>map(_ -> new ArrayList<>()).toList());
    Map<Column, SplitNumeric> defined = new HashMap<>();
    for (int index = 0; index < outputs.size(); index++) {
      Column output = outputs.get(index);
      int columnIndex = index;
      List<Expression> values = rows.stream().map(row -> row.get(columnIndex)).toList();
      Alternatives alternatives = isNumeric(output) ? splitting.findAlternatives(values) : null;
      if (alternatives == null) {
        result.addColumn(output, values.stream().map(splitting::rewriteExpression).toList());
        continue;
      }
      SplitNumeric split = splitColumns.get(output);
      if (split == null || !values.stream().allMatch(output::equals)) {
        split =
            alternatives.createSplit(
                allocator.allocate(output.name(), alternatives.type()),
                allocator.allocate("scale", DataType.INTEGER));
        defined.put(output, split);
      }
      result.addColumn((Column) split.value(), alternatives.values());
      if (split.scale() instanceof Column scale) {
        result.addColumn(scale, alternatives.scales());
      }
    }
    splitColumns.putAll(defined);
    return result;
  }

  private PlanNode splitAggregate(Aggregate aggregate) {
    CallSplitting splitting = new CallSplitting(allocator, splitColumns);
    List<AggregateCall> calls = new ArrayList<>();
    for (AggregateCall call : aggregate.calls()) {
      List<SortKey> order =
          call.order().stream()
              .map(key -> replaceColumn(key, splitting.restoreColumn(key.column())))
              .toList();
      splitting.splitCall(
          call.output(),
          call.function(),
          call.arguments(),
          (output, function, arguments) ->
              calls.add(
                  new AggregateCall(output, function, arguments, false, call.filter(), order)));
    }
    for (Column key : aggregate.keys()) {
      SplitNumeric split = splitColumns.get(key);
      if (split != null && split.scale() instanceof Column scale) {
        // 1.0 and 1.00 are one group, which may display either.
        Column groupScale = allocator.allocate(scale.name(), scale.type());
        calls.add(new AggregateCall(groupScale, "max", List.of(scale), false, null, List.of()));
        splitColumns.put(key, split.withParts(split.value(), groupScale));
      }
    }
    return splitting.defineResults(
        new Aggregate(
            splitting.defineArguments(aggregate.input()),
            aggregate.keys().stream().map(this::getValueColumn).toList(),
            calls,
            aggregate.partial()));
  }

  private PlanNode splitWindow(Window window) {
    CallSplitting splitting = new CallSplitting(allocator, splitColumns);
    List<WindowCall> calls = new ArrayList<>();
    for (WindowCall call : window.calls()) {
      splitting.splitCall(
          call.output(),
          call.function(),
          call.arguments(),
          (output, function, arguments) ->
              calls.add(new WindowCall(output, function, arguments, call.filter(), call.frame())));
    }
    return splitting.defineResults(
        new Window(
            splitting.defineArguments(window.input()),
            window.partitionKeys().stream().map(this::getValueColumn).toList(),
            getValueKeys(window.order()),
            calls,
            window.rankLimit()));
  }

  private Expression rewriteExpression(Expression expression) {
    return new ExpressionSplitting(splitColumns).rewriteExpression(expression);
  }

  private Column getValueColumn(Column column) {
    SplitNumeric split = splitColumns.get(column);
    return split == null ? column : (Column) split.value();
  }

  private List<SortKey> getValueKeys(List<SortKey> keys) {
    return keys.stream().map(key -> replaceColumn(key, getValueColumn(key.column()))).toList();
  }

  private static SortKey replaceColumn(SortKey key, Column column) {
    return new SortKey(column, key.descending(), key.nullsFirst());
  }
}
