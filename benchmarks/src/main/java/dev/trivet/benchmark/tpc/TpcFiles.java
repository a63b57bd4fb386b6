package dev.trivet.benchmark.tpc;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;

import dev.trivet.benchmark.DuckDb;
import dev.trivet.benchmark.Jdbc;
import dev.trivet.benchmark.Workload.Table;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.stream.Stream;

/** The text formats that both TPC kits use. */
final class TpcFiles {
  private TpcFiles() {}

  static String readResource(String name) {
    try (InputStream stream = requireNonNull(TpcFiles.class.getResourceAsStream(name), name)) {
      return new String(stream.readAllBytes(), ISO_8859_1);
    } catch (IOException error) {
      throw new UncheckedIOException("cannot read resource " + name, error);
    }
  }

  static String removeComments(String text) {
    return text.replaceAll("--.*", "");
  }

  /** Writes {@code lines} of {@code |}-separated fields as Parquet. An empty field is NULL. */
  @SuppressWarnings("StreamToIterable") // Files.write iterates once.
  static void writeParquet(Table table, Stream<String> lines, Connection duckDb, Path file)
      throws IOException, SQLException {
    Path textFile = Files.write(Path.of(file + ".tbl"), (Iterable<String>) lines::iterator);
    Jdbc.execute(duckDb, "CREATE TABLE " + table.name() + " (" + table.columns() + ")");
    Jdbc.execute(
        duckDb,
        "COPY %s FROM %s (FORMAT csv, DELIMITER '|', QUOTE '', HEADER false, AUTO_DETECT false)"
            .formatted(table.name(), Jdbc.quoteLiteral(textFile)));
    Files.delete(textFile);
    DuckDb.writeParquet(duckDb, table.name(), file);
  }
}
