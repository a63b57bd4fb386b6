package dev.trivet.benchmark;

import static java.util.stream.Collectors.joining;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;

/** Embedded in-memory DuckDB databases, each with bounded memory and temporary space. */
public final class DuckDb {
  /** System properties that replace the limits of all databases that are open at one time. */
  private static final String MEMORY_PROPERTY = "trivet.duckdb.memoryBytes";

  private static final String TEMPORARY_SPACE_PROPERTY = "trivet.duckdb.temporaryBytes";

  private static final double MEMORY_FRACTION = 0.4;
  private static final double FREE_SPACE_FRACTION = 0.5;

  /** One thread needs this much to write a slice. */
  private static final long MIN_MEMORY_BYTES = 512L << 20;

  private DuckDb() {}

  /** Opens an empty database that spills to {@code temporaryDirectory} and downloads nothing. */
  static Connection open(Path temporaryDirectory) throws SQLException {
    return open(temporaryDirectory, 1);
  }

  /** Opens one of {@code databaseCount} databases that share the limits. */
  static Connection open(Path temporaryDirectory, int databaseCount) throws SQLException {
    long machineBytes =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
    long freeBytes = temporaryDirectory.resolveSibling(".").toFile().getUsableSpace();
    long memoryBytes = Long.getLong(MEMORY_PROPERTY, (long) (MEMORY_FRACTION * machineBytes));
    long temporaryBytes =
        Long.getLong(TEMPORARY_SPACE_PROPERTY, (long) (FREE_SPACE_FRACTION * freeBytes));
    return connect(
        Math.max(MIN_MEMORY_BYTES, memoryBytes / databaseCount),
        temporaryDirectory.toString(),
        temporaryBytes / databaseCount);
  }

  /** Opens an empty database whose statements fail once they need over {@code memoryBytes}. */
  public static Connection openWithoutSpills(long memoryBytes) throws SQLException {
    return connect(memoryBytes, "", 0);
  }

  private static Connection connect(long memoryBytes, String spillPath, long temporaryBytes)
      throws SQLException {
    Connection connection = DriverManager.getConnection("jdbc:duckdb:");
    Jdbc.execute(connection, "SET autoinstall_known_extensions = false");
    Jdbc.execute(connection, "SET memory_limit = '" + memoryBytes + " bytes'");
    Jdbc.execute(connection, "SET temp_directory = " + Jdbc.quoteLiteral(spillPath));
    Jdbc.execute(connection, "SET max_temp_directory_size = '" + temporaryBytes + " bytes'");
    // PostgreSQL's meaning of ORDER BY and of "/".
    Jdbc.execute(connection, "SET default_null_order = 'nulls_last_on_asc_first_on_desc'");
    Jdbc.execute(connection, "SET integer_division = true");
    return connection;
  }

  static String getVersion() {
    try (Connection connection = openWithoutSpills(MIN_MEMORY_BYTES)) {
      return Jdbc.queryStrings(connection, "SELECT version()").getFirst();
    } catch (SQLException error) {
      throw new IllegalStateException("cannot start DuckDB", error);
    }
  }

  /** Returns a query for all rows of the Parquet {@code files}. */
  static String formatScan(List<Path> files) {
    return files.stream()
        .map(Jdbc::quoteLiteral)
        .collect(joining(", ", "FROM read_parquet([", "])"));
  }

  public static void writeParquet(Connection connection, String table, Path file)
      throws SQLException {
    Jdbc.execute(
        connection,
        "COPY " + table + " TO " + Jdbc.quoteLiteral(file) + " (FORMAT parquet, COMPRESSION zstd)");
  }
}
