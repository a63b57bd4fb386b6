package dev.trivet.io.cpu;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.lang.module.ModuleDescriptor.Version;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class KernelTimeSliceTest {
  private static final Path SCHEDULER_FILE = Path.of("/proc/thread-self/sched");

  /** Runs in a process of its own, so that the other tests keep their slice. */
  static void main() throws IOException {
    KernelTimeSlice.requestSlice(Duration.ofMillis(7));
    System.out.print(Files.readString(SCHEDULER_FILE));
  }

  @Test
  void setsTheSliceAndKeepsTheNiceValue() throws IOException {
    assumeTrue(
        Files.exists(SCHEDULER_FILE)
            && Version.parse(System.getProperty("os.version").split("[-+]", 2)[0])
                    .compareTo(Version.parse("6.12"))
                >= 0);
    Process process =
        new ProcessBuilder(
                "nice",
                "-n",
                "39",
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                System.getProperty("java.class.path"),
                getClass().getName())
            .redirectErrorStream(true)
            .start();
    assertThat(new String(process.getInputStream().readAllBytes(), UTF_8))
        .containsPattern("se.slice +: +7000000")
        .containsPattern("prio +: +139");
  }
}
