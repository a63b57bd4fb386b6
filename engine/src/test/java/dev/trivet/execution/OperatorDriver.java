package dev.trivet.execution;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BatchBuilder;
import dev.trivet.columnar.BatchSink;
import dev.trivet.columnar.ByteStringVector;
import dev.trivet.columnar.Bytes;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.Decimals;
import dev.trivet.columnar.Domain;
import dev.trivet.columnar.Field;
import dev.trivet.columnar.Interval;
import dev.trivet.columnar.LongVector;
import dev.trivet.columnar.Vector;
import dev.trivet.expression.value.Constants;
import dev.trivet.plan.Column;
import dev.trivet.plan.Expression.Constant;
import dev.trivet.plan.PlanNode;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;

/** Runs an operator on rows of Long, Double, BigDecimal, String, Interval and null values. */
public final class OperatorDriver {
  private OperatorDriver() {}

  /** Returns an input node that only declares its columns. */
  public static PlanNode createInput(List<Column> columns) {
    return new PlanNode.Values(columns, List.of());
  }

  public static List<Field> createUnboundedFields(List<Column> columns) {
    return columns.stream().map(column -> new Field(column.type(), Domain.ANY)).toList();
  }

  /** Pushes {@code rows} in reused batches, and checks that the operator releases everything. */
  public static List<List<Object>> run(
      PlanNode.Unary node,
      List<List<Object>> rows,
      TestOperatorContext context,
      UnaryOperator<BatchSink> factory) {
    Collector collector =
        new Collector(Column.getTypes(node.outputs()), context.getBatchRowCount());
    BatchSink operator = factory.apply(collector);
    List<DataType> types = Column.getTypes(node.input().outputs());
    BatchBuilder builder = new BatchBuilder(types);
    for (int i = 0; i < rows.size() && operator.needsInput(); i++) {
      for (int column = 0; column < types.size(); column++) {
        Constants.append(
            toConstant(types.get(column), rows.get(i).get(column)), builder.getColumn(column));
      }
      builder.endRow();
      if (builder.getRowCount() == context.getBatchRowCount() || i == rows.size() - 1) {
        operator.accept(builder.build());
        builder.clear();
      }
    }
    operator.finish();
    assertThat(collector.finishCount).isOne();
    context.assertReleased();
    return collector.rows;
  }

  private static Constant toConstant(DataType type, Object value) {
    return switch (value) {
      case null -> Constant.ofNull(type);
      case Double number -> Constants.ofDouble(number);
      case BigDecimal number -> Constants.ofDecimal(type, number);
      case String text -> Constant.ofString(type, text);
      case Interval interval -> Constants.ofInterval(interval);
      default -> Constant.ofLong(type, (Long) value);
    };
  }

  private static Object readValue(DataType type, Vector vector, int row) {
    if (vector.isNull(row)) {
      return null;
    }
    return switch (type.kind()) {
      case DECIMAL, NUMERIC -> Decimals.read(type, vector, row);
      case REAL, DOUBLE -> Double.longBitsToDouble(((LongVector) vector).values()[row]);
      case INTERVAL -> Interval.read((ByteStringVector) vector, row);
      case CHAR, VARCHAR, TEXT -> new Bytes(((ByteStringVector) vector).copyValue(row)).toString();
      default -> ((LongVector) vector).values()[row];
    };
  }

  private static final class Collector implements BatchSink {
    final List<DataType> types;
    final int batchRowCount;
    final List<List<Object>> rows = new ArrayList<>();
    int finishCount;

    Collector(List<DataType> types, int batchRowCount) {
      this.types = types;
      this.batchRowCount = batchRowCount;
    }

    @Override
    public void accept(Batch batch) {
      assertThat(batch.rowCount()).isBetween(1, batchRowCount);
      for (int row = 0; row < batch.rowCount(); row++) {
        List<Object> values = new ArrayList<>();
        for (int column = 0; column < types.size(); column++) {
          values.add(readValue(types.get(column), batch.getColumn(column), row));
        }
        rows.add(values);
      }
    }

    @Override
    public void finish() {
      finishCount++;
    }
  }
}
