package dev.trivet.benchmark.memory;

import static dev.trivet.benchmark.memory.LargeStatement.runSql;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyIn;

/** Statements that leave large objects on the coordinator for as long as their session lasts. */
final class SessionObjects {
  /** Just below the documented limit of a query string. */
  static final int MAX_TEXT_LENGTH = 15_000_000;

  private static final byte[] COPY_DATA =
      ("7\t" + "x".repeat(97) + "\n").repeat(500).getBytes(UTF_8);

  enum Kind {
    PREPARED_STATEMENTS,
    CURSORS,
    UNCOMMITTED_VIEWS,
    UNCOMMITTED_ROWS,
    PARAMETERS,
    OPEN_COPY
  }

  private SessionObjects() {}

  /** Returns {@code count} objects of {@code length} bytes each. */
  static LargeStatement create(Kind kind, int count, int length) {
    String text = "x".repeat(kind == Kind.OPEN_COPY ? 0 : length);
    return new LargeStatement(
        "%s: %d of %d bytes".formatted(kind, count, length),
        1,
        connection -> {
          connection.setAutoCommit(false);
          if (kind == Kind.OPEN_COPY) {
            writeCopyData(connection, (long) count * length);
            return 0;
          }
          long sum = 0;
          for (int index = 0; index < count; index++) {
            sum += createObject(connection, kind, index, text);
          }
          return sum;
        },
        kind == Kind.OPEN_COPY ? 0 : count);
  }

  /** Creates one object, and returns the sum of a result that must be 1. */
  private static long createObject(Connection connection, Kind kind, int index, String text)
      throws SQLException {
    int valueLength = Math.min(text.length(), LongStringQueries.MAX_LENGTH / 2);
    return switch (kind) {
      case PREPARED_STATEMENTS ->
          runSql(connection, "PREPARE p%d AS SELECT length('%s'); SELECT 1".formatted(index, text));
      case CURSORS ->
          runSql(
              connection,
              "DECLARE c%1$d CURSOR FOR SELECT repeat('x', %2$d - i) FROM generate_series(1, 3) g(i); MOVE 1 IN c%1$d; SELECT 1"
                  .formatted(index, valueLength));
      case UNCOMMITTED_VIEWS ->
          runSql(
              connection, "CREATE VIEW v%d AS SELECT '%s' body; SELECT 1".formatted(index, text));
      case UNCOMMITTED_ROWS -> {
        try (PreparedStatement insert =
            connection.prepareStatement("INSERT INTO documents VALUES (7, ?)")) {
          insert.setString(1, text.substring(0, valueLength));
          yield insert.executeUpdate();
        }
      }
      case PARAMETERS, OPEN_COPY -> {
        try (PreparedStatement select =
            connection.prepareStatement("SELECT count(*) FROM labels WHERE k = 7 AND name < ?")) {
          select.setString(1, text);
          yield LargeStatement.sumValues(select.executeQuery());
        }
      }
    };
  }

  private static void writeCopyData(Connection connection, long bytes) throws SQLException {
    CopyIn copy =
        connection.unwrap(PGConnection.class).getCopyAPI().copyIn("COPY documents FROM STDIN");
    for (long writtenBytes = 0; writtenBytes < bytes; writtenBytes += COPY_DATA.length) {
      copy.writeToCopy(COPY_DATA, 0, COPY_DATA.length);
    }
    copy.flushCopy();
  }
}
