package dev.trivet.loader;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.github.luben.zstd.Zstd;
import dev.trivet.cli.TrivetCommand;
import dev.trivet.cluster.SeaweedServer;
import dev.trivet.io.external.ObjectStore;
import dev.trivet.io.external.StoreLocation;
import dev.trivet.pgwire.Programs;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("external")
class S3LoadTest extends LoadTestBase {
  private static SeaweedServer server;
  private static ObjectStore store;

  @BeforeAll
  static void startServer(@TempDir Path serverDirectory) throws IOException {
    server = new SeaweedServer(serverDirectory, "lake");
    store = new StoreLocation("s3://lake", server.getOptions()).openStore();
  }

  @AfterAll
  static void stopServer() {
    server.close();
  }

  @BeforeEach
  void createTable() throws SQLException {
    client.execute("DROP TABLE IF EXISTS lake; CREATE TABLE lake (id int, region text)");
  }

  @Test
  void commandLoadsPrefixObjectAndStandardInputAndDeletesItsCopies() throws Exception {
    String rows =
        IntStream.rangeClosed(1, 1_500_000).mapToObj(id -> id + "\n").collect(Collectors.joining());
    writeText("day/region=a+b & c/large.csv", "id\n" + rows);
    writeObject("day/region=Troms%C3%B8/rows.csv.zst", Zstd.compress("id\n1\n".getBytes(UTF_8)));
    writeObject("day/region=Å/0.parquet", Files.readAllBytes(writeParquet("p", "SELECT 2 id", "")));
    writeText("day/_SUCCESS", "");
    writeText("day/old.csv.bak", "id\n9\n");
    writeText("day2/other.csv", "id\n9\n");
    writeText("single.csv", "id,region\n3,single\n");
    Path temporaryDirectory = Files.createDirectory(directory.resolve("tmp"));
    ProcessBuilder command =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx1g",
                "-Djava.io.tmpdir=" + temporaryDirectory,
                "-cp",
                System.getProperty("java.class.path"),
                TrivetCommand.class.getName(),
                "load",
                "--url=" + cluster.getUrl(),
                "lake",
                "s3://lake/day",
                "s3://lake/single.csv",
                "-")
            .redirectInput(writeFile("input.csv", "id,region\n4,input\n").toFile());
    command.environment().clear();
    command.environment().put("LC_ALL", "C.UTF-8");
    server
        .getOptions()
        .forEach(
            (name, value) ->
                command.environment().put("AWS_" + name.toUpperCase(Locale.ROOT), value));
    assertThat(Programs.runProgram(command))
        .contains("s3://lake/day/old.csv.bak: skipped", "from 5 files");
    client.assertRows(
        "SELECT region, sum(id) FROM lake GROUP BY 1 ORDER BY 2",
        "Tromsø|1",
        "Å|2",
        "single|3",
        "input|4",
        "a+b & c|1125000750000");
    assertThat(temporaryDirectory).isDirectoryNotContaining("glob:**/trivet-load-*");
  }

  @Test
  void refusesObjectThatChangesAfterItsListing() {
    writeText("changing/a.csv", "id\n1\n");
    writeText("changing/b.csv", "id\n2\n");
    assertThatThrownBy(
            () -> loadUrl("s3://lake/changing", () -> writeText("changing/b.csv", "id\n3\n")))
        .hasMessageContaining("\"changing/b.csv\" was replaced");
    assertThatThrownBy(
            () -> loadUrl("s3://lake/changing", () -> store.deleteObject("changing/b.csv")))
        .hasMessageContaining("changing/b.csv");
    client.assertRows("SELECT count(*) FROM lake", "0");
  }

  @Test
  void refusesWhatALocalLoadRefusesAndNamesTheObject() {
    writeText("delta/_delta_log/0.json", "{}");
    writeText("delta/region=a/0.csv", "id\n1\n");
    for (String key : List.of("delta", "delta/region=a/", "delta/region=a/0.csv")) {
      assertThatThrownBy(() -> loadUrl("s3://lake/" + key, () -> {}))
          .hasMessageContaining("Delta Lake table with the log s3://lake/delta/_delta_log");
    }
    writeText("bad/a.csv", "id\nx\n");
    assertThatThrownBy(() -> loadUrl("s3://lake/bad/", () -> {}))
        .hasMessageStartingWith("s3://lake/bad/a.csv: line 2");
    writeText("bad/a (1).csv", "id\n1\n");
    assertThatThrownBy(() -> loadUrl("s3://lake/bad/", () -> {}))
        .hasMessageContaining("may be a copy");
    assertThatThrownBy(() -> loadUrl("s3://lake/ba", () -> {}))
        .hasMessage("s3://lake/ba: no such object or prefix");
  }

  private void loadUrl(String url, Runnable afterListing) {
    var _ =
        StagedInputs.loadArguments(
            LoadRequest.of(cluster.getUrl(), "lake", List.of()),
            List.of(url),
            InputStream.nullInputStream(),
            server.getOptions(),
            new LoadListener() {
              @Override
              public void reportTotal(long totalBytes) {
                afterListing.run();
              }
            });
  }

  private static void writeText(String key, String text) {
    writeObject(key, text.getBytes(UTF_8));
  }

  private static void writeObject(String key, byte[] content) {
    store.writeObject(key, content.length, new ByteArrayInputStream(content));
  }
}
