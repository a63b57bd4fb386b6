package dev.trivet.benchmark.generator;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.trivet.benchmark.Jdbc;
import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BatchReader;
import dev.trivet.columnar.ByteStringVector;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.LongVector;
import dev.trivet.columnar.Vector;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.StringJoiner;
import org.duckdb.DuckDBColumnType;
import org.duckdb.DuckDBDataChunkWriter;
import org.duckdb.DuckDBFunctions;
import org.duckdb.DuckDBTableFunction;
import org.duckdb.DuckDBTableFunctionBindInfo;
import org.duckdb.DuckDBTableFunctionBuilder;
import org.duckdb.DuckDBTableFunctionCallInfo;
import org.duckdb.DuckDBTableFunctionInitInfo;
import org.duckdb.DuckDBWritableVector;

/**
 * Streams generated rows into DuckDB. A table function returns each column as BIGINT or VARCHAR,
 * which needs no object for a number, and a view converts them to the table's types.
 */
public final class DuckDbView implements DuckDBTableFunction<IdRange, BatchReader, Void> {
  private final TableGenerator generator;
  private final IdRange ids;

  private DuckDbView(TableGenerator generator, IdRange ids) {
    this.generator = generator;
    this.ids = ids;
  }

  /** Defines a view with the table's name and the rows of {@code ids}, in their order. */
  public static void defineView(Connection duckDb, TableGenerator generator, IdRange ids)
      throws SQLException {
    String functionName = "generate_" + generator.getTableName();
    try (DuckDBTableFunctionBuilder builder = DuckDBFunctions.tableFunction()) {
      builder.withName(functionName).withFunction(new DuckDbView(generator, ids)).register(duckDb);
    }
    List<String> names = generator.getColumnNames();
    List<DataType> types = generator.getColumnTypes();
    StringJoiner columns = new StringJoiner(", ");
    for (int index = 0; index < names.size(); index++) {
      columns.add(formatConversion(names.get(index), types.get(index)) + " AS " + names.get(index));
    }
    Jdbc.execute(
        duckDb,
        "CREATE VIEW %s AS SELECT %s FROM %s()"
            .formatted(generator.getTableName(), columns, functionName));
  }

  @Override
  public IdRange bind(DuckDBTableFunctionBindInfo info) {
    List<String> names = generator.getColumnNames();
    List<DataType> types = generator.getColumnTypes();
    for (int index = 0; index < names.size(); index++) {
      info.addResultColumn(
          names.get(index),
          types.get(index).isLong() ? DuckDBColumnType.BIGINT : DuckDBColumnType.VARCHAR);
    }
    return ids;
  }

  @Override
  public BatchReader init(DuckDBTableFunctionInitInfo info) {
    info.setMaxThreads(1);
    return generator.openReader(ids);
  }

  @Override
  public long apply(DuckDBTableFunctionCallInfo info, DuckDBDataChunkWriter output) {
    Batch batch = info.<BatchReader>getInitData().read();
    if (batch == null) {
      return 0;
    }
    for (int index = 0; index < batch.columns().length; index++) {
      copyColumn(batch.getColumn(index), batch.rowCount(), output.vector(index));
    }
    return batch.rowCount();
  }

  private static String formatConversion(String name, DataType type) {
    return switch (type.kind()) {
      case DATE -> "DATE '1970-01-01' + " + name + "::INTEGER";
      case TIMESTAMP -> "make_timestamp(" + name + ")";
      case DECIMAL -> "(" + name + "::DECIMAL(15, 0) * 0.01)::" + type;
      default -> name + "::" + type.kind();
    };
  }

  private static void copyColumn(Vector column, int rowCount, DuckDBWritableVector output) {
    if (column instanceof LongVector numbers) {
      for (int row = 0; row < rowCount; row++) {
        if (numbers.isNull(row)) {
          output.setNull(row);
        } else {
          output.setLong(row, numbers.values()[row]);
        }
      }
      return;
    }
    ByteStringVector strings = (ByteStringVector) column;
    String[] texts = new String[rowCount];
    for (int row = 0; row < rowCount; row++) {
      if (!strings.isNull(row)) {
        int start = strings.getStart(row);
        texts[row] = new String(strings.data(), start, strings.getEnd(row) - start, UTF_8);
      }
    }
    output.setStrings(0, texts);
  }
}
