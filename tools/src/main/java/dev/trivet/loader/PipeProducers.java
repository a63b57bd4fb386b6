package dev.trivet.loader;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/**
 * The earlier commands of the pipeline that feeds this process. The end of a pipe does not say
 * whether its writer has finished or failed. A command that has more output than a pipe holds is
 * still running when this process starts, so Linux can report its exit status.
 */
final class PipeProducers implements AutoCloseable {
  private static final int STANDARD_INPUT = 0;
  private static final int STANDARD_OUTPUT = 1;
  private static final int STANDARD_ERROR = 2;
  private static final int FILE_TYPE_MASK = 0xF000;
  private static final int FIFO_TYPE = 0x1000;

  /** The status of a command whose reader, such as head, needed no more input. */
  private static final int SIGPIPE_STATUS = 141;

  /** A command may close its output before it exits, or may never exit. */
  private static final Duration EXIT_TIMEOUT = Duration.ofSeconds(5);

  private final List<WatchedProcess> producers = new ArrayList<>();

  /** Their output goes only to a head, so a SIGPIPE shows that it needed no more input. */
  private final List<WatchedProcess> truncatedProducers = new ArrayList<>();

  /** Must precede the first read of standard input. */
  void watchPipeline() {
    watchWriters(readPipeName(ProcessHandle.current(), STANDARD_INPUT), false, new HashSet<>());
  }

  /** Throws if a command is known to have failed. Standard input must have ended. */
  void checkExitStatuses() {
    Instant deadline = Instant.now().plus(EXIT_TIMEOUT);
    for (WatchedProcess producer : producers) {
      int status = producer.awaitExitStatus(deadline).orElse(0);
      if (status != 0 && (status != SIGPIPE_STATUS || !truncatedProducers.contains(producer))) {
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
  private void watchWriters(String pipeName, boolean feedsHead, Set<String> visitedPipeNames) {
    if (pipeName.isEmpty() || !visitedPipeNames.add(pipeName)) {
      return;
    }
    for (ProcessHandle process : ProcessHandle.allProcesses().toList()) {
      if (readPipeName(process, STANDARD_OUTPUT).equals(pipeName)
          && !inheritsPipe(process, STANDARD_OUTPUT)) {
        producers.add(new WatchedProcess(process));
        if (feedsHead && !hasOtherPipe(process)) {
          truncatedProducers.add(producers.getLast());
        }
        if (!inheritsPipe(process, STANDARD_INPUT)) {
          watchWriters(
              readPipeName(process, STANDARD_INPUT),
              feedsHead || isHead(process),
              visitedPipeNames);
        }
      }
    }
  }

  /** The executable may be a multi-call binary, so this reads the name of the command. */
  private static boolean isHead(ProcessHandle process) {
    try {
      return Files.readString(Path.of("/proc/" + process.pid() + "/comm")).equals("head\n");
    } catch (IOException _) {
      return false;
    }
  }

  /** Returns whether {@code process} has a pipe beside its standard streams, as tee may. */
  private static boolean hasOtherPipe(ProcessHandle process) {
    Set<String> otherNames = listExtraPipeNames(process);
    otherNames.removeAll(listExtraPipeNames(ProcessHandle.current()));
    return !otherNames.isEmpty();
  }

  /** Includes named pipes. */
  private static Set<String> listExtraPipeNames(ProcessHandle process) {
    Set<String> names = new HashSet<>();
    File[] links = new File("/proc/" + process.pid() + "/fd").listFiles();
    for (File link : Objects.requireNonNullElse(links, new File[0])) {
      try {
        if (Integer.parseInt(link.getName()) > STANDARD_ERROR
            && ((int) Files.getAttribute(link.toPath(), "unix:mode") & FILE_TYPE_MASK)
                == FIFO_TYPE) {
          names.add(Files.readSymbolicLink(link.toPath()).toString());
        }
      } catch (IOException _) {
        // The descriptor was closed after the listing.
      }
    }
    return names;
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
