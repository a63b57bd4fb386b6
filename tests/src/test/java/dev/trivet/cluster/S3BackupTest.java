package dev.trivet.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("external")
class S3BackupTest extends ModelFixture {
  @TempDir Path serverDirectory;
  private SeaweedServer server;

  @BeforeEach
  void startServer() throws IOException {
    server = new SeaweedServer(serverDirectory, "backups");
  }

  @AfterEach
  void stopServer() {
    server.close();
  }

  @Test
  void backupsWithSmallAndMultipartObjectsAreRestored() throws SQLException {
    startCluster(InProcessOptions.ofWorkers(3));
    TableModel model = new TableModel("t", new SplittableRandom(1));
    executeSql(model.createTable("BY (id)") + "; " + model.insertRows(5000));
    executeSql(
        "CREATE TABLE large AS SELECT 1 AS id, md5(i::text) FROM generate_series(1, 400000) s(i)");
    String digestQuery = "SELECT count(*), count(DISTINCT md5), max(md5) FROM large";
    String digest = selectValue(digestQuery);
    executeSql(createCall("backup"));
    executeSql(model.deleteRows(20) + "; " + model.insertRows(10));
    String[] counts = selectValue(createCall("backup")).split("\\|", -1);
    assertThat(Long.parseLong(counts[2])).isBetween(1L, 100_000L);
    assertThat(Long.parseLong(counts[3])).isGreaterThan(6_000_000);

    executeSql("DROP TABLE t, large");
    getClient()
        .assertError(
            createCall("restore").replace("=secret", "=wrong"), "58030", "SignatureDoesNotMatch");
    executeSql(createCall("restore"));
    assertDigest(model, "t", model.getRows());
    assertThat(getClient().selectRows("SELECT query FROM system.queries WHERE query LIKE 'CALL%'"))
        .hasSize(4)
        .noneMatch(query -> query.contains("secret"));
    getClient().assertRows(digestQuery, digest);
  }

  private String createCall(String procedure) {
    return "CALL trivet.%s('s3://backups/daily copies/a+b/'%s)"
        .formatted(procedure, server.formatArguments());
  }
}
