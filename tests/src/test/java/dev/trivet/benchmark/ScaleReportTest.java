package dev.trivet.benchmark;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.trivet.cluster.Profile;
import dev.trivet.cluster.WorkloadDirectory;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ScaleReportTest {
  @TempDir private Path directory;

  @Test
  void aResizedProfileKeepsTheProportionsOfItsGroups() {
    Profile profile =
        Profile.read(WorkloadDirectory.findProfile("siltmark-240")).withWorkerCount(30);
    assertThat(profile.getWorkers())
        .hasSize(30)
        .filteredOn(group -> group.diskCount() == 1)
        .hasSize(6);
  }

  @Test
  void aLaterRunContinuesTheResultsFileAndReportsItsFailures() throws IOException {
    Path file = directory.resolve("results");
    new ScaleReport(file)
        .addResults(
            List.of(
                new ScaleResult(30, "a", 1, 100, 7, 0.5, 10, 2),
                new ScaleResult(30, "b", 4, 300, 9, 1.5, 30, 4),
                new ScaleResult(60, "a", Double.POSITIVE_INFINITY, 1, 1, 1, 1, 1)));
    ScaleReport report = new ScaleReport(file);
    StringWriter output = new StringWriter();
    assertThat(report.printSummary(new PrintWriter(output))).isFalse();
    assertThat(output.toString())
        .contains(new ScaleResult(30, "mean", 2, 200, 9, 1, 20, 3).format());
    assertThat(report.hasResults(120)).isFalse();
    Files.writeString(file, "30 a\n");
    assertThatThrownBy(() -> new ScaleReport(file)).hasMessageContaining("\"30 a\" is not a line");
  }
}
