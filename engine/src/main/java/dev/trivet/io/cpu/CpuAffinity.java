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

/** Confines this process to some of its cores, with Linux's {@code taskset}, to inject a fault. */
public final class CpuAffinity {
  /** {@code taskset} fails if one of the process's threads ends while it runs. */
  private static final int MAX_ATTEMPT_COUNT = 5;

  private @Nullable List<Integer> originalCores;

  /** Keeps the cores from {@code startIndex} to before {@code endIndex} of the original ones. */
  public synchronized void setCores(int startIndex, int endIndex) {
    String pid = Long.toString(ProcessHandle.current().pid());
    if (originalCores == null) {
      String output = runTaskset("-pc", pid);
      originalCores = parseCores(output.substring(output.lastIndexOf(' ') + 1));
    }
    if (startIndex < 0 || startIndex >= endIndex || endIndex > originalCores.size()) {
      throw new TrivetException(
          SqlState.INVALID_PARAMETER_VALUE,
          "core indexes %d to %d are not a range of the process's %d cores"
              .formatted(startIndex, endIndex, originalCores.size()));
    }
    String cores =
        originalCores.subList(startIndex, endIndex).stream()
            .map(String::valueOf)
            .collect(Collectors.joining(","));
    runTaskset("-apc", cores, pid);
  }

  /** Parses a list such as {@code 0-3,8}. */
  private static List<Integer> parseCores(String list) {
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
