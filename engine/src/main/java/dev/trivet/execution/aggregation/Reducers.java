package dev.trivet.execution.aggregation;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.ByteStringVector;
import dev.trivet.columnar.BytesVectorBuilder;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.Decimals;
import dev.trivet.columnar.Interval;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.columnar.VectorBuilder;
import dev.trivet.expression.value.NumericMath;
import dev.trivet.plan.AggregateCall;
import java.math.BigDecimal;
import java.nio.ByteBuffer;

/** The small {@link Reducer}s. */
final class Reducers {
  private Reducers() {}

  /** The sum of NUMERIC values, with the largest of their scales. */
  record NumericSum(DataType resultType) implements Reducer<BigDecimal> {
    @Override
    public BigDecimal read(CallInput input, Batch batch, int row) {
      return Decimals.read(DataType.NUMERIC, input.getArgument(batch, 0), row);
    }

    @Override
    public BigDecimal combine(BigDecimal first, BigDecimal second) {
      return first.add(second);
    }

    @Override
    public void write(BigDecimal state, VectorBuilder results) {
      NumericMath.append(resultType, state, results);
    }
  }

  /** The sum of intervals, field by field. */
  record IntervalSum() implements Reducer<Interval> {
    @Override
    public Interval read(CallInput input, Batch batch, int row) {
      return Interval.read((ByteStringVector) input.getArgument(batch, 0), row);
    }

    @Override
    public Interval combine(Interval first, Interval second) {
      try {
        return new Interval(
            Math.addExact(first.months(), second.months()),
            Math.addExact(first.days(), second.days()),
            Math.addExact(first.microseconds(), second.microseconds()));
      } catch (ArithmeticException overflow) {
        throw new TrivetException(
            SqlState.DATETIME_FIELD_OVERFLOW, "interval out of range", overflow);
      }
    }

    @Override
    public void write(Interval state, VectorBuilder results) {
      ((BytesVectorBuilder) results).append(state.encode());
    }
  }

  /** Values that each follow their delimiter. The result leaves out the first delimiter. */
  record DelimitedText(byte[] data, int firstDelimiterLength) {}

  /** {@code string_agg} or {@code array_agg}, which has no delimiter, over a window frame. */
  record Concatenation(AggregateCall call) implements Reducer<DelimitedText> {
    @Override
    public DelimitedText read(CallInput input, Batch batch, int row) {
      byte[] delimiter =
          call.arguments().size() > 1
                  && input.getArgument(batch, 1) instanceof ByteStringVector delimiters
                  && !delimiters.isNull(row)
              ? delimiters.copyValue(row)
              : new byte[0];
      byte[] value = ((ByteStringVector) input.getArgument(batch, 0)).copyValue(row);
      return new DelimitedText(concatenate(delimiter, value), delimiter.length);
    }

    @Override
    public DelimitedText combine(DelimitedText first, DelimitedText second) {
      return new DelimitedText(
          concatenate(first.data(), second.data()), first.firstDelimiterLength());
    }

    @Override
    public void write(DelimitedText state, VectorBuilder results) {
      ((BytesVectorBuilder) results)
          .append(state.data(), state.firstDelimiterLength(), state.data().length);
    }

    @Override
    public int getSizeBytes(DelimitedText state) {
      // The state, its copy in the results, and that array's next doubling.
      return OBJECT_BYTES + 3 * state.data().length;
    }

    private byte[] concatenate(byte[] first, byte[] second) {
      SortedGroup.checkResultLength(call, first.length + second.length);
      return ByteBuffer.allocate(first.length + second.length).put(first).put(second).array();
    }
  }
}
