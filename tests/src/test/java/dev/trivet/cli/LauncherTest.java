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

  @ParameterizedTest
  @CsvSource({
    "M\\xc3\\xa4rz, März, LC_ALL, C",
    "M\\xc3\\xa4rz, März, LC_TIME, xx_XX.UTF-8",
    "M\\xe4rz, argument 1 is not valid UTF-8, LC_ALL, C"
  })
  void readsArgumentsAsUtf8WithoutALocale(
      String argument, String expected, String variable, String locale, @TempDir Path home)
      throws Exception {
    String script =
        "cp -r ../bin \"$0\"; mkdir \"$0/lib\"; ! \"$0/bin/trivet\" \"$(printf \"$1\")\" 2>&1";
    ProcessBuilder command = new ProcessBuilder("bash", "-c", script, home.toString(), argument);
    Path options =
        Files.writeString(
            home.resolve("options"), "-cp \"%s\"".formatted(System.getProperty("java.class.path")));
    command.environment().put("TRIVET_JAVA_OPTIONS", "@" + options);
    command.environment().put("JAVA_HOME", System.getProperty("java.home"));
    command.environment().remove("LC_ALL");
    command.environment().put("LANG", "C.UTF-8");
    command.environment().put(variable, locale);
    assertThat(Programs.runProgram(command)).contains(expected);
  }
}
