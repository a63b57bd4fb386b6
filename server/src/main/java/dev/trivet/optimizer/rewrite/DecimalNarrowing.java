package dev.trivet.optimizer.rewrite;

import dev.trivet.catalog.CatalogSnapshot;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.Domain;
import dev.trivet.plan.AggregateCall;
import dev.trivet.plan.Column;
import dev.trivet.plan.ColumnAllocator;
import dev.trivet.plan.Domains;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expression.Cast;
import dev.trivet.plan.Expressions;
import dev.trivet.plan.PlanNode;
import dev.trivet.plan.PlanNode.Aggregate;
import dev.trivet.plan.PlanNode.Expand;
import dev.trivet.plan.PlanNode.Filter;
import dev.trivet.plan.PlanNode.Join;
import dev.trivet.plan.PlanNode.Project;
import dev.trivet.plan.PlanNode.Scan;
import dev.trivet.plan.PlanNode.Sort;
import dev.trivet.plan.PlanNode.Union;
import dev.trivet.plan.PlanNode.Values;
import dev.trivet.plan.PlanNode.Window;
import dev.trivet.plan.Plans;
import dev.trivet.plan.WindowCall;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Carries wide DECIMAL values through the plan as longs where they fit, and widens them as late as
 * possible. A wide value is a byte string, which kernels, exchanges and hash tables handle slowly.
 */
public final class DecimalNarrowing {
  /**
   * Statistics cannot bound a join's output below the product of its inputs, so sums are sized for
   * at most this many rows, or {@link #MAX_ROWS_PER_SCANNED_ROW} if that is more. A sum that
   * exceeds its type all the same raises an error.
   */
  private static final double MAX_JOIN_ROW_COUNT = 1e12;

  private static final double MAX_ROWS_PER_SCANNED_ROW = 100;
  private static final double LONG_DECIMAL_LIMIT = 9.9e17;
  private static final Set<String> NARROW_ARGUMENT_FUNCTIONS = Set.of("count", "sum", "min", "max");

  private final ColumnAllocator allocator;
  private final CatalogSnapshot snapshot;
  private final SharedRewrites sharedRewrites = new SharedRewrites();
  private final Domains domains = new Domains();

  /** The narrow column that the plan now emits in place of each wide one. */
  private final Map<Column, Column> narrowColumns = new HashMap<>();

  private DecimalNarrowing(RuleContext context) {
    allocator = context.getAllocator();
    snapshot = context.getSnapshot();
  }

  public static PlanNode narrowDecimals(PlanNode root, RuleContext context) {
    return new DecimalNarrowing(context).narrowPlan(root);
  }

  /** Returns an equivalent plan with the same outputs. */
  private PlanNode narrowPlan(PlanNode node) {
    PlanNode narrow = narrowNode(node);
    Map<Column, Expression> widenings = getWidenings();
    PlanNode restored = PlanNodes.defineColumns(narrow, node.outputs(), widenings);
    node.outputs().forEach(narrowColumns::remove);
    return restored;
  }

  private PlanNode narrowNode(PlanNode node) {
    return switch (node) {
      case Scan scan -> {
        Map<Column, Domain> scanDomains = new HashMap<>();
        scan.columns().forEach(column -> scanDomains.put(column.column(), column.domain()));
        yield PlanNodes.replaceFilter(
            scan, new ExpressionNarrowing(scanDomains).narrowSubexpressions(scan.filter()));
      }
      case Filter filter -> {
        PlanNode input = narrowNode(filter.input());
        yield new Filter(input, narrowPredicate(filter.predicate(), List.of(input)));
      }
      case Sort sort -> {
        PlanNode input = narrowNode(sort.input());
        yield new Sort(
            input,
            DistinctAggregates.renameKeys(sort.keys(), narrowColumns),
            sort.offset(),
            sort.limit());
      }
      case Join join -> {
        PlanNode left = narrowNode(join.left());
        PlanNode right = narrowNode(join.right());
        Expression condition = narrowPredicate(join.residual(), List.of(left, right));
        yield PlanNodes.createJoin(
            join.type(), left, right, condition, renameAll(join.outputs()), join.mark());
      }
      case Project project -> narrowProject(project);
      case Expand expand -> narrowExpand(expand);
      case Union union -> narrowUnion(union);
      case Aggregate aggregate -> narrowAggregate(aggregate);
      case Window window -> narrowWindow(window);
      default -> sharedRewrites.mapChildren(node, this::narrowPlan);
    };
  }

  private Expression narrowPredicate(Expression predicate, List<PlanNode> inputs) {
    return createNarrowing(inputs)
        .narrowSubexpressions(Expressions.substitute(predicate, getWidenings()));
  }

  private PlanNode narrowProject(Project project) {
    PlanNode input = narrowNode(project.input());
    ExpressionNarrowing narrowing = createNarrowing(List.of(input));
    Map<Column, Expression> widenings = getWidenings();
    List<Expression> expressions = new ArrayList<>();
    for (int index = 0; index < project.outputs().size(); index++) {
      Expression expression = Expressions.substitute(project.expressions().get(index), widenings);
      Expression narrow = narrowing.findNarrowForm(expression);
      if (narrow != null) {
        narrowColumns.computeIfAbsent(
            project.outputs().get(index), wide -> allocator.allocate(wide.name(), narrow.type()));
      }
      expressions.add(narrow == null ? narrowing.narrowSubexpressions(expression) : narrow);
    }
    return new Project(input, renameAll(project.outputs()), expressions);
  }

  private PlanNode narrowExpand(Expand expand) {
    PlanNode input = narrowNode(expand.input());
    List<List<Expression>> projections =
        narrowBranches(expand.outputs(), expand.projections(), List.of(input));
    return new Expand(input, renameAll(expand.outputs()), projections);
  }

  private PlanNode narrowUnion(Union union) {
    List<PlanNode> inputs = union.children().stream().map(this::narrowNode).toList();
    List<List<Expression>> branches =
        narrowBranches(
            union.outputs(),
            union.children().stream()
                .map(child -> List.<Expression>copyOf(child.outputs()))
                .toList(),
            inputs);
    return new Union(
        IntStream.range(0, inputs.size())
            .mapToObj(
                index ->
                    NumericSplitting.projectValues(
                        inputs.get(index), branches.get(index), allocator))
            .toList(),
        renameAll(union.outputs()));
  }

  /**
   * Narrows each of {@code outputs} whose values have narrow forms of one type in all {@code
   * branches}, and returns the branches over the narrowed {@code inputs}.
   */
  private List<List<Expression>> narrowBranches(
      List<Column> outputs, List<List<Expression>> branches, List<PlanNode> inputs) {
    ExpressionNarrowing narrowing = createNarrowing(inputs);
    Map<Column, Expression> widenings = getWidenings();
    List<List<Expression>> columns = new ArrayList<>();
    for (int index = 0; index < outputs.size(); index++) {
      int outputIndex = index;
      List<Expression> values =
          branches.stream()
              .map(branch -> Expressions.substitute(branch.get(outputIndex), widenings))
              .toList();
      List<Expression> narrowValues = narrowing.findNarrowForms(values);
      if (narrowValues == null) {
        columns.add(values);
      } else {
        columns.add(narrowValues);
        narrowColumns.computeIfAbsent(
            outputs.get(index),
            wide -> allocator.allocate(wide.name(), narrowValues.getFirst().type()));
      }
    }
    return IntStream.range(0, branches.size())
        .mapToObj(branch -> columns.stream().map(values -> values.get(branch)).toList())
        .toList();
  }

  private PlanNode narrowAggregate(Aggregate aggregate) {
    PlanNode input =
        aggregate.calls().stream()
                .allMatch(call -> acceptsNarrowInput(call.function(), call.arguments()))
            ? narrowNode(aggregate.input())
            : narrowPlan(aggregate.input());
    List<AggregateCall> calls = new ArrayList<>();
    for (AggregateCall original : aggregate.calls()) {
      AggregateCall call = DistinctAggregates.bindCall(original, narrowColumns, original.filter());
      Column output = narrowOutput(call.output(), call.function(), original.arguments(), input);
      calls.add(
          new AggregateCall(
              output, call.function(), call.arguments(), false, call.filter(), call.order()));
    }
    return new Aggregate(input, renameAll(aggregate.keys()), calls, false);
  }

  private PlanNode narrowWindow(Window window) {
    // The offset of a RANGE frame has the type of the sort key.
    PlanNode input =
        window.calls().stream()
                .allMatch(
                    call ->
                        acceptsNarrowInput(call.function(), call.arguments())
                            && !hasRangeOffset(call.frame()))
            ? narrowNode(window.input())
            : narrowPlan(window.input());
    List<WindowCall> calls = new ArrayList<>();
    for (WindowCall call : window.calls()) {
      Column output = narrowOutput(call.output(), call.function(), call.arguments(), input);
      calls.add(
          new WindowCall(
              output, call.function(), renameAll(call.arguments()), call.filter(), call.frame()));
    }
    return new Window(
        input,
        renameAll(window.partitionKeys()),
        DistinctAggregates.renameKeys(window.order(), narrowColumns),
        calls,
        window.rankLimit());
  }

  private static boolean hasRangeOffset(WindowCall.Frame frame) {
    return frame.unit() == WindowCall.FrameUnit.RANGE
        && (frame.start().offset() != null || frame.end().offset() != null);
  }

  private static boolean acceptsNarrowInput(String function, List<Column> arguments) {
    return NARROW_ARGUMENT_FUNCTIONS.contains(function)
        || Column.getTypes(arguments).stream()
            .noneMatch(type -> ExpressionNarrowing.isWide(type) || type.equals(DataType.NUMERIC));
  }

  /** Returns the column that a call with the original {@code arguments} now emits. */
  private Column narrowOutput(
      Column output, String function, List<Column> arguments, PlanNode input) {
    List<Column> narrowArguments = renameAll(arguments);
    if (function.equals("sum")
        && ExpressionNarrowing.isWide(output.type())
        && fitsLong(narrowArguments.getFirst(), input)) {
      return narrowColumns.computeIfAbsent(output, this::allocateNarrowColumn);
    }
    if ((function.equals("min") || function.equals("max")) && !narrowArguments.equals(arguments)) {
      return narrowColumns.computeIfAbsent(
          output, wide -> allocator.allocate(wide.name(), narrowArguments.getFirst().type()));
    }
    return output;
  }

  /** Returns whether the sum of {@code argument} over all rows of {@code input} fits 18 digits. */
  private boolean fitsLong(Column argument, PlanNode input) {
    if (!argument.type().isLong()) {
      return false;
    }
    Domain domain = createNarrowing(List.of(input)).inferDomain(argument);
    double magnitude =
        Math.max(Math.abs((double) domain.minimum()), Math.abs((double) domain.maximum()));
    double scannedRowCount =
        (double)
            Plans.findNodes(input, Scan.class).stream().mapToLong(this::getTableRowCount).sum();
    double joinRowLimit = Math.max(MAX_JOIN_ROW_COUNT, MAX_ROWS_PER_SCANNED_ROW * scannedRowCount);
    return magnitude * getMaxRowCount(input, joinRowLimit) < LONG_DECIMAL_LIMIT;
  }

  private double getMaxRowCount(PlanNode node, double joinRowLimit) {
    double[] inputs =
        node.children().stream()
            .mapToDouble(child -> getMaxRowCount(child, joinRowLimit))
            .toArray();
    return switch (node) {
      case Scan scan -> getTableRowCount(scan) + 1.0;
      case Values values -> values.rows().size() + 1.0;
      case Expand expand -> inputs[0] * expand.projections().size();
      case Join _ -> Math.min(inputs[0] * inputs[1], joinRowLimit);
      default -> Arrays.stream(inputs).sum();
    };
  }

  private Column allocateNarrowColumn(Column wide) {
    return allocator.allocate(wide.name(), ExpressionNarrowing.getNarrowType(wide.type()));
  }

  private ExpressionNarrowing createNarrowing(List<PlanNode> inputs) {
    return ExpressionNarrowing.create(inputs, domains);
  }

  private long getTableRowCount(Scan scan) {
    return snapshot.getTable(scan.tableId()).getRowCount();
  }

  private Map<Column, Expression> getWidenings() {
    Map<Column, Expression> widenings = new HashMap<>();
    narrowColumns.forEach((wide, narrow) -> widenings.put(wide, new Cast(narrow, wide.type())));
    return widenings;
  }

  private List<Column> renameAll(List<Column> columns) {
    return columns.stream().map(column -> narrowColumns.getOrDefault(column, column)).toList();
  }
}
