package dev.trivet.session;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.trivet.loader.FileLoader;
import dev.trivet.loader.FileOptions;
import dev.trivet.loader.LoadRequest;
import dev.trivet.pgwire.SqlClient;
import dev.trivet.pgwire.SqlClientTestBase;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What PostgreSQL has no equivalent of, or does with locks. In SQL, @ is a prefix for the test. */
class PrivilegeTest extends SqlClientTestBase {
  private static final AtomicInteger TEST_COUNT = new AtomicInteger();

  private final String prefix = "privilege" + TEST_COUNT.incrementAndGet() + "_";
  private SqlClient user;

  @BeforeEach
  void createObjects() throws SQLException {
    client.execute(
        addPrefix(
            """
        CREATE USER @user PASSWORD 'secret'; CREATE ROLE @role; CREATE ROLE @other; GRANT @role TO @user;
        CREATE SCHEMA @s; GRANT ALL ON SCHEMA @s TO @user; CREATE TABLE @s.t AS SELECT 1 AS id\
        """));
    user = connectWith(getLogin());
  }

  @AfterEach
  void dropObjects() throws SQLException {
    user.close();
    client.execute(
        addPrefix(
            "DROP SCHEMA IF EXISTS @s CASCADE; DROP OWNED BY @user; DROP USER IF EXISTS @user, @role, @other"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          INSERT INTO @s.t VALUES (2) | REVOKE INSERT ON @s.t FROM @role
          INSERT INTO @s.t VALUES (2) | REVOKE USAGE ON SCHEMA @s FROM @user
          DELETE FROM @s.t | REVOKE @role FROM @user
          UPDATE @s.t SET id = id + 1 | REVOKE SELECT ON @s.t FROM @role
          TRUNCATE @s.t | REVOKE TRUNCATE ON @s.t FROM @role
          DROP TABLE @s.t | ALTER TABLE @s.t OWNER TO @other
          GRANT ALL ON @s.t TO @user | ALTER TABLE @s.t OWNER TO @other
          CREATE TABLE @s.u (id int) | REVOKE CREATE ON SCHEMA @s FROM @user
          CREATE TABLE @s.u AS TABLE @s.t | REVOKE SELECT ON @s.t FROM @role
          """)
  void refusesCommitAfterARevocation(String sql, String revocation) throws SQLException {
    client.execute(addPrefix("ALTER TABLE @s.t OWNER TO @role"));
    user.execute(addPrefix("BEGIN; " + sql));
    client.execute(addPrefix(revocation));

    user.assertError("COMMIT", "40001", "revoked a privilege");
    client.assertRows(addPrefix("TABLE @s.t"), "1");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          GRANT SELECT ON @s.t TO @user | GRANT INSERT ON @s.t TO @role
          GRANT SELECT ON @s.t TO @user | DROP TABLE @s.t; CREATE TABLE @s.t (secret text)
          GRANT SELECT ON @s.t TO @user | ALTER TABLE @s.t RENAME TO u
          GRANT SELECT ON @s.t TO @other | DROP ROLE @other
          GRANT SELECT ON @s.t TO @other | DROP ROLE @other; CREATE ROLE @other
          GRANT @other TO @user | DROP ROLE @other; CREATE ROLE @other
          GRANT USAGE ON SCHEMA @s TO @role | REVOKE ALL ON SCHEMA @s FROM @user
          ALTER TABLE @s.t SET SCHEMA public | GRANT INSERT ON @s.t TO @role
          ALTER TABLE @s.t RENAME TO u; GRANT SELECT ON @s.u TO @user | GRANT INSERT ON @s.t TO @role
          DROP SCHEMA @s CASCADE | CREATE TABLE @s.u (id int)
          DROP SCHEMA @s CASCADE | INSERT INTO @s.t VALUES (2)
          CREATE TABLE @s.u (id int) | DROP SCHEMA @s CASCADE
          """)
  void refusesCommitThatWouldOverwriteAnUnseenChange(String sql, String concurrentSql)
      throws SQLException {
    client.execute(addPrefix("BEGIN; " + sql));
    try (SqlClient other = connectWith("")) {
      other.execute(addPrefix(concurrentSql));
    }

    client.assertError("COMMIT", "40001", "another transaction has", prefix);
  }

  @ParameterizedTest
  @ValueSource(strings = {"system.tables", "system.columns", "system.loads"})
  void showsStatisticsOnlyWithAPrivilege(String table) throws SQLException {
    String sql =
        addPrefix(
            "SELECT count(*), (SELECT reltuples FROM pg_class WHERE oid = '@s.t'::regclass) FROM "
                + table
                + " WHERE table_name = '@s.t'");
    user.assertRows(sql, "0|-1");

    client.execute(addPrefix("GRANT SELECT ON @s.t TO @user"));

    user.assertRows(sql, "1|1");
  }

  @Test
  void oldSnapshotRetainsNoPrivilegeOnARenamedTable() throws SQLException {
    client.execute(addPrefix("GRANT SELECT ON @s.t TO @user"));
    user.execute(addPrefix("BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE @s.t"));
    client.execute(addPrefix("ALTER TABLE @s.t RENAME TO u; REVOKE ALL ON @s.u FROM @user"));

    user.assertError(addPrefix("TABLE @s.t"), "42501");
  }

  @Test
  void loadsAndWithdrawsFilesOnlyWithPrivileges(@TempDir Path directory)
      throws IOException, SQLException {
    List<Path> files = List.of(Files.writeString(directory.resolve("rows.csv"), "id\n2\n"));
    String url = cluster.getUrl().replaceFirst("//.*@", addPrefix("//@user:secret") + "@");
    LoadRequest request =
        new LoadRequest(url, addPrefix("@S.t"), files, prefix, false, FileOptions.DEFAULT, 1);
    assertThatThrownBy(() -> FileLoader.load(request))
        .hasMessageContaining("permission denied for table");

    client.execute(addPrefix("GRANT INSERT ON @s.t TO @user"));
    FileLoader.load(request);
    FileLoader.load(
        new LoadRequest(
            url, addPrefix("@s.\"New.Rows\""), files, null, true, FileOptions.DEFAULT, 1));

    user.assertError(addPrefix("CALL trivet.withdraw_load('@')"), "42501");
    client.assertRows(addPrefix("TABLE @s.t ORDER BY 1"), "1", "2");
    user.assertRows(addPrefix("TABLE @s.\"New.Rows\""), "2");
  }

  @Test
  void publicOwnerGainsNothingByReplacingAView() throws SQLException {
    client.execute(addPrefix("CREATE VIEW @v AS SELECT 0 AS id; GRANT pg_public_owner TO @user"));

    user.assertError(addPrefix("CREATE OR REPLACE VIEW @v AS TABLE @s.t"), "42501");
    user.execute(addPrefix("CREATE OR REPLACE VIEW @v AS SELECT 2 AS id; DROP VIEW @v"));
  }

  @Test
  void readOnlyUserWritesNothingDespiteOwnership() throws SQLException {
    client.execute(addPrefix("ALTER TABLE @s.t OWNER TO @user; ALTER USER @user READ ONLY"));

    for (String sql :
        List.of(
            "INSERT INTO @s.t VALUES (2)",
            "DROP TABLE @s.t",
            "CREATE VIEW @s.v AS SELECT 1",
            "GRANT ALL ON @s.t TO PUBLIC")) {
      user.assertError(addPrefix(sql), "42501", "read-only");
    }
  }

  private String getLogin() {
    return addPrefix("&user=@user&password=secret");
  }

  private String addPrefix(String text) {
    return text.replace("@", prefix);
  }
}
