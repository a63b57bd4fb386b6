package dev.trivet.cluster;

import dev.trivet.pgwire.SqlClient;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;

/** A REPEATABLE READ transaction reads objects that were dropped after its snapshot. */
class DroppedObjectAccessTest extends ClusterFixture {
  @Test
  void dropRestoresNoRevokedPrivilege() throws SQLException {
    startCluster(1, 2);
    try (SqlClient admin = new SqlClient(cluster.connect())) {
      admin.execute("CREATE USER ann PASSWORD 'secret'");
      try (SqlClient ann = SqlClient.connectAs(cluster, 0, "ann", "secret")) {
        beginReading(admin, ann);
        admin.execute("DROP SCHEMA s CASCADE");
        ann.assertRows("TABLE s.prices UNION ALL TABLE s.report", "1", "1");

        beginReading(admin, ann);
        admin.execute("REVOKE SELECT ON s.prices FROM ann; DROP TABLE s.prices CASCADE");
        ann.assertError("TABLE s.prices", "42501");

        beginReading(admin, ann);
        admin.execute("REVOKE SELECT ON s.report FROM ann; DROP TABLE s.prices CASCADE");
        ann.assertRows("TABLE s.prices", "1");
        ann.assertError("TABLE s.report", "40001", "may have been revoked");

        beginReading(admin, ann);
        admin.execute("REVOKE USAGE ON SCHEMA s FROM ann; DROP SCHEMA s CASCADE");
        ann.assertError("TABLE s.prices", "40001");

        disableRetention();
        beginReading(admin, ann);
        admin.execute("REVOKE SELECT ON s.prices FROM ann; DROP TABLE s.prices CASCADE");
        ann.assertError("TABLE s.prices", "40001");
      }
    }
  }

  private static void beginReading(SqlClient admin, SqlClient reader) throws SQLException {
    admin.execute(
        """
        DROP SCHEMA IF EXISTS s CASCADE; CREATE SCHEMA s; GRANT USAGE ON SCHEMA s TO ann;
        CREATE TABLE s.prices AS SELECT 1 AS price; CREATE VIEW s.report AS TABLE s.prices;
        GRANT SELECT ON s.prices, s.report TO ann\
        """);
    reader.execute("ROLLBACK; BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1");
  }
}
