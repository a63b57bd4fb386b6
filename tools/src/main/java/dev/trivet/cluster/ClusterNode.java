package dev.trivet.cluster;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.io.Clock;
import dev.trivet.io.Futures;
import dev.trivet.node.NodeAddress;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * One node of a {@link LocalCluster}: its files and its process.
 *
 * @param isLocal whether the node belongs to this machine; otherwise it is reachable only by calls
 */
public record ClusterNode(
    NodeAddress address,
    int sqlPort,
    Profile.WorkerGroup hardware,
    Path directory,
    boolean isLocal) {
  static final int NO_SQL_PORT = 0;

  private static final Duration POLL_INTERVAL = Duration.ofMillis(10);
  private static final Duration KILL_TIMEOUT = Duration.ofSeconds(30);
  private static final Path SETSID = Path.of("/usr/bin/setsid");
  private static final int LOG_TAIL_LINE_COUNT = 10;

  public String getNodeId() {
    return address.nodeId();
  }

  public boolean isCoordinator() {
    return sqlPort != NO_SQL_PORT;
  }

  public List<Path> getDataDirectories() {
    return IntStream.range(0, hardware.diskCount())
        .mapToObj(index -> directory.resolve("disk-" + index))
        .toList();
  }

  public Path getLogFile() {
    return directory.resolve("node.log");
  }

  /** Returns the node's JVM. A zombie, or another program that reuses its pid, does not count. */
  public Optional<ProcessHandle> findProcess() {
    if (!isLocal || !Files.exists(getPidFile())) {
      return Optional.empty();
    }
    // A power loss can leave the unsynced file empty or zero-filled.
    return Optional.of(readText(getPidFile()).strip())
        .filter(pid -> pid.matches("\\d+"))
        .flatMap(pid -> ProcessHandle.of(Long.parseLong(pid)))
        .filter(
            process ->
                process.info().commandLine().orElse("").contains(getArgumentFile().toString()));
  }

  /** Returns whether the node has no process. That is known only of a local node. */
  public boolean isKnownStopped() {
    return isLocal && findProcess().isEmpty();
  }

  /** Sends SIGKILL, and returns once the process is gone. */
  public void kill() {
    checkLocal();
    findProcess().ifPresent(ProcessHandle::destroyForcibly);
    if (!awaitExit(KILL_TIMEOUT)) {
      throw new TrivetException(SqlState.SYSTEM_ERROR, getNodeId() + " survived SIGKILL");
    }
  }

  /** Sends SIGSTOP. */
  public void freeze() {
    sendSignal("STOP");
  }

  /** Sends SIGCONT. */
  public void resume() {
    sendSignal("CONT");
  }

  /** Returns whether the process ended within {@code timeout}. */
  public boolean awaitExit(Duration timeout) {
    Clock clock = Clock.getSystemClock();
    long deadlineNanos = clock.getNanoTime() + timeout.toNanos();
    while (findProcess().isPresent()) {
      if (clock.getNanoTime() > deadlineNanos) {
        return false;
      }
      clock.sleep(POLL_INTERVAL);
    }
    return true;
  }

  void checkLocal() {
    if (!isLocal) {
      throw new TrivetException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "node %s belongs to host %s; start and stop it there"
              .formatted(getNodeId(), address.host()));
    }
  }

  public Path getConfigFile() {
    return directory.resolve("config.toml");
  }

  /** Starts the node's JVM through the commands of {@code prefix}, and returns its pid. */
  long startProcess(List<String> prefix, List<String> javaCommand) {
    ClusterDirectory.writeProcessFile(
        getArgumentFile(),
        javaCommand.stream()
            .skip(1)
            .map(ClusterNode::quoteArgument)
            .collect(Collectors.joining("\n")));
    long pid =
        startDetachedProcess(
            prefix,
            List.of(
                "/bin/sh",
                "-c",
                "umask 077; exec \"$0\" \"$1\"",
                javaCommand.getFirst(),
                "@" + getArgumentFile()));
    ClusterDirectory.writeProcessFile(getPidFile(), pid + "\n");
    return pid;
  }

  /**
   * Starts a process in a session of its own, so that it outlives the launcher and its terminal.
   */
  long startDetachedProcess(List<String> prefix, List<String> command) {
    List<String> detacher = List.of(Files.isExecutable(SETSID) ? SETSID.toString() : "nohup");
    ProcessBuilder builder =
        new ProcessBuilder(Stream.of(detacher, prefix, command).flatMap(List::stream).toList())
            .directory(directory.toFile())
            .redirectInput(new File("/dev/null"))
            .redirectErrorStream(true)
            .redirectOutput(Redirect.appendTo(getLogFile().toFile()));
    // glibc otherwise gives each thread an arena that keeps its peak size.
    builder.environment().put("MALLOC_ARENA_MAX", "2");
    try {
      return builder.start().pid();
    } catch (IOException e) {
      throw new UncheckedIOException("cannot start " + getNodeId(), e);
    }
  }

  String readLogTail() {
    List<String> lines = readText(getLogFile()).lines().toList();
    return String.join(
        "\n", lines.subList(Math.max(0, lines.size() - LOG_TAIL_LINE_COUNT), lines.size()));
  }

  private void sendSignal(String signalName) {
    checkLocal();
    findProcess()
        .ifPresent(
            process -> {
              String command = "kill -" + signalName + " " + process.pid();
              try {
                Futures.await(new ProcessBuilder("sh", "-c", command).start().onExit());
              } catch (IOException e) {
                throw new UncheckedIOException("cannot run " + command, e);
              }
            });
  }

  private Path getPidFile() {
    return directory.resolve("pid");
  }

  private Path getArgumentFile() {
    return directory.resolve("java.args");
  }

  private static String quoteArgument(String argument) {
    return '"' + argument.replace("\\", "\\\\").replace("\"", "\\\"") + '"';
  }

  private static String readText(Path file) {
    try {
      return new String(Files.readAllBytes(file), StandardCharsets.UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read " + file, e);
    }
  }
}
