package dev.trivet.expression;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.Vector;
import dev.trivet.expression.kernel.BranchMerger;
import dev.trivet.expression.kernel.CompiledExpression;
import dev.trivet.expression.kernel.ResultBuffer;
import dev.trivet.expression.kernel.RowFilter;
import dev.trivet.expression.kernel.RowMarks;
import dev.trivet.expression.kernel.Selections;
import dev.trivet.plan.Column;
import dev.trivet.plan.Expression.Case;
import java.util.List;

/** Evaluates CASE: each condition sees the rows that no earlier branch took. */
final class CaseEvaluator implements CompiledExpression {
  private final List<RowFilter> conditions;
  private final List<Operand> results;
  private final Operand otherwise;
  private final BranchMerger merger;
  private final RowMarks decided = new RowMarks();
  private final ResultBuffer remainingBuffer = new ResultBuffer();
  private final ResultBuffer takenBuffer = new ResultBuffer();

  CaseEvaluator(Case choice, List<Column> input) {
    conditions =
        choice.conditions().stream().map(term -> FilterCompiler.compile(term, input)).toList();
    results = choice.results().stream().map(result -> new Operand(result, input)).toList();
    otherwise = new Operand(choice.otherwise(), input);
    merger = new BranchMerger(choice.type());
  }

  @Override
  public Vector evaluate(Batch batch) {
    int count = batch.rowCount();
    int[] remaining = Selections.selectAll(remainingBuffer.getRows(count), count);
    int[] taken = takenBuffer.getRows(count);
    merger.start(count);
    decided.clear(count);
    // Copying a column or constant to all rows first saves finding the rows that reach ELSE.
    boolean prefilled = otherwise.isTrivial();
    if (prefilled) {
      merger.put(otherwise.evaluate(batch, remaining, count), remaining, count);
    }
    for (int branch = 0; branch < conditions.size() && count > 0; branch++) {
      System.arraycopy(remaining, 0, taken, 0, count);
      int takenCount = conditions.get(branch).refine(batch, taken, count);
      if (takenCount > 0) {
        merger.put(results.get(branch).evaluate(batch, taken, takenCount), taken, takenCount);
      }
      if (!prefilled || branch + 1 < conditions.size()) {
        decided.mark(taken, takenCount);
        count = decided.select(false, remaining, count, remaining);
      }
    }
    if (!prefilled && count > 0) {
      merger.put(otherwise.evaluate(batch, remaining, count), remaining, count);
    }
    return merger.build();
  }
}
