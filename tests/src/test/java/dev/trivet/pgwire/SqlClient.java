package dev.trivet.pgwire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.trivet.cluster.InProcessCluster;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyManager;

/** A pgjdbc connection with one-line queries and assertions. A row is its values joined by '|'. */
public record SqlClient(Connection connection) implements AutoCloseable {
  public static SqlClient connectAs(
      InProcessCluster cluster, int coordinatorIndex, String userName, String password)
      throws SQLException {
    int port =
        cluster
            .getConfig(cluster.getCoordinatorIds().get(coordinatorIndex))
            .coordinatorOptions()
            .sqlPort();
    return new SqlClient(
        DriverManager.getConnection(
            "jdbc:postgresql://127.0.0.1:" + port + "/trivet", userName, password));
  }

  public static List<String> readRows(ResultSet rows) throws SQLException {
    List<String> lines = new ArrayList<>();
    while (rows.next()) {
      StringJoiner line = new StringJoiner("|");
      for (int column = 1; column <= rows.getMetaData().getColumnCount(); column++) {
        line.add(rows.getString(column));
      }
      lines.add(line.toString());
    }
    return lines;
  }

  public static void assertFailure(ThrowingCallable action, String sqlState, String... parts) {
    SQLException error = catchThrowableOfType(SQLException.class, action);
    assertThat((Throwable) error).as("error %s", sqlState).isNotNull();
    assertThat(error.getSQLState()).as(error.getMessage()).isEqualTo(sqlState);
    List.of(parts).forEach(part -> assertThat(error.getMessage()).contains(part));
  }

  public void execute(String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }

  public List<String> selectRows(String sql) {
    try (Statement statement = connection.createStatement()) {
      return readRows(statement.executeQuery(sql));
    } catch (SQLException error) {
      throw new AssertionError(sql, error);
    }
  }

  public void assertRows(String sql, String... expected) {
    assertThat(selectRows(sql)).as(sql).containsExactly(expected);
  }

  public void assertError(String sql, String sqlState, String... messageParts) {
    assertFailure(() -> execute(sql), sqlState, messageParts);
  }

  public CopyManager getCopyManager() throws SQLException {
    return connection.unwrap(PGConnection.class).getCopyAPI();
  }

  @Override
  public void close() throws SQLException {
    connection.close();
  }
}
