package dev.trivet.loader;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.trivet.pgwire.SqlClient;
import dev.trivet.pgwire.SqlClientTestBase;
import java.io.StringReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ColumnDefaultTest extends SqlClientTestBase {
  private static final String COLUMNS =
      "(id int, note text NOT NULL DEFAULT 'none', amount numeric(5,1) DEFAULT 2.25, noise float8 DEFAULT random(), seen timestamptz DEFAULT now())";
  private static final String SUMMARY =
      "SELECT count(*), min(note), sum(amount), count(DISTINCT noise) = count(*), count(DISTINCT seen) FROM ";

  @TempDir Path directory;

  @Test
  void copyFillsOnlyOmittedColumnsAndCanBeRepeated() throws Exception {
    client.execute("CREATE TABLE copied_defaults " + COLUMNS);
    client.execute("SET trivet.load_label = 'copied defaults'");
    String sql = "COPY copied_defaults (id) FROM STDIN";
    String input = "1\n".repeat(10_000);
    assertThat(client.getCopyManager().copyIn(sql, new StringReader(input))).isEqualTo(10_000);
    assertThat(client.getCopyManager().copyIn(sql, new StringReader(input))).isZero();
    client.execute("RESET trivet.load_label");
    client.assertRows(SUMMARY + "copied_defaults", "10000|none|23000.0|t|1");
    SqlClient.assertFailure(
        () ->
            client
                .getCopyManager()
                .copyIn("COPY copied_defaults (id, note) FROM STDIN CSV", new StringReader("1,\n")),
        "23502");
  }

  @Test
  void loadFillsTheColumnsThatEachFileLacksAndCanBeRepeated() throws Exception {
    client.execute("CREATE TABLE loaded_defaults " + COLUMNS);
    Path partition = Files.createDirectory(directory.resolve("amount=10"));
    List<Path> files =
        List.of(
            Files.writeString(directory.resolve("ids.csv"), "id\n1\n2\n"),
            Files.writeString(directory.resolve("amounts.csv"), "id,amount\n3,\n"),
            Files.writeString(partition.resolve("notes.csv"), "id,note\n4,own\n"));
    LoadRequest request =
        new LoadRequest(
            cluster.getUrl(),
            "loaded_defaults",
            files,
            "loaded defaults",
            false,
            FileOptions.DEFAULT,
            2);
    assertThat(FileLoader.load(request).rowCount()).isEqualTo(4);
    assertThat(FileLoader.load(request).rowCount()).isZero();
    client.assertRows(SUMMARY + "loaded_defaults", "4|none|14.6|t|1");

    List<Path> nulls = List.of(Files.writeString(directory.resolve("nulls.csv"), "id,note\n5,\n"));
    assertThatThrownBy(
            () -> FileLoader.load(LoadRequest.of(cluster.getUrl(), "loaded_defaults", nulls)))
        .hasMessageContaining("note");
  }
}
