package dev.trivet.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.columnar.TrivetException;
import dev.trivet.io.external.StoreLocation;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Needs SeaweedFS: {@code weed} on the path, or the program in TRIVET_TEST_WEED. */
@Tag("external")
class S3BackupTest extends ModelFixture {
  private static final List<String> PORT_OPTIONS =
      List.of(
          "s3.port",
          "s3.port.grpc",
          "master.port",
          "master.port.grpc",
          "volume.port",
          "volume.port.grpc",
          "filer.port",
          "filer.port.grpc");

  @TempDir Path serverDirectory;
  private Process server;
  private Map<String, String> options;

  @BeforeEach
  void startServer() throws IOException {
    Path identities =
        Files.writeString(
            serverDirectory.resolve("s3.json"),
            """
        {"identities": [{"name": "test", "actions": ["Admin", "Read", "Write", "List"],
                         "credentials": [{"accessKey": "key", "secretKey": "secret"}]}]}""");
    List<String> command =
        new ArrayList<>(
            List.of(
                System.getenv().getOrDefault("TRIVET_TEST_WEED", "weed"),
                "server",
                "-s3",
                "-s3.config=" + identities,
                "-dir=" + serverDirectory,
                "-ip=127.0.0.1",
                "-ip.bind=127.0.0.1",
                "-s3.ip.bind=127.0.0.1",
                "-s3.port.iceberg=0",
                "-master.telemetry=false",
                "-master.peers=none",
                "-master.volumeSizeLimitMB=64",
                "-volume.max=32"));
    int port = FreePorts.findBasePort();
    PORT_OPTIONS.forEach(
        name -> command.add("-" + name + "=" + (port + PORT_OPTIONS.indexOf(name))));
    server =
        new ProcessBuilder(command)
            .directory(serverDirectory.toFile())
            .redirectErrorStream(true)
            .redirectOutput(serverDirectory.resolve("log").toFile())
            .start();
    options =
        Map.of(
            "endpoint_url",
            "http://127.0.0.1:" + port,
            "access_key_id",
            "key",
            "secret_access_key",
            "secret");
    InProcessCluster.waitUntil("SeaweedFS has created the bucket", this::tryCreateBucket);
  }

  @AfterEach
  void stopServer() throws InterruptedException {
    server.destroyForcibly().waitFor();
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

  /** A PUT without a key creates the bucket. */
  private boolean tryCreateBucket() {
    assertThat(server.isAlive()).isTrue();
    try {
      new StoreLocation("s3://backups", options)
          .openStore()
          .writeObject("", 0, InputStream.nullInputStream());
      return true;
    } catch (TrivetException _) {
      return false;
    }
  }

  private String createCall(String procedure) {
    return "CALL trivet.%s('s3://backups/daily copies/a+b/'%s)"
        .formatted(
            procedure,
            options.entrySet().stream()
                .map(option -> ", '" + option.getKey() + "=" + option.getValue() + "'")
                .collect(Collectors.joining()));
  }
}
