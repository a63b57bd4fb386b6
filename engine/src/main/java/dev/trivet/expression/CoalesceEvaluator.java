package dev.trivet.expression;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.LongVector;
import dev.trivet.columnar.NullMasks;
import dev.trivet.columnar.Vector;
import dev.trivet.expression.kernel.BranchMerger;
import dev.trivet.expression.kernel.CompiledExpression;
import dev.trivet.expression.kernel.ResultBuffer;
import dev.trivet.expression.kernel.Selections;
import dev.trivet.plan.Column;
import dev.trivet.plan.Expression.Coalesce;
import dev.trivet.plan.Expression.Constant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Evaluates COALESCE: each argument sees the rows for which all earlier ones are NULL. */
final class CoalesceEvaluator implements CompiledExpression {
  private final List<Operand> arguments;
  private final BranchMerger merger;
  private final ResultBuffer buffer = new ResultBuffer();
  private final NullMasks nullMasks = new NullMasks();

  /** The second argument, if it is a constant long. */
  private final @Nullable Long replacement;

  CoalesceEvaluator(Coalesce coalesce, List<Column> input) {
    arguments =
        coalesce.arguments().stream().map(argument -> new Operand(argument, input)).toList();
    merger = new BranchMerger(coalesce.type());
    replacement =
        arguments.size() > 1 && coalesce.arguments().get(1) instanceof Constant constant
            ? constant.longValue()
            : null;
  }

  @Override
  public Vector evaluate(Batch batch) {
    int count = batch.rowCount();
    int[] remaining = Selections.selectAll(buffer.getRows(count), count);
    merger.start(count);
    for (int index = 0; index < arguments.size() && count > 0; index++) {
      Vector values = arguments.get(index).evaluate(batch, remaining, count);
      boolean[] nulls = values.nulls();
      if (index == 0 && nulls == null) {
        return values;
      }
      if (index == 0
          && nulls != null
          && replacement != null
          && values instanceof LongVector longs) {
        return new LongVector(
            nullMasks.replaceNulls(longs.values(), nulls, replacement, count), null);
      }
      merger.put(values, remaining, count);
      count = Selections.retainByNull(values, true, remaining, count);
    }
    return merger.build();
  }
}
