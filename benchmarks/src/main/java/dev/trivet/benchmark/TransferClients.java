package dev.trivet.benchmark;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.trivet.loader.SqlUrl;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;

/** The clients that {@link TransferBenchmark} times. */
record TransferClients(String url, String python) {
  private static final int FETCH_ROW_COUNT = 10_000;
  private static final String QUANTITY = "quantity";
  private static final String PSYCOPG_SCRIPT =
      """
      import os, sys, psycopg
      with psycopg.connect(os.environ["DATABASE_URL"]) as connection:
          cursor = connection.execute("SELECT * FROM " + sys.argv[1])
          index = [column.name for column in cursor.description].index("quantity")
          print(sum(row[index] for row in cursor))
      """;

  void importThroughPsql(String table, Path file) throws IOException {
    runPsql("\\copy %s FROM %s CSV HEADER".formatted(table, Jdbc.quoteLiteral(file)));
  }

  void exportThroughPsql(String table, Path file) throws IOException {
    runPsql("\\copy %s TO %s CSV HEADER".formatted(table, Jdbc.quoteLiteral(file)));
  }

  /** Reads every value as an object, and returns the sum of the quantities. */
  long fetchThroughJdbc(String table) throws SQLException {
    try (Connection connection = Jdbc.disableResultCache(SqlUrl.parse(url).connect());
        Statement statement = connection.createStatement()) {
      // pgjdbc fetches in portions only inside a transaction.
      connection.setAutoCommit(false);
      statement.setFetchSize(FETCH_ROW_COUNT);
      ResultSet rows = statement.executeQuery("SELECT * FROM " + table);
      int quantityColumn = rows.findColumn(QUANTITY);
      int columnCount = rows.getMetaData().getColumnCount();
      long sum = 0;
      while (rows.next()) {
        for (int column = 1; column <= columnCount; column++) {
          Object value = rows.getObject(column);
          sum += column == quantityColumn ? ((Number) value).longValue() : 0;
        }
      }
      return sum;
    }
  }

  /** Converts every row to a tuple, and returns the sum of the quantities. */
  long fetchThroughPsycopg(String table) throws IOException {
    return Long.parseLong(runProgram(python, "-c", PSYCOPG_SCRIPT, table).strip());
  }

  private void runPsql(String command) throws IOException {
    runProgram("psql", "-qX", "-v", "ON_ERROR_STOP=1", "-c", command, url);
  }

  private String runProgram(String... command) throws IOException {
    ProcessBuilder builder = new ProcessBuilder(command).redirectErrorStream(true);
    builder.environment().put("DATABASE_URL", url);
    builder.environment().put("PGOPTIONS", "-c trivet.result_cache=off");
    Process process = builder.start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    if (process.onExit().join().exitValue() != 0) {
      throw new IOException(command[0] + " failed: " + output.strip());
    }
    return output;
  }
}
