package dev.trivet.cluster;

import dev.trivet.catalog.Catalog;
import dev.trivet.pgwire.SqlClient;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Owners and grants across an upgrade, coordinators and restarts. */
class AccessTest extends ClusterFixture {
  private static final String OWNERS_QUERY =
      "SELECT DISTINCT pg_get_userbyid(relowner) FROM pg_class WHERE relnamespace = 2200";

  @ParameterizedTest
  @ValueSource(strings = {"format-2-views", "format-4", "format-5"})
  void existingUsersKeepTheirRightsAfterAnUpgrade(String name) throws IOException, SQLException {
    copyDirectory(Path.of("src/test/stored-clusters", name), directory);
    startCluster(InProcessOptions.ofWorkers(2).withDiskCounts(2, 1));
    try (SqlClient operator = connectAs("operator");
        SqlClient writer = connectAs("writer")) {
      operator.assertRows(OWNERS_QUERY, "pg_legacy_owner");
      operator.execute(
          "CREATE USER plain PASSWORD 'plain-password'; GRANT SELECT ON layered TO plain");
      operator.execute("CREATE TABLE added AS SELECT 1 AS id");
      writer.execute(
          "ALTER TABLE prices RENAME TO former_prices; ALTER VIEW starred RENAME TO former_starred");
    }
    restartCoordinators();
    try (SqlClient writer = connectAs("writer");
        SqlClient analyst = connectAs("analyst");
        SqlClient plain = connectAs("plain")) {
      plain.assertRows("SELECT count(*) FROM layered", "3");
      plain.assertError("TABLE typed", "42501");
      plain.assertError("DROP TABLE scattered", "42501");
      analyst.assertRows("SELECT count(*) FROM typed, added", "24");
      analyst.assertError("DROP TABLE scattered", "42501");
      writer.execute("DROP TABLE scattered; ALTER TABLE typed ADD extra int; TRUNCATE added");
      writer.assertError("DROP TABLE added", "42501");
      writer.assertError("DROP TABLE former_prices", "2BP01");
    }
  }

  @Test
  void grantsHoldOnEveryCoordinatorAfterARestartFromASnapshot() throws IOException, SQLException {
    startCluster(3, 2);
    try (SqlClient administrator = new SqlClient(cluster.connect())) {
      administrator.execute(
          """
          CREATE ROLE team; CREATE USER plain PASSWORD 'plain-password' IN ROLE team;
          CREATE TABLE hidden AS SELECT 1 AS id; ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO team;
          CREATE VIEW shown AS TABLE hidden; CREATE TABLE revoked (id int);
          ALTER TABLE hidden RENAME TO renamed; COMMENT ON COLUMN shown.id IS 'Key'
          """);
      Catalog catalog = cluster.getCoordinator(cluster.waitForLeader()).getCatalog();
      for (String nodeId : cluster.getCoordinatorIds()) {
        while (listFiles(nodeId, ".*/snapshot\\.[0-9_]+").isEmpty()) {
          catalog.commitChanges(List.of());
        }
      }
      administrator.execute("REVOKE ALL ON revoked FROM team");
    }
    restartCoordinators();
    for (String nodeId : cluster.getCoordinatorIds()) {
      try (SqlClient client = new SqlClient(cluster.connect(nodeId))) {
        client.execute("CREATE OR REPLACE VIEW later AS SELECT 2; SET ROLE plain");
        client.assertRows(
            "SELECT *, col_description('shown'::regclass, 1) FROM shown, later", "1|2|Key");
        client.assertError("TABLE renamed", "42501");
        client.assertError("TABLE revoked", "42501");
      }
    }
  }

  private void restartCoordinators() {
    cluster.getCoordinatorIds().forEach(cluster::killNode);
    cluster.getCoordinatorIds().forEach(cluster::startNode);
    cluster.waitUntilReady();
  }

  private SqlClient connectAs(String userName) throws SQLException {
    return new SqlClient(
        DriverManager.getConnection(
            cluster.getJdbcUrl() + "&user=%1$s&password=%1$s-password".formatted(userName)));
  }
}
