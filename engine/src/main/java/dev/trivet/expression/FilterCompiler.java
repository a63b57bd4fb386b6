package dev.trivet.expression;

import dev.trivet.columnar.Batch;
import dev.trivet.expression.kernel.ResultBuffer;
import dev.trivet.expression.kernel.RowFilter;
import dev.trivet.expression.kernel.RowMarks;
import dev.trivet.expression.kernel.Selections;
import dev.trivet.expression.value.Comparison;
import dev.trivet.plan.Column;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expression.And;
import dev.trivet.plan.Expression.Call;
import dev.trivet.plan.Expression.Constant;
import dev.trivet.plan.Expression.Or;
import dev.trivet.plan.Expressions;
import java.util.List;

/**
 * Builds filters. NOT is pushed to the leaves, where it selects the rows that are false, so that no
 * filter needs to report NULL.
 */
final class FilterCompiler {
  private FilterCompiler() {}

  static RowFilter compile(Expression predicate, List<Column> input) {
    return compile(predicate, true, input);
  }

  /** Returns a filter for the rows on which {@code predicate} equals {@code expected}. */
  private static RowFilter compile(Expression predicate, boolean expected, List<Column> input) {
    List<Expression> arguments = Expressions.getChildren(predicate);
    if (predicate instanceof And || predicate instanceof Or) {
      List<RowFilter> terms =
          arguments.stream().map(term -> compile(term, expected, input)).toList();
      return (predicate instanceof And) == expected ? intersect(terms) : new UnionFilter(terms);
    }
    if (predicate instanceof Call call) {
      if (call.function().equals("not")) {
        return compile(arguments.getFirst(), !expected, input);
      }
      if (call.function().equals("is_null")) {
        Operand operand = new Operand(arguments.getFirst(), input);
        return (batch, selection, count) ->
            Selections.retainByNull(
                operand.evaluate(batch, selection, count), expected, selection, count);
      }
      Comparison comparison = Comparison.find(call.function());
      if (comparison != null && arguments.stream().allMatch(side -> side.type().isOrderedLong())) {
        return compileComparison(
            expected ? comparison : comparison.negate(), arguments.get(0), arguments.get(1), input);
      }
    }
    return compileComparison(
        Comparison.EQUAL, predicate, expected ? Constant.TRUE : Constant.FALSE, input);
  }

  private static RowFilter compileComparison(
      Comparison comparison, Expression left, Expression right, List<Column> input) {
    return new LongComparisonFilter(
        comparison, new Operand(left, input), new Operand(right, input));
  }

  private static RowFilter intersect(List<RowFilter> terms) {
    return (batch, selection, count) -> {
      int remainingCount = count;
      for (int index = 0; index < terms.size() && remainingCount > 0; index++) {
        remainingCount = terms.get(index).refine(batch, selection, remainingCount);
      }
      return remainingCount;
    };
  }

  /** Selects the rows that any term accepts. Each term sees the rows that no earlier one did. */
  private static final class UnionFilter implements RowFilter {
    private final List<RowFilter> terms;
    private final ResultBuffer buffer = new ResultBuffer();
    private final RowMarks accepted = new RowMarks();

    UnionFilter(List<RowFilter> terms) {
      this.terms = terms;
    }

    @Override
    public int refine(Batch batch, int[] selection, int count) {
      int[] candidates = buffer.getRows(count);
      accepted.clear(batch.rowCount());
      System.arraycopy(selection, 0, candidates, 0, count);
      for (int index = 0; index < terms.size(); index++) {
        int candidateCount =
            index == 0 ? count : accepted.select(false, selection, count, candidates);
        if (candidateCount == 0) {
          return count;
        }
        accepted.mark(candidates, terms.get(index).refine(batch, candidates, candidateCount));
      }
      return accepted.select(true, selection, count, selection);
    }
  }
}
