package dev.trivet.io.cpu;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.io.Futures;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Confines processes to some of their cores, with Linux's {@code taskset}. */
public final class CpuAffinity {
  /** {@code taskset} fails if one of the process's threads ends while it runs. */
  private static final int MAX_ATTEMPT_COUNT = 5;

  private @Nullable List<Integer> originalCores;

  /** Returns the identifiers of the cores that this process may use. */
  public static List<Integer> readCores() {
    String output = runTaskset("-pc", Long.toString(ProcessHandle.current().pid()));
    return parseCores(output.substring(output.lastIndexOf(' ') + 1));
  }

  /** Returns the list in the form that {@code taskset -c} and {@link #parseCores} accept. */
  public static String formatCores(List<Integer> cores) {
    return cores.stream().map(String::valueOf).collect(Collectors.joining(","));
  }

  /**
   * Keeps this process on the cores from {@code startIndex} to before {@code endIndex} of the
   * original ones.
   */
  public synchronized void setCores(int startIndex, int endIndex) {
    if (originalCores == null) {
      originalCores = readCores();
    }
    if (startIndex < 0 || startIndex >= endIndex || endIndex > originalCores.size()) {
      throw new TrivetException(
          SqlState.INVALID_PARAMETER_VALUE,
          "core indexes %d to %d are not a range of the process's %d cores"
              .formatted(startIndex, endIndex, originalCores.size()));
    }
    runTaskset(
        "-apc",
        formatCores(originalCores.subList(startIndex, endIndex)),
        Long.toString(ProcessHandle.current().pid()));
  }

  /** Parses a list such as {@code 0-3,8}. */
  public static List<Integer> parseCores(String list) {
    return Arrays.stream(list.strip().split(","))
        .map(range -> Arrays.stream(range.split("-")).mapToInt(Integer::parseInt).toArray())
        .flatMap(bounds -> IntStream.rangeClosed(bounds[0], bounds[bounds.length - 1]).boxed())
        .toList();
  }

  private static String runTaskset(String... arguments) {
    List<String> command = Stream.concat(Stream.of("taskset"), Arrays.stream(arguments)).toList();
    try {
      for (int attempt = 1; ; attempt++) {
        Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
        String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        if (Futures.await(process.onExit()).exitValue() == 0) {
          return output;
        }
        if (attempt == MAX_ATTEMPT_COUNT) {
          throw new IOException(output);
        }
      }
    } catch (IOException e) {
      throw new TrivetException(
          SqlState.SYSTEM_ERROR, "cannot run " + command + ": " + e.getMessage(), e);
    }
  }
}
