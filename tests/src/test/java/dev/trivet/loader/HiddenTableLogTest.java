package dev.trivet.loader;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.trivet.cluster.FakeS3Server;
import dev.trivet.knownbugs.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Files of a table whose log the loader cannot see. */
class HiddenTableLogTest extends LoadTestBase {
  private static final String UUID = "5f1c2b7e-8a34-4d06-9c51-0e7b3a6d2f48";

  @Test
  void refusesIcebergFileOutsideItsRoot() throws SQLException {
    client.execute("CREATE TABLE orders (id int)");
    String query = "SELECT 1 AS id";
    for (Path file :
        List.of(
            writeParquet("renamed", query, "KV_METADATA {'iceberg.schema': '{}'}"),
            writeParquet("00000-0-" + UUID, query, "FIELD_IDS {id: 1}"))) {
      assertThat(failLoad("orders", file)).contains("written for an Iceberg table");
      loadFiles("--ignore-table-log", "orders", file);
    }
    loadFiles(
        "orders",
        writeParquet("00000-1-" + UUID, query, ""),
        writeParquet("plain", query, "FIELD_IDS {id: 1}"));
    client.assertRows("SELECT count(*) FROM orders", "4");
  }

  /** The loader reads the same names and bytes as without the table. */
  @Test
  void refusesAdoptedFileOutsideItsTableRoot() throws IOException, SQLException {
    client.execute("CREATE TABLE adopted (id int)");
    Path file = writeParquet("adopted", "SELECT 1 AS id", "");
    Files.createDirectories(directory.resolve("warehouse/metadata"));
    writeFile("warehouse/metadata/v1.metadata.json", "{}");
    writeFile("warehouse/metadata/manifest.avro", file.toString());
    ExpectedFailure.assertBugShows(
        801,
        "expected: 1\\s+but was: 0",
        () -> assertThat(failLoad("adopted", file)).contains("superseded"));
  }

  @Test
  void refusesTableFileNameIfTheListingOfItsLogIsDenied() throws IOException {
    try (FakeS3Server server = new FakeS3Server()) {
      byte[] content = "id\n1\n".getBytes(UTF_8);
      server.getObjects().put("table/day=1/part-00000-" + UUID + "-c000.parquet", content);
      server.getObjects().put("table/day=2/a.csv", content);
      createDownload(server).addArgument("s3://bucket/table/day=1/");
      server.setInterceptor(
          request ->
              !request.query().getOrDefault("prefix", request.key()).startsWith("table/day=")
                  && request.sendError(403, "AccessDenied"));
      assertThatThrownBy(() -> createDownload(server).addArgument("s3://bucket/table/day=1/"))
          .hasMessageContainingAll("table/_delta_log is denied", "--ignore-table-log");
      createDownload(server).addArgument("s3://bucket/table/day=2/");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "_delta_log/00000000000000000000.json",
        "_delta_log/_last_checkpoint",
        "metadata/version-hint.text",
        ".hoodie/hoodie.properties"
      })
  void refusesAdoptedFileIfItsLogCanBeReadButNotListed(String logName) throws IOException {
    try (FakeS3Server server = new FakeS3Server()) {
      server.getObjects().put("table/day=1/a.parquet", new byte[1]);
      server.setInterceptor(
          request ->
              !request.query().getOrDefault("prefix", "table/day=").startsWith("table/day=")
                  && request.sendError(403, "AccessDenied"));
      createDownload(server).addArgument("s3://bucket/table/day=1/");
      server.getObjects().put("table/" + logName, new byte[1]);
      assertThatThrownBy(() -> createDownload(server).addArgument("s3://bucket/table/day=1/"))
          .hasMessageContainingAll("may be superseded", "--ignore-table-log");
    }
  }

  private S3Download createDownload(FakeS3Server server) {
    return new S3Download(directory, server.locatePrefix("").options(), true, LoadListener.NONE);
  }
}
