package dev.trivet.session;

import static dev.trivet.pgwire.SqlClient.assertFailure;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.trivet.catalog.User;
import dev.trivet.cluster.InProcessCluster;
import dev.trivet.columnar.TrivetException;
import dev.trivet.io.Futures;
import dev.trivet.pgwire.SqlClient;
import dev.trivet.pgwire.SqlClientTestBase;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An administrator changes a user who has an open session. In SQL, @ is a prefix for the test. */
class RevokedAccessTest extends SqlClientTestBase {
  private static final AtomicInteger TEST_COUNT = new AtomicInteger();
  private static final String REPLACE_USER =
      "DROP USER @user; CREATE USER @user PASSWORD 'secret' SUPERUSER";

  private final String prefix = "revoked" + TEST_COUNT.incrementAndGet() + "_";
  private SqlClient user;

  @BeforeEach
  void createObjects() throws SQLException {
    client.execute(
        addPrefix(
            "CREATE TABLE @table AS SELECT id FROM generate_series(1, 3) id; CREATE USER @user PASSWORD 'secret'"));
    client.execute(addPrefix("CREATE ROLE @owner ROLE @user; ALTER TABLE @table OWNER TO @owner"));
    user = connectAs("@user", "secret");
  }

  @AfterEach
  void dropObjects() throws SQLException {
    user.close();
    client.execute(
        addPrefix("DROP TABLE IF EXISTS @table; DROP USER IF EXISTS @user, @role, @owner"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          SELECT 1 | CREATE USER @role PASSWORD 'secret' | 42704
          BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE @table | TABLE @table | 42704
          PREPARE reader AS TABLE @table | EXECUTE reader | 42704
          DECLARE reader CURSOR WITH HOLD FOR TABLE @table | FETCH reader | 42704
          BEGIN; CALL trivet.begin_load('@table') | CALL trivet.finish_load('') | 42704
          BEGIN; INSERT INTO @table VALUES (4) | COMMIT | 40001
          BEGIN; DROP TABLE @table | COMMIT | 40001
          """)
  void sessionDoesNotBecomeANewUserOfTheSameName(String firstSql, String lastSql, String sqlState)
      throws SQLException {
    user.execute(addPrefix(firstSql));
    client.execute(addPrefix(REPLACE_USER));
    user.assertError(addPrefix(lastSql), sqlState, addPrefix("@user"));
    client.assertRows(addPrefix("SELECT count(*) FROM @table"), "3");
  }

  @ParameterizedTest
  @CsvSource({
    "NOSUPERUSER, DROP USER IF EXISTS @role, 42501",
    "READ ONLY, TRUNCATE @table, 42501",
    "NOLOGIN, TABLE @table, 28000"
  })
  void oldSnapshotRetainsNoRevokedRight(String option, String sql, String sqlState)
      throws SQLException {
    client.execute(addPrefix("ALTER USER @user SUPERUSER"));
    user.execute(addPrefix("BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE @table"));
    client.execute(addPrefix("ALTER USER @user " + option));
    user.assertError(addPrefix(sql), sqlState);
  }

  /** The loop outlasts two of the coordinator's checks for revoked sessions. */
  @Test
  void revocationNeverCancelsTheEndOfATransaction() throws SQLException {
    client.execute(addPrefix(REPLACE_USER));
    long endNanos = System.nanoTime() + 1_100_000_000L;
    while (System.nanoTime() < endNanos) {
      user.execute("COMMIT;".repeat(2000));
    }
    user.assertError("SELECT 1", "42704");
  }

  @Test
  void passwordChangeDoesNotUndoADemotion() throws SQLException {
    client.execute(addPrefix("ALTER USER @user SUPERUSER"));
    user.execute(addPrefix("BEGIN; ALTER USER @user PASSWORD 'other'"));
    client.execute(addPrefix("ALTER USER @user NOSUPERUSER"));
    user.assertError("COMMIT", "40001");
    client.assertRows(addPrefix("SELECT rolsuper FROM pg_roles WHERE rolname = '@user'"), "f");
  }

  @Test
  void suspendedPortalReturnsNoMoreRows() throws SQLException {
    user.connection().setAutoCommit(false);
    try (Statement statement = user.connection().createStatement()) {
      statement.setFetchSize(1);
      ResultSet rows = statement.executeQuery(addPrefix("SELECT * FROM @table"));
      client.execute(addPrefix("DROP USER @user"));
      assertFailure(() -> SqlClient.readRows(rows), "42704");
    }
  }

  @Test
  void runningQueryEndsAndIsHiddenFromANewUserOfTheSameName() throws SQLException {
    user.execute("SET statement_timeout = '30s'");
    CompletableFuture<?> failure =
        CompletableFuture.runAsync(
            () -> user.assertError(ENDLESS_QUERY, "42704"), Thread::startVirtualThread);
    String errorQuery =
        addPrefix(
            "SELECT error FROM system.queries WHERE user_name = '@user' AND query LIKE 'SELECT count%'");
    InProcessCluster.waitUntil("the query runs", () -> !client.selectRows(errorQuery).isEmpty());
    client.execute(addPrefix("DROP USER @user; CREATE USER @user PASSWORD 'secret'"));
    Futures.await(failure);
    assertThat(client.selectRows(errorQuery).getFirst()).doesNotContain("timeout");
    try (SqlClient successor = connectAs("@user", "secret")) {
      successor.assertRows(errorQuery);
    }
  }

  @Test
  void roleLogsInOnlyWithTheLoginOption() throws SQLException {
    client.execute(addPrefix("CREATE ROLE @role PASSWORD 'secret'"));
    assertFailure(() -> connectAs("@role", "secret"), "28000", "not permitted to log in");
    client.assertRows(addPrefix("SELECT rolcanlogin FROM pg_roles WHERE rolname = '@role'"), "f");
    client.assertRows(addPrefix("SELECT 1 FROM pg_user WHERE usename = '@role'"));
    client.execute(addPrefix("ALTER ROLE @role LOGIN"));
    connectAs("@role", "secret").close();
    user.assertError(addPrefix("ALTER ROLE @user LOGIN"), "42501");
    client.assertError("ALTER ROLE trivet NOLOGIN", "55000", "the current user");
  }

  @ParameterizedTest
  @ValueSource(strings = {"md5a3556571e93b0d20722ba62be61e8c2d", "SCRAM-SHA-256$4096:c2FsdA==$a:b"})
  void refusesPasswordHashThatItCannotVerify(String hash) {
    for (String command : List.of("CREATE USER @role", "ALTER USER @user")) {
      client.assertError(addPrefix(command + " PASSWORD '" + hash + "'"), "0A000", "hash");
    }
  }

  @Test
  void limitsFailedLoginsOfOneUser() throws SQLException {
    List<String> sqlStates =
        Stream.generate(
                () -> catchThrowableOfType(SQLException.class, () -> connectAs("@user", "wrong")))
            .limit(40)
            .map(SQLException::getSQLState)
            .toList();
    assertThat(sqlStates.subList(0, 20)).containsOnly("28P01");
    assertThat(sqlStates).contains("53300");
    connectWith("").close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"simple", "extended"})
  void listsFailedStatementsWithoutTheirPasswords(String queryMode) throws SQLException {
    try (SqlClient session = connectAs("@user", "secret&preferQueryMode=" + queryMode)) {
      session.assertError("SELEC 1", "42601");
      session.assertError("ALTER USER trivet PASSWORD 'hidden'", "42501");
      session.assertError("CREATE USER other PASWORD 'hidden'", "42601");
      String failures = "SELECT query FROM system.queries WHERE state = 'failed'";
      session.assertRows(
          failures + " ORDER BY query_id",
          "SELEC 1",
          "ALTER USER [redacted]",
          "CREATE USER [redacted]");
      session.assertRows(failures + " AND error LIKE '%hidden%'");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {REPLACE_USER, "ALTER USER @user PASSWORD 'other'"})
  void changeDuringAuthenticationOpensNoSession(String sql) throws SQLException {
    SessionManager sessions = cluster.getCoordinator("coordinator-0").getSessions();
    User authenticatedUser = sessions.findUser(addPrefix("@user")).orElseThrow();
    client.execute(addPrefix(sql));
    assertThatThrownBy(() -> sessions.openSession(authenticatedUser, "trivet", Map.of(), null))
        .isInstanceOf(TrivetException.class)
        .hasMessageFindingMatch("was dropped|changed during the login");
  }

  private SqlClient connectAs(String userName, String password) throws SQLException {
    return connectWith(addPrefix("&user=" + userName + "&password=" + password));
  }

  private String addPrefix(String text) {
    return text.replace("@", prefix);
  }
}
