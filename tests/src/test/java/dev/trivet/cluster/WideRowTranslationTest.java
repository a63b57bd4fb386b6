package dev.trivet.cluster;

import dev.trivet.pgwire.SqlClient;
import java.nio.file.Path;
import java.sql.SQLException;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Uses real processes, because nodes in the test's JVM share its large heap. */
@Tag("external")
class WideRowTranslationTest {
  private static ProcessFixture fixture;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws Exception {
    fixture = ProcessFixture.start(directory, 2, 48_000_000, "");
  }

  @AfterAll
  static void stopCluster() {
    fixture.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"id", "body"})
  void repeatableReadDeletesWideRowsThatCompactionHasMoved(String keyName) throws SQLException {
    try (SqlClient client = fixture.openClient();
        SqlClient other = fixture.openClient()) {
      other.execute("DROP TABLE IF EXISTS t");
      other.execute("CREATE TABLE t (id int, body text) DISTRIBUTED BY (%s)".formatted(keyName));
      other.execute(
          "INSERT INTO t SELECT id, repeat(md5(id::text), 6000) FROM generate_series(1, 1000) id");
      long initialBytes = getStoredBytes(other);
      client.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM t");
      other.execute("DELETE FROM t WHERE id > 800");
      InProcessCluster.waitUntil(
          "the load is rewritten", () -> getStoredBytes(other) < initialBytes);

      client.execute("DELETE FROM t WHERE id <= 700; COMMIT");

      other.assertRows("SELECT count(*), min(id), max(id) FROM t", "100|701|800");
    }
  }

  private static long getStoredBytes(SqlClient client) {
    return Long.parseLong(client.selectRows("SELECT stored_bytes FROM system.tables").getFirst());
  }
}
