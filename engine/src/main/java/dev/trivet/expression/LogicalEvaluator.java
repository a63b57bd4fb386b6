package dev.trivet.expression;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.LongVector;
import dev.trivet.columnar.Vector;
import dev.trivet.expression.kernel.CompiledExpression;
import dev.trivet.expression.kernel.ResultBuffer;
import dev.trivet.expression.kernel.Selections;
import dev.trivet.plan.Column;
import dev.trivet.plan.Expression;
import java.util.Arrays;
import java.util.List;

/** Evaluates three-valued AND or OR: each argument sees the rows that are still undecided. */
final class LogicalEvaluator implements CompiledExpression {
  private final List<Operand> arguments;
  private final long decidingValue;
  private final ResultBuffer buffer = new ResultBuffer();

  /** {@code decidingValue} is 0 for AND and 1 for OR. */
  LogicalEvaluator(List<Expression> arguments, long decidingValue, List<Column> input) {
    this.arguments = arguments.stream().map(argument -> new Operand(argument, input)).toList();
    this.decidingValue = decidingValue;
  }

  @Override
  public Vector evaluate(Batch batch) {
    int count = batch.rowCount();
    int[] remaining = Selections.selectAll(buffer.getRows(count), count);
    long[] output = buffer.getValues(count);
    boolean[] nulls = buffer.getNulls(count);
    Arrays.fill(output, 0, count, 1 - decidingValue);
    Arrays.fill(nulls, 0, count, false);
    boolean sawNulls = false;
    for (int index = 0; index < arguments.size() && count > 0; index++) {
      LongVector values = (LongVector) arguments.get(index).evaluate(batch, remaining, count);
      sawNulls |= values.nulls() != null;
      count = decideRows(values, remaining, count, output, nulls);
    }
    return new LongVector(output, sawNulls ? nulls : null);
  }

  private int decideRows(
      LongVector argument, int[] remaining, int count, long[] output, boolean[] nulls) {
    long[] values = argument.values();
    boolean[] argumentNulls = argument.nulls();
    int undecidedCount = 0;
    for (int i = 0; i < count; i++) {
      int row = remaining[i];
      int nullFlag = argumentNulls == null ? 0 : argumentNulls[row] ? 1 : 0;
      int undecidedFlag = ((int) (values[row] ^ decidingValue) & 1) | nullFlag;
      output[row] = decidingValue ^ undecidedFlag;
      nulls[row] = (((nulls[row] ? 1 : 0) | nullFlag) & undecidedFlag) != 0;
      remaining[undecidedCount] = row;
      undecidedCount += undecidedFlag;
    }
    return undecidedCount;
  }
}
