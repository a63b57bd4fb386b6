package dev.trivet.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.pgwire.Programs;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LauncherTest {
  @TempDir Path javaHome;

  @ParameterizedTest
  @CsvSource({"25, false", "25.0.2, false", "25.0.3, true", "25.0.10, true"})
  void skipsJdkThatCanHangVirtualThreads(String version, boolean isExpected) throws Exception {
    Files.createSymbolicLink(
        Files.createDirectory(javaHome.resolve("bin")).resolve("java"),
        Path.of(System.getProperty("java.home"), "bin", "java"));
    Files.writeString(javaHome.resolve("release"), "JAVA_VERSION=\"%s\"\n".formatted(version));
    ProcessBuilder command =
        new ProcessBuilder("bash", "-c", "source ../bin/find-java.sh; echo \"$(find_java_home)\"");
    command.environment().put("JAVA_HOME", javaHome.toString());
    assertThat(Programs.runProgram(command).contains(javaHome.toString())).isEqualTo(isExpected);
  }
}
