package dev.trivet.cluster;

import dev.trivet.pgwire.SqlClient;
import java.nio.file.Path;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BackupIsolationTest extends ClusterFixture {
  @Test
  void backupCountsAsAQueryOfEveryTable(@TempDir Path backupDirectory) throws SQLException {
    startCluster(1, 2);
    try (SqlClient archiver = new SqlClient(cluster.connect());
        SqlClient loader = new SqlClient(cluster.connect())) {
      loader.execute("CREATE TABLE events AS SELECT 1 AS id");
      String backupSql = "CALL trivet.backup('%s')".formatted(backupDirectory);

      archiver.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; " + backupSql);
      loader.execute("INSERT INTO events VALUES (2)");
      archiver.execute("DELETE FROM events; COMMIT");
      archiver.assertRows("TABLE events", "2");

      archiver.execute("BEGIN; " + backupSql);
      loader.execute("INSERT INTO events VALUES (3)");
      archiver.assertError("TRUNCATE events; COMMIT", "40001");
    }
  }
}
