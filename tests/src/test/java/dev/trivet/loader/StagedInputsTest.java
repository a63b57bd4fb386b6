package dev.trivet.loader;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.sun.net.httpserver.HttpServer;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Standard input, Zstandard, and a failed download. */
class StagedInputsTest extends LoadTestBase {
  private static final String TABLE = "staged";
  private static final String SKIPPABLE_FRAME = "502a4d1802000000abcd";

  @BeforeEach
  void createTable() throws SQLException {
    client.execute("DROP TABLE IF EXISTS staged; CREATE TABLE staged (id int, name text)");
  }

  @Test
  void loadsEveryZstandardFrameAndRefusesEveryCutInsideOne() throws IOException {
    byte[] first = Zstd.compress("id,name\n1,a\n2,b\n".getBytes(UTF_8));
    byte[] second = Zstd.compress("3,c\n".repeat(100_000).getBytes(UTF_8));
    byte[] frames = concatenateBytes(first, second);
    for (int length = 0; length < frames.length; length++) {
      if (length != first.length) {
        assertThat(failLoad(TABLE, writeZstandard(Arrays.copyOf(frames, length))))
            .contains("rows.csv.zst");
      }
    }
    failLoad(TABLE, writeZstandard(concatenateBytes(frames, "4,d\n".getBytes(UTF_8))));
    client.assertRows("SELECT count(*) FROM staged", "0");
    loadFiles(
        TABLE, writeZstandard(concatenateBytes(HexFormat.of().parseHex(SKIPPABLE_FRAME), frames)));
    client.assertRows("SELECT count(*), sum(id) FROM staged", "100002|300003");
  }

  @Test
  void refusesZstandardFrameWithWrongChecksum() throws IOException {
    try (ZstdCompressCtx compressor = new ZstdCompressCtx().setChecksum(true)) {
      byte[] frame = compressor.compress("id,name\n1,a\n".getBytes(UTF_8));
      frame[frame.length - 6] = 'b';
      assertThat(failLoad(TABLE, writeZstandard(frame))).contains("checksum");
    }
  }

  @Test
  void loadsStandardInputOfEachFormatBesideFiles() throws IOException, SQLException {
    byte[] text = "id,name\n1,a\n".getBytes(UTF_8);
    byte[] parquet = Files.readAllBytes(writeParquet("rows", "SELECT 1 AS id, 'a' AS name", ""));
    String file = writeFile("more.csv", "id,name\n2,b\n").toString();
    for (byte[] content : List.of(text, Zstd.compress(text), parquet)) {
      loadInputs(TABLE, new ByteArrayInputStream(content), Map.of(), "-", file);
    }
    client.assertRows(
        "SELECT id, name, count(*) FROM staged GROUP BY 1, 2 ORDER BY 1", "1|a|3", "2|b|3");
  }

  @Test
  void refusesStandardInputThatIsInvalidEmptyBrokenOrRepeated() throws IOException {
    assertThatThrownBy(() -> loadInputs(TABLE, openText("id,name\n1,a\nx,b\n"), Map.of(), "-"))
        .hasMessageStartingWith("standard input: line 3, column \"id\"");
    assertThatThrownBy(() -> loadInputs(TABLE, openText(""), Map.of(), "-"))
        .hasMessageContaining("is empty");
    assertThatThrownBy(() -> loadInputs(TABLE, openText("id\n1\n"), Map.of(), "-", "-"))
        .hasMessageContaining("more than once");
    InputStream closed = InputStream.nullInputStream();
    closed.close();
    assertThatThrownBy(
            () ->
                loadInputs(
                    TABLE, new SequenceInputStream(openText("id\n1\n"), closed), Map.of(), "-"))
        .hasMessageContaining("cannot copy the input");
    InputStream unread = openText("id\n1\n");
    assertThatThrownBy(() -> loadInputs("absent", unread, Map.of(), "-"))
        .hasMessageContaining("does not exist");
    assertThat(unread.available()).isEqualTo(5);
    client.assertRows("SELECT count(*) FROM staged", "0");
  }

  @Test
  void refusesShortDownloadAndEscapingKeyAndPrintsNoToken() throws IOException {
    byte[] content = "id,name\n1,a\n".getBytes(UTF_8);
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          String query = exchange.getRequestURI().getQuery();
          String key =
              String.valueOf(query).contains("escape") ? "escape/../../a.csv" : "short/a.csv";
          String entry =
              "<Contents><Key>%s</Key><Size>100</Size><ETag>1</ETag></Contents>".formatted(key);
          byte[] body =
              query == null
                  ? content
                  : "<Result><IsTruncated>false</IsTruncated>%s</Result>"
                      .formatted(query.matches(".*prefix=(short|escape)/(&.*)?") ? entry : "")
                      .getBytes(UTF_8);
          exchange.sendResponseHeaders(200, body.length);
          exchange.getResponseBody().write(body);
          exchange.close();
        });
    server.createContext(
        "/expired",
        exchange -> {
          byte[] body =
              "<Error><Code>ExpiredToken</Code><Message>Too old</Message><Token-0>secret</Token-0></Error>"
                  .getBytes(UTF_8);
          exchange.sendResponseHeaders(401, body.length);
          exchange.getResponseBody().write(body);
          exchange.close();
        });
    server.start();
    try {
      Map<String, String> options =
          Map.of(
              "endpoint_url", "http://127.0.0.1:" + server.getAddress().getPort(),
              "access_key_id", "key",
              "secret_access_key", "secret");
      assertThatThrownBy(() -> loadInputs(TABLE, openText(""), options, "s3://bucket/short/"))
          .hasMessageContainingAll("s3://bucket/short/a.csv", "received 12 of the 100 bytes");
      assertThatThrownBy(() -> loadInputs(TABLE, openText(""), options, "s3://bucket/escape/"))
          .hasMessageStartingWith("s3://bucket/escape/../../a.csv: a key with the component");
      assertThatThrownBy(() -> loadInputs(TABLE, openText(""), options, "s3://expired/"))
          .hasMessageEndingWith("ExpiredToken: Too old");
    } finally {
      server.stop(0);
    }
    client.assertRows("SELECT count(*) FROM staged", "0");
  }

  private void loadInputs(
      String table, InputStream input, Map<String, String> s3Options, String... arguments) {
    var _ =
        StagedInputs.loadArguments(
            LoadRequest.of(cluster.getUrl(), table, List.of()),
            List.of(arguments),
            input,
            s3Options,
            LoadListener.NONE);
  }

  private Path writeZstandard(byte[] content) throws IOException {
    return Files.write(directory.resolve("rows.csv.zst"), content);
  }

  private static InputStream openText(String text) {
    return new ByteArrayInputStream(text.getBytes(UTF_8));
  }

  private static byte[] concatenateBytes(byte[] first, byte[] second) {
    return ByteBuffer.allocate(first.length + second.length).put(first).put(second).array();
  }
}
