package dev.trivet.expression;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.Vector;
import dev.trivet.expression.kernel.BranchMerger;
import dev.trivet.expression.kernel.CompiledExpression;
import dev.trivet.expression.kernel.ResultBuffer;
import dev.trivet.expression.kernel.Selections;
import dev.trivet.plan.Column;
import dev.trivet.plan.Expression.Coalesce;
import java.util.List;

/** Evaluates COALESCE: each argument sees the rows for which all earlier ones are NULL. */
final class CoalesceEvaluator implements CompiledExpression {
  private final List<Operand> arguments;
  private final BranchMerger merger;
  private final ResultBuffer buffer = new ResultBuffer();

  CoalesceEvaluator(Coalesce coalesce, List<Column> input) {
    arguments =
        coalesce.arguments().stream().map(argument -> new Operand(argument, input)).toList();
    merger = new BranchMerger(coalesce.type());
  }

  @Override
  public Vector evaluate(Batch batch) {
    int count = batch.rowCount();
    int[] remaining = Selections.selectAll(buffer.getRows(count), count);
    merger.start(count);
    for (int index = 0; index < arguments.size() && count > 0; index++) {
      Vector values = arguments.get(index).evaluate(batch, remaining, count);
      if (index == 0 && values.nulls() == null) {
        return values;
      }
      merger.put(values, remaining, count);
      count = Selections.retainByNull(values, true, remaining, count);
    }
    return merger.build();
  }
}
