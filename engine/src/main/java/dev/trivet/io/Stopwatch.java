package dev.trivet.io;

/** Sums the periods in which a condition holds. Not thread-safe. */
public final class Stopwatch {
  private boolean isRunning;
  private long startNanos;
  private long totalNanos;

  public void setRunning(boolean running, long nowNanos) {
    totalNanos = getElapsedNanos(nowNanos);
    startNanos = nowNanos;
    isRunning = running;
  }

  public long getElapsedNanos(long nowNanos) {
    return totalNanos + (isRunning ? nowNanos - startNanos : 0);
  }
}
