package dev.trivet.loader;

import dev.hardwood.reader.ColumnReader;
import dev.hardwood.schema.ColumnSchema;
import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BatchGatherer;
import dev.trivet.columnar.ByteStringVector;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.LongVector;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.columnar.Vector;
import dev.trivet.columnar.VectorBuilder;
import dev.trivet.copy.ValueErrors;
import dev.trivet.expression.Casts;
import dev.trivet.expression.CompiledExpression;
import dev.trivet.expression.ExpressionCompiler;
import dev.trivet.expression.TextFormat;
import dev.trivet.expression.TypeRanges;
import dev.trivet.plan.Column;
import dev.trivet.storage.TableLayout.ColumnLayout;
import java.time.ZoneOffset;
import java.util.List;
import java.util.function.Function;

/** Converts one Parquet column to a table's column, by the rules of INSERT; a string is parsed. */
final class ColumnConverter {
  private final ColumnLayout column;
  private final ParquetDecoder decoder;
  private final Function<Batch, Vector> cast;

  ColumnConverter(ColumnSchema source, ColumnLayout column) {
    this.column = column;
    decoder = new ParquetDecoder(source);
    cast = decoder.getType().isString() ? createParser(column.type()) : createCast();
  }

  /** Converts the reader's current batch, which {@code firstRow} rows of the file precede. */
  Vector convert(ColumnReader reader, int rowCount, long firstRow) {
    Batch decoded = new Batch(rowCount, decoder.decode(reader, rowCount));
    Vector vector = decoded.getColumn(0);
    for (int row = 0; column.notNull() && vector.nulls() != null && row < rowCount; row++) {
      if (vector.isNull(row)) {
        throw ValueErrors.createNullViolation(getLocation(firstRow + row), column.name());
      }
    }
    try {
      return cast.apply(decoded);
    } catch (TrivetException error) {
      locateError(decoded, firstRow);
      throw error;
    }
  }

  /** Converts the rows one at a time, and throws the error of the first that fails. */
  private void locateError(Batch decoded, long firstRow) {
    BatchGatherer gatherer = new BatchGatherer(1);
    for (int row = 0; row < decoded.rowCount(); row++) {
      try {
        var _ = cast.apply(gatherer.gather(decoded, new int[] {row}, 1));
      } catch (TrivetException error) {
        throw ValueErrors.createInvalidValue(
            getLocation(firstRow + row),
            column.name(),
            formatValue(decoded.getColumn(0), row),
            error);
      }
    }
  }

  private String formatValue(Vector vector, int row) {
    DataType type = decoder.getType();
    return vector instanceof LongVector longs
            && type.isOrderedLong()
            && !TypeRanges.contains(type, longs.values()[row])
        ? Long.toString(longs.values()[row])
        : new TextFormat(type, ZoneOffset.UTC).format(vector, row);
  }

  private Function<Batch, Vector> createCast() {
    Column source = new Column(0, column.name(), decoder.getType());
    CompiledExpression expression =
        ExpressionCompiler.compile(
            Casts.castForAssignment(source, column.type(), column.name(), ZoneOffset.UTC),
            List.of(source));
    return batch -> {
      // A writer may store a value beyond the precision that it declares, or an infinite date.
      if (batch.getColumn(0) instanceof LongVector longs && source.type().isOrderedLong()) {
        checkRange(source.type(), longs, batch.rowCount());
      }
      return expression.evaluate(batch);
    };
  }

  private static void checkRange(DataType type, LongVector vector, int rowCount) {
    long minimum = TypeRanges.getMinimum(type);
    long maximum = TypeRanges.getMaximum(type);
    long[] values = vector.values();
    for (int row = 0; row < rowCount; row++) {
      if ((values[row] < minimum || values[row] > maximum) && !vector.isNull(row)) {
        throw new TrivetException(SqlState.NUMERIC_VALUE_OUT_OF_RANGE, type + " out of range");
      }
    }
  }

  private static Function<Batch, Vector> createParser(DataType type) {
    TextFormat format = new TextFormat(type, ZoneOffset.UTC);
    VectorBuilder builder = VectorBuilder.create(type);
    return batch -> {
      ByteStringVector strings = (ByteStringVector) batch.getColumn(0);
      builder.clear();
      for (int row = 0; row < batch.rowCount(); row++) {
        if (strings.isNull(row)) {
          builder.appendNull();
        } else {
          format.parse(strings.data(), strings.getStart(row), strings.getEnd(row), builder);
        }
      }
      return builder.build();
    };
  }

  private static String getLocation(long rowIndex) {
    return "row " + (rowIndex + 1);
  }
}
