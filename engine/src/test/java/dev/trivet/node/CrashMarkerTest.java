package dev.trivet.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CrashMarkerTest {
  @TempDir Path directory;

  /** Allocates an array whose length is the first argument. */
  static final class Allocator {
    private Allocator() {}

    public static void main(String[] arguments) {
      System.out.println(new long[Integer.parseInt(arguments[0])].length);
    }
  }

  /** A negative {@code arrayLength} causes a fatal JVM error. */
  @ParameterizedTest
  @CsvSource({"1, false", "100000000, true", "-1, true"})
  void jvmLeavesTheMarkerOnlyIfItFails(String arrayLength, boolean expectsMarker) throws Exception {
    Path dataDirectory = Files.createDirectory(directory.resolve("a 'b\" $(c); %p\\n1"));
    CrashMarker marker = new CrashMarker(List.of(dataDirectory));
    List<String> command = new ArrayList<>(marker.getJvmOptions());
    command.addFirst(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(
        List.of(
            "-Xmx32m",
            "-XX:+ExitOnOutOfMemoryError",
            "-XX:-CreateCoredumpOnCrash",
            "-XX:+UnlockDiagnosticVMOptions",
            "-XX:AbortVMOnException=java.lang.NegativeArraySizeException",
            "-cp",
            System.getProperty("java.class.path"),
            Allocator.class.getName(),
            arrayLength));
    int exitStatus =
        new ProcessBuilder(command)
            .directory(directory.toFile())
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.DISCARD)
            .start()
            .waitFor();

    assertThat(exitStatus != 0).isEqualTo(expectsMarker);
    assertThat(marker.consumeFile()).isEqualTo(expectsMarker);
    assertThat(marker.consumeFile()).isFalse();
  }

  @Test
  void onlyAKernelKillAfterTheLastSavedCountLeavesTheMarker() throws IOException {
    CrashMarker marker = new CrashMarker(List.of(directory));
    Path statisticsFile = writeStatistics(3);
    OomKillMonitor monitor = new OomKillMonitor(statisticsFile, List.of(directory));
    monitor.checkPreviousExit();
    monitor.saveCount();
    writeStatistics(4);
    monitor.saveCount();
    new OomKillMonitor(statisticsFile, List.of(directory)).checkPreviousExit();
    assertThat(marker.consumeFile()).isFalse();

    new OomKillMonitor(writeStatistics(5), List.of(directory)).checkPreviousExit();
    assertThat(marker.consumeFile()).isTrue();
  }

  private Path writeStatistics(int killCount) throws IOException {
    return Files.writeString(
        directory.resolve("vmstat"), "pgfault 77\noom_kill " + killCount + "\nswap_ra 0\n");
  }
}
