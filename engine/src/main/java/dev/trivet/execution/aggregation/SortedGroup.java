package dev.trivet.execution.aggregation;

import static java.util.Objects.requireNonNull;

import dev.trivet.columnar.ByteStringVector;
import dev.trivet.columnar.BytesVectorBuilder;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.Keys;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.columnar.Vector;
import dev.trivet.columnar.VectorBuilder;
import dev.trivet.execution.sort.RowCursor;
import dev.trivet.expression.ConstantFolder;
import dev.trivet.expression.ExpressionCompiler;
import dev.trivet.expression.Functions;
import dev.trivet.expression.value.Constants;
import dev.trivet.plan.AggregateCall;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expression.Constant;
import java.io.ByteArrayOutputStream;
import java.util.List;

/** The sorted rows of one non-empty group. A row's first columns are the call's arguments. */
record SortedGroup(RowCursor cursor, long start, long count) {
  /** A quarter of the pool of exchange and I/O buffers that a result must pass through. */
  private static final int MAX_STRING_BYTES = 4 << 20;

  static void checkResultLength(AggregateCall call, int length) {
    if (length > MAX_STRING_BYTES) {
      throw new TrivetException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          call.function() + " result exceeds the limit of " + MAX_STRING_BYTES + " bytes");
    }
  }

  void appendResult(AggregateCall call, VectorBuilder results) {
    DataType type = call.arguments().getLast().type();
    switch (call.function()) {
      case "string_agg", "array_agg" -> ((BytesVectorBuilder) results).append(concatenate(call));
      case "mode" -> results.appendRow(findMode(type), 0);
      case "percentile_disc" -> {
        long index = Math.max(0, (long) Math.ceil(getFraction() * count) - 1);
        Constants.append(getValue(type, 1, index), results);
      }
      default -> Constants.append(interpolate(type), results);
    }
  }

  private byte[] concatenate(AggregateCall call) {
    int lastArgument = call.arguments().size() - 1;
    ByteArrayOutputStream text = new ByteArrayOutputStream();
    for (long index = 0; index < count; index++) {
      int row = cursor.seek(start + index);
      for (int argument = index == 0 ? 0 : lastArgument; argument >= 0; argument--) {
        ByteStringVector strings = (ByteStringVector) cursor.getBatch().getColumn(argument);
        if (!strings.isNull(row)) {
          text.write(
              strings.data(), strings.getStart(row), strings.getEnd(row) - strings.getStart(row));
        }
      }
      checkResultLength(call, text.size());
    }
    return text.toByteArray();
  }

  /** Returns the first of the most frequent values. */
  private Vector findMode(DataType type) {
    Vector current = Constants.toVector(getValue(type, 0, 0));
    Vector mode = current;
    long runLength = 0;
    long modeCount = 0;
    for (long index = 0; index < count; index++) {
      int row = cursor.seek(start + index);
      if (Keys.compare(type, cursor.getBatch().getColumn(0), row, current, 0) != 0) {
        current = Constants.toVector(getValue(type, 0, index));
        runLength = 0;
      }
      if (++runLength > modeCount) {
        mode = current;
        modeCount = runLength;
      }
    }
    return mode;
  }

  private Constant interpolate(DataType type) {
    double index = getFraction() * (double) (count - 1);
    double weight = index - Math.floor(index);
    Constant lower = getValue(type, 1, (long) index);
    if (weight == 0) {
      return lower;
    }
    Constant upper = getValue(type, 1, (long) index + 1);
    if (type.isFloatingPoint()) {
      return Constants.ofDouble(
          ExpressionCompiler.interpolateValues(toDouble(lower), toDouble(upper), weight));
    }
    Expression distance = Functions.resolve("-", List.of(upper, lower));
    Expression step = Functions.resolve("*", List.of(distance, Constants.ofDouble(weight)));
    return ConstantFolder.evaluate(Functions.resolve("+", List.of(lower, step)));
  }

  private double getFraction() {
    double fraction = toDouble(getValue(DataType.DOUBLE, 0, 0));
    if (!(fraction >= 0 && fraction <= 1)) {
      throw new TrivetException(
          SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
          "percentile value " + fraction + " is not between 0 and 1");
    }
    return fraction;
  }

  private Constant getValue(DataType type, int argument, long index) {
    int row = cursor.seek(start + index);
    return Constants.fromVector(type, cursor.getBatch().getColumn(argument), row);
  }

  private static double toDouble(Constant constant) {
    return Double.longBitsToDouble(requireNonNull(constant.longValue()));
  }
}
