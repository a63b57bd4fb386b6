package dev.trivet.expression;

import dev.trivet.columnar.ArrayReader;
import dev.trivet.columnar.ArrayWriter;
import dev.trivet.columnar.Batch;
import dev.trivet.columnar.ByteStringVector;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.LongVector;
import dev.trivet.columnar.LongVectorBuilder;
import dev.trivet.columnar.Vector;
import dev.trivet.columnar.VectorBuilder;
import dev.trivet.expression.datetime.TimeZones;
import dev.trivet.expression.function.Arguments;
import dev.trivet.expression.function.Implementation;
import dev.trivet.expression.kernel.BufferLimits;
import dev.trivet.expression.kernel.CompiledExpression;
import dev.trivet.io.cpu.TimeSlice;
import dev.trivet.plan.Column;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expression.Call;
import dev.trivet.plan.Expression.Constant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The calls that apply a scalar cast or operator to each element of an array. A plan holds only its
 * name and the time zone. The worker resolves it again over placeholder columns, and evaluates it
 * on batches of elements, so that arrays have every cast and operator that their elements have.
 */
final class ElementCalls {
  /** The arguments are an array and a time zone. A cast in UTC is an {@link Expression.Cast}. */
  private static final String CAST_FUNCTION = "cast_elements";

  /** The arguments are an operand, an array, an operator and a time zone. */
  private static final String ANY_FUNCTION = "any_element";

  private static final String ALL_FUNCTION = "all_elements";

  /** Every evaluator accepts batches of this size, whatever its buffer limits are. */
  private static final int MAX_BATCH_ELEMENT_COUNT = 64;

  private static final int MAX_BATCH_BYTES = 16 << 10;

  private ElementCalls() {}

  static Expression createCast(Expression array, DataType type, ZoneId zone) {
    ZoneId castZone = selectZone(zone, candidate -> resolveCast(array.type(), type, candidate));
    return castZone.equals(ZoneOffset.UTC)
        ? new Expression.Cast(array, type)
        : new Call(CAST_FUNCTION, List.of(array, TimeZones.toConstant(castZone)), type);
  }

  static Expression createQuantified(
      String operator, boolean isAll, Expression operand, Expression array, ZoneId zone) {
    List<Column> columns = createColumns(operand, array);
    ZoneId testZone = selectZone(zone, candidate -> resolveTest(operator, columns, candidate));
    return new Call(
        isAll ? ALL_FUNCTION : ANY_FUNCTION,
        List.of(
            operand,
            array,
            Constant.ofString(DataType.TEXT, operator),
            TimeZones.toConstant(testZone)),
        DataType.BOOLEAN);
  }

  /** Returns null unless this class has created {@code call}. */
  static @Nullable Implementation findImplementation(Call call) {
    List<Expression> arguments = call.arguments();
    return switch (call.function()) {
      case CAST_FUNCTION -> compileCast(arguments.getFirst().type(), call.type(), getZone(call));
      case ANY_FUNCTION, ALL_FUNCTION -> {
        List<Column> columns = createColumns(arguments.get(0), arguments.get(1));
        Expression test = resolveTest(getText(arguments.get(2)), columns, getZone(call));
        yield new Implementation(
            false,
            new QuantifiedTest(
                ExpressionCompiler.compile(test, columns),
                call.function().equals(ANY_FUNCTION) ? 1 : 0,
                VectorBuilder.create(columns.getFirst().type()),
                VectorBuilder.create(columns.getLast().type())));
      }
      default -> null;
    };
  }

  static Implementation compileCast(DataType source, DataType target, ZoneId zone) {
    CompiledExpression cast =
        ExpressionCompiler.compile(
            resolveCast(source, target, zone), List.of(createElementColumn(source)));
    VectorBuilder elements = VectorBuilder.create(source.getElementType());
    return new Implementation(
        true,
        (row, _, output) -> {
          ArrayWriter writer = ArrayWriter.startRow(output);
          for (ArrayReader reader = row.readArray(0); reader.hasNext(); ) {
            int count = readBatch(reader, 0, elements);
            Vector results =
                BufferLimits.evaluateElements(cast, new Batch(count, elements.build()));
            for (int index = 0; index < count; index++) {
              writer.writeElement(results, index);
            }
          }
        });
  }

  /** {@code decidingValue} is the result of one comparison that decides that of all. */
  private record QuantifiedTest(
      CompiledExpression test, long decidingValue, VectorBuilder operands, VectorBuilder elements)
      implements Implementation.Body {
    @Override
    public void append(Arguments row, DataType type, VectorBuilder output) {
      if (row.isNull(1)) {
        output.appendNull();
        return;
      }
      Vector operand = row.getVector(0);
      int operandBytes =
          operand instanceof ByteStringVector strings
              ? strings.getEnd(row.getRow()) - strings.getStart(row.getRow())
              : 0;
      boolean hasNull = false;
      operands.clear();
      for (ArrayReader reader = row.readArray(1); reader.hasNext(); ) {
        int count = readBatch(reader, operandBytes, elements);
        while (operands.getRowCount() < count) {
          operands.appendRow(operand, row.getRow());
        }
        LongVector results =
            (LongVector)
                BufferLimits.evaluateElements(
                    test, new Batch(count, operands.build(), elements.build()));
        for (int index = 0; index < count; index++) {
          if (results.isNull(index)) {
            hasNull = true;
          } else if (results.values()[index] == decidingValue) {
            ((LongVectorBuilder) output).append(decidingValue);
            return;
          }
        }
      }
      if (hasNull) {
        output.appendNull();
      } else {
        ((LongVectorBuilder) output).append(1 - decidingValue);
      }
    }
  }

  /**
   * Replaces {@code elements} with one or more of the next ones, and returns their count. Each
   * counts {@code addedBytes} more than its size.
   */
  private static int readBatch(ArrayReader reader, int addedBytes, VectorBuilder elements) {
    TimeSlice.checkpoint();
    elements.clear();
    long minRemainingBytes = (long) reader.getRemainingBytes() - MAX_BATCH_BYTES;
    do {
      reader.appendElement(elements);
      minRemainingBytes += addedBytes;
    } while (reader.hasNext()
        && elements.getRowCount() < MAX_BATCH_ELEMENT_COUNT
        && reader.getRemainingBytes() > minRemainingBytes);
    return elements.getRowCount();
  }

  /** Returns UTC if that changes nothing, so that sessions in all zones get equal plans. */
  private static ZoneId selectZone(ZoneId zone, Function<ZoneId, Expression> resolver) {
    return resolver.apply(zone).equals(resolver.apply(ZoneOffset.UTC)) ? ZoneOffset.UTC : zone;
  }

  private static Expression resolveCast(DataType source, DataType target, ZoneId zone) {
    return Casts.convert(createElementColumn(source), target.getElementType(), zone);
  }

  private static Expression resolveTest(String operator, List<Column> columns, ZoneId zone) {
    return Casts.castToBoolean(Functions.resolve(operator, List.copyOf(columns), zone), "ANY/ALL");
  }

  private static List<Column> createColumns(Expression operand, Expression array) {
    return List.of(new Column(0, "operand", operand.type()), createElementColumn(array.type()));
  }

  private static Column createElementColumn(DataType arrayType) {
    return new Column(1, "element", arrayType.getElementType());
  }

  private static ZoneId getZone(Call call) {
    return TimeZones.parse(getText(call.arguments().getLast()));
  }

  private static String getText(Expression constant) {
    return String.valueOf(((Constant) constant).bytesValue());
  }
}
