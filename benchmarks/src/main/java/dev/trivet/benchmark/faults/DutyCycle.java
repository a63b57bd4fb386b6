package dev.trivet.benchmark.faults;

import dev.trivet.cluster.ClusterNode;
import dev.trivet.io.Clock;
import dev.trivet.io.Futures;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Lets a node run for a quarter of the time, with SIGSTOP and SIGCONT. */
final class DutyCycle {
  private static final Duration RUN_DURATION = Duration.ofMillis(25);
  private static final Duration STOP_DURATION = Duration.ofMillis(75);

  /** One shell sends all signals, and resumes the node when this process ends for any reason. */
  private static final String SCRIPT =
      "trap '' INT TERM HUP; while read signal; do kill -$signal $0; done; kill -CONT $0";

  private final CompletableFuture<Process> shellExit;
  private volatile boolean isStopped;

  DutyCycle(ClusterNode node) throws IOException {
    String pid = Long.toString(node.findProcess().orElseThrow().pid());
    Process shell =
        new ProcessBuilder("sh", "-c", SCRIPT, pid)
            .redirectError(ProcessBuilder.Redirect.DISCARD)
            .start();
    shellExit = Futures.supplyAsync(() -> sendSignals(shell));
  }

  void stopSignals() {
    isStopped = true;
    Futures.await(shellExit);
  }

  private Process sendSignals(Process shell) {
    try (Writer input = shell.outputWriter()) {
      while (!isStopped) {
        sendSignal(input, "STOP", STOP_DURATION);
        sendSignal(input, "CONT", RUN_DURATION);
      }
    } catch (IOException e) {
      throw new UncheckedIOException("cannot send signals", e);
    }
    return Futures.await(shell.onExit());
  }

  private static void sendSignal(Writer input, String name, Duration duration) throws IOException {
    input.append(name).append('\n').flush();
    Clock.getSystemClock().sleep(duration);
  }
}
