package dev.trivet.io.disk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.columnar.SqlState;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each test starts a JVM, because the C library's locale belongs to the process. */
@Tag("external")
class SpaceErrorTest {
  @TempDir Path directory;

  /** Prints the SQLSTATE of a write to a full device, and of each further argument as a reason. */
  public static void main(String[] arguments) {
    Disk disk = new Disk(Path.of(arguments[0]));
    try {
      Files.write(Path.of("/dev/full"), new byte[1]);
    } catch (IOException e) {
      System.out.println(disk.translateError("write", "file", e).getSqlState());
      System.out.println(e.getMessage().contains("No space left"));
    }
    for (String reason : List.of(arguments).subList(1, arguments.length)) {
      IOException error = new FileSystemException("file", null, reason);
      System.out.println(disk.translateError("write", "file", error).getSqlState());
    }
  }

  @Test
  void exceededQuotaIsAFullDisk() throws Exception {
    assertThat(runJava("C", "Disk quota exceeded", "Input/output error"))
        .containsExactly(
            SqlState.DISK_FULL.toString(),
            "true",
            SqlState.DISK_FULL.toString(),
            SqlState.IO_ERROR.toString());
  }

  @ParameterizedTest
  @ValueSource(strings = {"UTF-8", "ISO-8859-1"})
  void translatedErrorIsAFullDisk(String charset) throws Exception {
    String locale = "de_DE." + charset;
    runProgram(
        new ProcessBuilder(
            "localedef", "-i", "de_DE", "-f", charset, directory.resolve(locale).toString()));

    assertThat(runJava(locale)).containsExactly(SqlState.DISK_FULL.toString(), "false");
  }

  private List<String> runJava(String locale, String... reasons) throws Exception {
    ProcessBuilder builder =
        new ProcessBuilder(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "--enable-native-access=ALL-UNNAMED",
            "-cp",
            System.getProperty("java.class.path"),
            SpaceErrorTest.class.getName(),
            directory.resolve("disk").toString());
    builder.command().addAll(List.of(reasons));
    builder.environment().remove("LANGUAGE");
    builder.environment().putAll(Map.of("LOCPATH", directory.toString(), "LC_ALL", locale));
    return runProgram(builder);
  }

  private static List<String> runProgram(ProcessBuilder builder) throws Exception {
    Process process = builder.redirectError(ProcessBuilder.Redirect.DISCARD).start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as("the exit status of %s", builder.command()).isZero();
    return output.lines().toList();
  }
}
