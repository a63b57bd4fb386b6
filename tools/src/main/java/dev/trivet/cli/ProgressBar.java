package dev.trivet.cli;

import dev.trivet.loader.LoadListener;
import java.io.Console;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.Optional;

/** Shows a load's progress: redrawn on a terminal, and as an occasional line in a log. */
final class ProgressBar implements LoadListener, AutoCloseable {
  private static final int WIDTH = 30;
  private static final String CLEAR_LINE = "\r\033[K";

  private final PrintWriter output;
  private final boolean isTerminal =
      Optional.ofNullable(System.console()).map(Console::isTerminal).orElse(false);
  private final long intervalNanos = Duration.ofMillis(isTerminal ? 100 : 5000).toNanos();
  private long startNanos = System.nanoTime();
  private long drawnNanos = startNanos;
  private long totalBytes = 1;
  private long doneBytes;

  ProgressBar(PrintWriter output) {
    this.output = output;
  }

  @Override
  public synchronized void reportTotal(long sizeBytes) {
    totalBytes = Math.max(1, sizeBytes);
    doneBytes = 0;
    startNanos = System.nanoTime();
  }

  @Override
  public synchronized void reportProgress(long sizeBytes) {
    doneBytes += sizeBytes;
    long nowNanos = System.nanoTime();
    if (nowNanos - drawnNanos < intervalNanos) {
      return;
    }
    drawnNanos = nowNanos;
    double fraction = Math.min(1, (double) doneBytes / totalBytes);
    int filled = (int) (fraction * WIDTH);
    clearLine();
    output.printf(
        "[%s%s] %3.0f%% of %,.1f MB, %,.1f MB/s%s",
        "#".repeat(filled),
        " ".repeat(WIDTH - filled),
        fraction * 100,
        totalBytes / 1e6,
        doneBytes * 1e3 / (nowNanos - startNanos),
        isTerminal ? "" : System.lineSeparator());
    output.flush();
  }

  @Override
  public synchronized void reportNotice(String message) {
    clearLine();
    output.println(message);
    output.flush();
  }

  @Override
  public synchronized void close() {
    clearLine();
    output.flush();
  }

  private void clearLine() {
    if (isTerminal) {
      output.print(CLEAR_LINE);
    }
  }
}
