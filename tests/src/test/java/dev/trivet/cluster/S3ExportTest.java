package dev.trivet.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.github.davidmoten.aws.lw.client.Client;
import dev.trivet.columnar.SqlState;
import dev.trivet.io.external.StoreLocation;
import dev.trivet.loader.LoadListener;
import dev.trivet.loader.LoadRequest;
import dev.trivet.loader.StagedInputs;
import java.io.IOException;
import java.io.InputStream;
import java.sql.SQLException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("external")
class S3ExportTest extends ExportFixture {
  @Test
  void restartedExportPublishesOneAttemptAndHidesItsCredentials() throws SQLException, IOException {
    startCluster(InProcessOptions.ofWorkers(2).withMemoryBytes(256_000_000));
    executeSql(
        "CREATE TABLE source AS SELECT id, md5(id::text) || md5((-id)::text) AS note FROM generate_series(1, 400000) id");
    try (SeaweedServer server = new SeaweedServer(outputDirectory, "lake")) {
      StoreLocation location = new StoreLocation("s3://lake/a b/out", server.getOptions());
      String call = createCall(location, "TABLE source");
      getClient()
          .assertError(call.replace("=secret", "=secret-wrong"), "58030", "SignatureDoesNotMatch");

      List<String> visibleNames = new CopyOnWriteArrayList<>();
      AtomicInteger uploadCount = new AtomicInteger();
      Set<Long> attemptIds =
          failAfterFirstUpload(
              "worker-0",
              SqlState.CONNECTION_FAILURE,
              () -> {
                visibleNames.addAll(location.openStore().listObjects(""));
                uploadCount.set(countUploads(server));
              });
      String counts = selectValue(call);
      assertThat(attemptIds).hasSizeGreaterThan(1);
      assertThat(uploadCount).hasPositiveValue();
      assertThat(visibleNames).singleElement().asString().startsWith("_INCOMPLETE-");
      assertComplete(location, counts);
      assertThat(parseCount(counts, SIZE_INDEX) / parseCount(counts, FILE_COUNT_INDEX))
          .isGreaterThan(5 << 20);
      InProcessCluster.waitUntil("no upload is left", () -> countUploads(server) == 0);
      getClient().assertError(call, "58P02");

      executeSql("CREATE TABLE loaded (id int, note text)");
      var _ =
          StagedInputs.loadArguments(
              LoadRequest.of(cluster.getUrl(), "loaded", List.of()),
              List.of(location.path()),
              InputStream.nullInputStream(),
              server.getOptions(),
              LoadListener.NONE);
      getClient()
          .assertRows(
              "(TABLE source EXCEPT ALL TABLE loaded) UNION ALL (TABLE loaded EXCEPT ALL TABLE source)");
      for (String table : List.of("system.queries", "system.query_history")) {
        assertThat(
                getClient()
                    .selectRows(
                        "SELECT * FROM " + table + " WHERE query LIKE 'CALL trivet.export%'"))
            .hasSize(3)
            .noneMatch(row -> row.contains("secret"));
      }
    }
  }

  private static int countUploads(SeaweedServer server) {
    return Client.s3()
        .region("us-east-1")
        .accessKey("key")
        .secretKey("secret")
        .baseUrlFactory((_, _) -> server.getOptions().get("endpoint_url") + "/")
        .build()
        .path("lake")
        .query("uploads")
        .responseAsXml()
        .childrenWithName("Upload")
        .size();
  }
}
