package dev.trivet.optimizer.search;

import static java.util.Objects.requireNonNull;

import dev.trivet.columnar.Field;
import dev.trivet.columnar.RowLayout;
import dev.trivet.expression.ExpressionPrinter;
import dev.trivet.expression.ExpressionProperties;
import dev.trivet.optimizer.PlannerSettings.Optimization;
import dev.trivet.optimizer.estimate.JoinEstimator;
import dev.trivet.optimizer.estimate.JoinGraph;
import dev.trivet.optimizer.estimate.RowSize;
import dev.trivet.optimizer.rewrite.ExpressionErrors;
import dev.trivet.optimizer.rewrite.PlanNodes;
import dev.trivet.plan.Column;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expressions;
import dev.trivet.plan.JoinType;
import dev.trivet.plan.PlanNode;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The subexpressions of a join graph that a small input computes before any join. Each is evaluated
 * once for each row of that input, and its result takes no more bits than the columns that it
 * replaces in hash tables, exchanges and the replies of remote lookups.
 */
final class EarlyProjections {
  /** The most rows of an input for each joined row that would evaluate the expression. */
  private static final double MAX_ROW_FRACTION = 0.5;

  /** Choosing among an input's candidates takes quadratic time. */
  private static final int MAX_CANDIDATE_COUNT = 32;

  private final SearchContext context;
  private final JoinEstimator estimator;
  private final JoinGraph graph;
  private final Map<Expression, Column> chosenColumns = new LinkedHashMap<>();

  EarlyProjections(SearchContext context, JoinEstimator estimator) {
    this.context = context;
    this.estimator = estimator;
    graph = estimator.getGraph();
    // An expression need not be NULL where an outer join makes its operands NULL.
    JoinGraph.DependentJoin lastJoin = graph.inputs().getLast().dependentJoin();
    if (context.settings().allows(Optimization.EARLY_PROJECTIONS)
        && (lastJoin == null || lastJoin.type() != JoinType.FULL)) {
      for (int index = 0; index < graph.inputs().size(); index++) {
        if (graph.inputs().get(index).dependentJoin() == null) {
          chooseColumns(1L << index);
        }
      }
    }
  }

  /** Returns the expression of each column that an input computes. */
  Map<Column, Expression> getDefinitions() {
    Map<Column, Expression> definitions = new LinkedHashMap<>();
    chosenColumns.forEach((expression, column) -> definitions.put(column, expression));
    return definitions;
  }

  /** Returns the graph's outputs over the computed columns. */
  List<Expression> getOutputExpressions() {
    return graph.outputExpressions().stream()
        .map(output -> replaceSubexpressions(output, chosenColumns))
        .toList();
  }

  /** Returns the predicate over the computed columns, unless it may become a join key. */
  Expression getPredicate(JoinGraph.Condition condition) {
    return condition.operands() == null
        ? replaceSubexpressions(condition.predicate(), chosenColumns)
        : condition.predicate();
  }

  private void chooseColumns(long inputMask) {
    Map<Expression, Column> candidates = new LinkedHashMap<>();
    if (isSmallInput(inputMask, graph.getFullMask())) {
      graph.outputExpressions().forEach(output -> collectCandidates(output, inputMask, candidates));
    }
    for (JoinGraph.Condition condition : graph.conditions()) {
      if (condition.operands() == null && hasLargerInput(condition.mask(), inputMask)) {
        collectCandidates(condition.predicate(), inputMask, candidates);
      }
    }
    if (candidates.isEmpty() || context.settings().forces(Optimization.EARLY_PROJECTIONS)) {
      chosenColumns.putAll(candidates);
      return;
    }
    double bytes = estimateCarriedBytes(inputMask, candidates);
    for (Expression candidate : List.copyOf(candidates.keySet())) {
      Column column = requireNonNull(candidates.remove(candidate));
      double bytesWithout = estimateCarriedBytes(inputMask, candidates);
      if (bytes <= bytesWithout) {
        candidates.put(candidate, column);
      }
      bytes = Math.min(bytes, bytesWithout);
    }
    if (bytes <= estimateCarriedBytes(inputMask, Map.of())) {
      chosenColumns.putAll(candidates);
    }
  }

  private boolean hasLargerInput(long mask, long inputMask) {
    return LongStream.iterate(mask, rest -> rest != 0, rest -> rest & (rest - 1))
        .anyMatch(rest -> isSmallInput(inputMask, Long.lowestOneBit(rest)));
  }

  private boolean isSmallInput(long inputMask, long joinedMask) {
    return context.settings().forces(Optimization.EARLY_PROJECTIONS)
        || estimator.estimateRowCount(inputMask)
            <= MAX_ROW_FRACTION * estimator.estimateRowCount(joinedMask);
  }

  /** Adds the largest subexpressions that read only one input, and that it can compute safely. */
  private void collectCandidates(
      Expression expression, long inputMask, Map<Expression, Column> candidates) {
    if (expression instanceof Column || candidates.size() == MAX_CANDIDATE_COUNT) {
      return;
    }
    long mask = graph.getMask(Expressions.findColumns(expression));
    Column column = mask == inputMask ? tryDefineColumn(expression, inputMask) : null;
    if (column != null) {
      candidates.put(expression, column);
    } else if ((mask & inputMask) != 0) {
      Expressions.getChildren(expression)
          .forEach(child -> collectCandidates(child, inputMask, candidates));
    }
  }

  /** The input also evaluates the expression on rows that have no match, so it must not fail. */
  private @Nullable Column tryDefineColumn(Expression expression, long inputMask) {
    PlanNode input = graph.getNodes(inputMask).getFirst();
    Field field = context.estimator().deriveField(expression, input);
    RowSize operands =
        estimator.estimateSize(inputMask, List.copyOf(Expressions.findColumns(expression)));
    int bitCount = RowLayout.getFieldBits(field);
    if (!RowLayout.isPacked(field)
        || bitCount > operands.packedBits() + Byte.SIZE * operands.stringBytes()
        || ExpressionProperties.isVolatile(expression)
        || ExpressionErrors.canFail(expression, List.of(input))) {
      return null;
    }
    Column column =
        context.allocator().allocateOnce(expression, () -> ExpressionPrinter.print(expression));
    estimator.defineColumn(column, expression, bitCount);
    return column;
  }

  private double estimateCarriedBytes(long inputMask, Map<Expression, Column> columns) {
    List<Expression> readers = new ArrayList<>();
    graph.keyClasses().forEach(keyClass -> readers.addAll(keyClass.members()));
    for (Expression reader : PlanNodes.concat(graph.outputExpressions(), graph.getPredicates())) {
      readers.add(replaceSubexpressions(reader, columns));
    }
    List<Column> carried =
        PlanNodes.findColumns(readers).stream()
            .filter(column -> estimator.getInputMask(column) == inputMask)
            .toList();
    return estimator.estimateSize(inputMask, carried).getEncodedBytes();
  }

  private static Expression replaceSubexpressions(
      Expression expression, Map<Expression, Column> columns) {
    if (columns.isEmpty()) {
      return expression;
    }
    Column column = columns.get(expression);
    return column != null
        ? column
        : Expressions.mapChildren(expression, child -> replaceSubexpressions(child, columns));
  }
}
