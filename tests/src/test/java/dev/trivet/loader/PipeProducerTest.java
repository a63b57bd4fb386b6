package dev.trivet.loader;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.cli.TrivetCommand;
import dev.trivet.knownbugs.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PipeProducerTest extends LoadTestBase {
  @BeforeEach
  void createTable() throws SQLException {
    client.execute("DROP TABLE IF EXISTS piped; CREATE TABLE piped AS SELECT 0 AS id");
  }

  @ParameterizedTest
  @ValueSource(strings = {"kill -9 $BASHPID", "exit 2", "exit 141"})
  void refusesOutputOfFailedProducer(String failure) throws Exception {
    // The loader becomes the producer's parent and never reaps it, so any kernel has its status.
    assertThat(runPipeline("exec \"$@\" < <(echo id; seq 500000; " + failure + ")"))
        .contains("standard input may be incomplete");
    client.assertRows("TABLE piped", "0");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "(echo id; sh -c 'seq 500000; exit 1' || true) | \"$@\"",
        "(echo id; seq 5000000) | head -n 500001 | \"$@\""
      })
  void loadsOutputOfCompletePipeline(String pipeline) throws Exception {
    assertThat(runPipeline(pipeline)).contains("Loaded");
    client.assertRows("SELECT count(*) FROM piped", "500000");
  }

  /** The loader becomes the parent of tee, so any kernel has its status. */
  @ParameterizedTest
  @ValueSource(strings = {"grep -v x", "head -n 9000000"})
  void refusesOutputThatASecondPipeHasTruncated(String filter) throws Exception {
    assertThat(
            runPipeline(
                "exec 3< <(exec tee >(head -n 400000 >/dev/null) < <(echo id; seq 2000000 || true));"
                    + " exec \"$@\" < <(exec %s <&3) 3<&-".formatted(filter)))
        .contains("standard input may be incomplete", "141");
    client.assertRows("TABLE piped", "0");
  }

  @Test
  void refusesOutputOfProducerThatFailedBeforeTheLoaderStarted() throws Exception {
    String output = runPipeline("exec 3< <(echo id; echo 1; exit 2); wait $!; \"$@\" <&3");
    ExpectedFailure.assertBugShows(
        2304, "Loaded 1 rows", () -> assertThat(output).contains("may be incomplete"));
  }

  /** Returns the output of {@code script}, in which "$@" is a load of standard input. */
  private String runPipeline(String script) throws IOException, InterruptedException {
    Process process =
        new ProcessBuilder(
                "bash",
                "-c",
                script,
                "bash",
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                System.getProperty("java.class.path"),
                TrivetCommand.class.getName(),
                "load",
                "--url=" + cluster.getUrl(),
                "--replace",
                "piped",
                "-")
            .redirectErrorStream(true)
            .start();
    try {
      String output = new String(process.getInputStream().readAllBytes(), UTF_8);
      assertThat(process.waitFor()).as(output).isEqualTo(output.contains("Loaded") ? 0 : 1);
      return output;
    } finally {
      process.destroyForcibly();
    }
  }
}
