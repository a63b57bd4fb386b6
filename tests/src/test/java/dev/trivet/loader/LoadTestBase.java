package dev.trivet.loader;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.trivet.cli.TrivetCommand;
import dev.trivet.pgwire.Programs;
import dev.trivet.pgwire.SqlClientTestBase;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;

/** Runs {@code trivet load} in this JVM, on files in a temporary directory. */
abstract class LoadTestBase extends SqlClientTestBase {
  @TempDir Path directory;

  Path writeFile(String name, String text) throws IOException {
    return Files.writeString(directory.resolve(name), text);
  }

  /** Returns the output of a load that must succeed. */
  String loadFiles(Object... arguments) {
    return runLoad(cluster.getUrl(), 0, arguments);
  }

  /** Returns the output of a load that must fail. */
  String failLoad(Object... arguments) {
    return runLoad(cluster.getUrl(), 1, arguments);
  }

  String runLoad(String url, int expectedStatus, Object... arguments) {
    StringWriter output = new StringWriter();
    PrintWriter writer = new PrintWriter(output);
    int status =
        TrivetCommand.createCommandLine()
            .setOut(writer)
            .setErr(writer)
            .execute(
                Stream.concat(Stream.of("load", "--url", url), Stream.of(arguments))
                    .map(Object::toString)
                    .toArray(String[]::new));
    assertThat(status).as(output.toString()).isEqualTo(expectedStatus);
    return output.toString();
  }

  Path writeParquet(String name, String query, String options) throws SQLException {
    Path file = directory.resolve(name + ".parquet");
    try (Connection connection = DriverManager.getConnection("jdbc:duckdb:");
        Statement statement = connection.createStatement()) {
      statement.execute(
          "COPY (%s) TO '%s' (FORMAT parquet%s)"
              .formatted(query, file, options.isEmpty() ? "" : ", " + options));
    }
    return file;
  }

  /** Returns the output of a load that must succeed in a new JVM with the heap {@code heapSize}. */
  String loadWithHeap(String heapSize, Object... arguments)
      throws IOException, InterruptedException {
    Stream<String> command =
        Stream.of(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-Xmx" + heapSize,
            "-XX:+ExitOnOutOfMemoryError",
            "-cp",
            System.getProperty("java.class.path"),
            TrivetCommand.class.getName(),
            "load",
            "--url=" + cluster.getUrl());
    return Programs.runProgram(
        new ProcessBuilder(
            Stream.concat(command, Stream.of(arguments).map(Object::toString)).toList()));
  }

  /** Calls {@code action} once the load has planned its splits, and before it reads them. */
  static LoadResult loadAfterAction(LoadRequest request, Callable<?> action) {
    return FileLoader.load(
        request,
        new LoadListener() {
          @Override
          public void reportTotal(long totalBytes) {
            assertThatCode(action::call).doesNotThrowAnyException();
          }
        });
  }
}
