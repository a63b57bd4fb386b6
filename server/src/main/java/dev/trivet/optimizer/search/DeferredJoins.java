package dev.trivet.optimizer.search;

import dev.trivet.columnar.DataType;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.expression.ErrorCalls;
import dev.trivet.optimizer.PlannerSettings.Optimization;
import dev.trivet.optimizer.estimate.Estimator;
import dev.trivet.optimizer.estimate.JoinEstimator;
import dev.trivet.optimizer.estimate.JoinGraph;
import dev.trivet.optimizer.rewrite.ExpressionErrors;
import dev.trivet.optimizer.rewrite.PlanNodes;
import dev.trivet.optimizer.rewrite.Rule;
import dev.trivet.optimizer.skew.Terms;
import dev.trivet.plan.Column;
import dev.trivet.plan.ColumnAllocator;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expression.Constant;
import dev.trivet.plan.Expressions;
import dev.trivet.plan.JoinType;
import dev.trivet.plan.PlanNode;
import dev.trivet.plan.PlanNode.Filter;
import dev.trivet.plan.PlanNode.Scan;
import dev.trivet.plan.PlanNode.Sort;
import dev.trivet.plan.PlanNode.TopFilter;
import dev.trivet.plan.PlanNode.Union;
import dev.trivet.plan.PlanNode.Values;
import dev.trivet.plan.PlanNode.Window;
import dev.trivet.plan.Plans;
import dev.trivet.plan.SortKey;
import dev.trivet.plan.WindowCall;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Proposes a top-N join that first joins only the inputs of its first sort key, and the selective
 * ones. The other joins run on a few times N candidates (journal/deferred-joins.md).
 *
 * <p>Every other row follows all candidates in sort order, so the result is exact if those joins
 * leave N rows. If they leave fewer, the plan raises a cardinality violation before it emits a row,
 * and the query must run in another form.
 */
public final class DeferredJoins {
  /** The deferred joins together must be expected to keep this part of the rows. */
  private static final double MIN_PASS_FRACTION = 0.2;

  /** The first rows may have fewer matches than the others do. */
  private static final double CANDIDATE_FACTOR = 3;

  private static final int EXTRA_CANDIDATE_COUNT = 100;

  /** The operands of a deferred condition cross every exchange of the early joins. */
  private static final double MAX_NARROW_OPERAND_BYTES = 4;

  private final Estimator estimator;
  private final ColumnAllocator allocator;
  private final Sort sort;
  private final boolean isForced;
  private final JoinEstimator joins;
  private final JoinGraph graph;
  private final Expression firstKeyValue;

  /** Which joins a proposal defers. */
  public enum Extent {
    /** Those whose conditions read few bytes of the other inputs, apart from equal keys. */
    NARROW_CONDITIONS,
    ALL
  }

  /** The inputs that are joined first, and the part of their rows that the other joins keep. */
  private record EarlyInputs(long mask, double passFraction) {}

  private DeferredJoins(
      Estimator estimator, ColumnAllocator allocator, Sort sort, boolean isForced) {
    this.estimator = estimator;
    this.allocator = allocator;
    this.sort = sort;
    this.isForced = isForced;
    joins = estimator.getJoinEstimator(sort.input());
    graph = joins.getGraph();
    firstKeyValue =
        graph.outputExpressions().get(sort.keys().getFirst().column().findIndex(sort.outputs()));
  }

  /**
   * Returns a plan with the outputs of {@code root}, or null if {@code extent} defers no join that
   * a smaller extent does not.
   */
  public static Rule createRule(Extent extent) {
    return (root, context) ->
        LateMaterialization.replaceTopJoin(
            root,
            sort ->
                new DeferredJoins(
                        context.getEstimator(),
                        context.getAllocator(),
                        sort,
                        context.isForced(Optimization.DEFERRED_JOINS))
                    .proposePlan(extent));
  }

  private @Nullable PlanNode proposePlan(Extent extent) {
    if (!canDeferJoins()) {
      return null;
    }
    LateMaterialization lookups = new LateMaterialization(estimator, allocator, sort);
    EarlyInputs start = new EarlyInputs(lookups.findEarlyInputs(), 1);
    start = extent == Extent.ALL ? removeInputs(start, Extent.NARROW_CONDITIONS) : start;
    EarlyInputs early = removeInputs(start, extent);
    long rowCount = sort.offset() + sort.limit();
    int candidateCount =
        isForced
            ? (int) rowCount + 1
            : (int) (CANDIDATE_FACTOR * rowCount / early.passFraction) + EXTRA_CANDIDATE_COUNT;
    if (early.mask == start.mask
        || !(isForced || lookups.hasEnoughRows(early.mask, candidateCount))) {
      return null;
    }
    PlanNode joined =
        lookups.joinCandidates(early.mask, rows -> selectCandidates(rows, candidateCount));
    return PlanNodes.replaceInput(sort, checkRowCount(new Sort(joined, sort.keys(), 0, rowCount)));
  }

  /**
   * The first key is also computed for rows that a deferred join drops, so it must not fail. A
   * query without a table runs on the coordinator, which cannot restart it.
   */
  private boolean canDeferJoins() {
    List<PlanNode> inputs = graph.getNodes(graph.getFullMask());
    return firstKeyValue.type().isOrderedLong()
        && JoinGraph.canExtend(sort.input(), inputs.size())
        && !graph.hasVolatileCondition()
        && !Plans.findNodes(sort, Scan.class).isEmpty()
        && graph.inputs().stream()
            .map(JoinGraph.Input::dependentJoin)
            .noneMatch(join -> join != null && join.type() == JoinType.SINGLE)
        && PlanNodes.concat(graph.getPredicates(), List.of(firstKeyValue)).stream()
            .noneMatch(expression -> ExpressionErrors.canFail(expression, inputs));
  }

  /** Repeatedly removes the input whose join keeps the largest part of the rows. */
  private EarlyInputs removeInputs(EarlyInputs early, Extent extent) {
    JoinConnectivity connectivity = new JoinConnectivity(graph);
    long keyMask = graph.getMask(Expressions.findColumns(firstKeyValue));
    EarlyInputs best = null;
    for (long rest = early.mask & ~keyMask; rest != 0; rest &= rest - 1) {
      long input = Long.lowestOneBit(rest);
      long mask = early.mask & ~input;
      if (connectivity.isConnected(mask) && (extent == Extent.ALL || hasNarrowOperands(input))) {
        double passFraction =
            early.passFraction
                * Math.min(1, joins.estimateRowCount(early.mask) / joins.estimateRowCount(mask));
        if (best == null || passFraction > best.passFraction) {
          best = new EarlyInputs(mask, passFraction);
        }
      }
    }
    return best != null && (isForced || best.passFraction >= MIN_PASS_FRACTION)
        ? removeInputs(best, extent)
        : early;
  }

  private boolean hasNarrowOperands(long input) {
    List<Column> operands =
        graph.conditions().stream()
            .filter(condition -> JoinGraph.contains(condition.mask(), input))
            .flatMap(condition -> Expressions.findColumns(condition.predicate()).stream())
            .filter(column -> graph.getMask(column) != input)
            .distinct()
            .toList();
    return joins.estimateSize(input, operands).withRowCount(1).getEncodedBytes()
        <= MAX_NARROW_OPERAND_BYTES;
  }

  /** A {@link TopFilter} may emit any further rows, which the filter by rank removes. */
  private PlanNode selectCandidates(PlanNode rows, int candidateCount) {
    SortKey key = sort.keys().getFirst();
    Column rank = allocator.allocate("candidate_rank", DataType.BIGINT);
    WindowCall call = new WindowCall(rank, "rank", List.of(), null, Terms.UP_TO_PEERS);
    PlanNode ranked =
        new Window(
            new TopFilter(rows, key, candidateCount), List.of(), List.of(key), List.of(call));
    Expression isCandidate = Terms.applyFunction("<=", rank, Terms.createBigint(candidateCount));
    return PlanNodes.selectColumns(new Filter(ranked, isCandidate), rows.outputs());
  }

  /**
   * Returns the rows of {@code first}, in a plan that fails if they are fewer than its limit. A
   * sentinel row makes the check run on an empty input too.
   */
  private PlanNode checkRowCount(Sort first) {
    PlanNode rows =
        Terms.appendColumns(
            first, Map.of(allocator.allocate("is_result", DataType.BOOLEAN), Constant.TRUE));
    List<Expression> nulls =
        PlanNodes.substituteAll(rows.outputs(), PlanNodes.mapToNulls(rows.outputs()));
    PlanNode sentinel = new Values(allocateOutputs(rows), List.of(nulls));
    Union union = new Union(List.of(rows, sentinel), allocateOutputs(rows));
    Column count = allocator.allocate("row_count", DataType.BIGINT);
    WindowCall call = new WindowCall(count, "count", List.of(), null, Terms.ALL_ROWS);
    Expression check =
        Terms.createChoice(
            Terms.applyFunction(">", count, Terms.createBigint(first.limit())),
            union.outputs().getLast(),
            ErrorCalls.createFailingPredicate(
                new TrivetException(SqlState.CARDINALITY_VIOLATION, "too few candidates remain")));
    return PlanNodes.defineColumns(
        new Filter(new Window(union, List.of(), List.of(), List.of(call)), check),
        first.outputs(),
        PlanNodes.mapByIndex(first.outputs(), union.outputs()));
  }

  private List<Column> allocateOutputs(PlanNode node) {
    return node.outputs().stream()
        .map(column -> allocator.allocate(column.name(), column.type()))
        .toList();
  }
}
