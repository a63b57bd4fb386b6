package dev.trivet.loader;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * The earlier commands of the pipeline that feeds this process. The end of a pipe does not say
 * whether its writer has finished or failed. A command that has more output than a pipe holds is
 * still running when this process starts, so Linux can report its exit status.
 */
final class PipeProducers implements AutoCloseable {
  private static final int STANDARD_INPUT = 0;
  private static final int STANDARD_OUTPUT = 1;

  /** The status of a command whose reader, such as head, needed no more input. */
  private static final int SIGPIPE_STATUS = 141;

  /** A command may close its output before it exits, or may never exit. */
  private static final Duration EXIT_TIMEOUT = Duration.ofSeconds(5);

  private final List<WatchedProcess> producers = new ArrayList<>();

  /** This process reads all their output, so another pipe has caused their SIGPIPE. */
  private final List<WatchedProcess> directProducers = new ArrayList<>();

  /** Must precede the first read of standard input. */
  void watchPipeline() {
    watchWriters(readPipeName(ProcessHandle.current(), STANDARD_INPUT), new HashSet<>());
  }

  /** Throws if a command is known to have failed. Standard input must have ended. */
  void checkExitStatuses() {
    Instant deadline = Instant.now().plus(EXIT_TIMEOUT);
    for (WatchedProcess producer : producers) {
      int status = producer.awaitExitStatus(deadline).orElse(0);
      if (status != 0 && (status != SIGPIPE_STATUS || directProducers.contains(producer))) {
        throw new TrivetException(
            SqlState.BAD_COPY_FILE_FORMAT,
            "standard input may be incomplete, because %s in its pipeline ended with exit status %d; if that status is no failure, write (COMMAND || true)"
                .formatted(producer, status));
      }
    }
  }

  @Override
  public void close() {
    producers.forEach(WatchedProcess::close);
  }

  /** A subshell decides what a failure of its children, which inherit its pipes, means. */
  private void watchWriters(String pipeName, Set<String> visitedPipeNames) {
    if (pipeName.isEmpty() || !visitedPipeNames.add(pipeName)) {
      return;
    }
    boolean isDirect = visitedPipeNames.size() == 1;
    for (ProcessHandle process : ProcessHandle.allProcesses().toList()) {
      if (readPipeName(process, STANDARD_OUTPUT).equals(pipeName)
          && !inheritsPipe(process, STANDARD_OUTPUT)) {
        producers.add(new WatchedProcess(process));
        if (isDirect) {
          directProducers.add(producers.getLast());
        }
        if (!inheritsPipe(process, STANDARD_INPUT)) {
          watchWriters(readPipeName(process, STANDARD_INPUT), visitedPipeNames);
        }
      }
    }
  }

  private static boolean inheritsPipe(ProcessHandle process, int descriptor) {
    return process
        .parent()
        .filter(
            parent -> readPipeName(parent, descriptor).equals(readPipeName(process, descriptor)))
        .isPresent();
  }

  /** Returns the empty string for another kind of file, and if the process cannot be inspected. */
  private static String readPipeName(ProcessHandle process, int descriptor) {
    try {
      String name =
          Files.readSymbolicLink(Path.of("/proc/" + process.pid() + "/fd/" + descriptor))
              .toString();
      return name.startsWith("pipe:") ? name : "";
    } catch (IOException _) {
      return "";
    }
  }
}
