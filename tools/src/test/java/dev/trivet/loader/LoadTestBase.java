package dev.trivet.loader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.cli.TrivetCommand;
import dev.trivet.pgwire.SqlClientTestBase;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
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
}
