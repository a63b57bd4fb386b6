package dev.trivet.node;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Repeats a task, whatever it throws, until closed. It has a platform thread, so that lanes which
 * occupy every carrier thread cannot delay it.
 */
public final class PeriodicTask implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(PeriodicTask.class);
  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(10);

  private final Semaphore triggers = new Semaphore(0);
  private final Duration interval;
  private final Runnable task;
  private final Thread thread;
  private volatile boolean closed;

  /** Creates a task that pauses for {@code interval} between runs, once it is started. */
  public PeriodicTask(String name, Duration interval, Runnable task) {
    this.interval = interval;
    this.task = task;
    thread = Thread.ofPlatform().name(name).daemon().unstarted(this::repeatTask);
  }

  public void start() {
    thread.start();
  }

  /** Ends the current or next pause at once. */
  public void trigger() {
    triggers.release();
  }

  @Override
  public void close() {
    closed = true;
    thread.interrupt();
    try {
      if (thread.isAlive()) {
        thread.join(STOP_TIMEOUT);
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private void repeatTask() {
    try {
      while (!closed) {
        runTask();
        var _ = triggers.tryAcquire(interval.toNanos(), TimeUnit.NANOSECONDS);
        triggers.drainPermits();
      }
    } catch (InterruptedException _) {
      LOG.debug("{} stopped", thread.getName());
    }
  }

  private void runTask() {
    try {
      task.run();
    } catch (RuntimeException | OutOfMemoryError e) {
      TrivetException error = TrivetException.from(e);
      if (error.getSqlState() == SqlState.INTERNAL_ERROR) {
        LOG.error("{} failed", thread.getName(), e);
      } else if (!closed) {
        LOG.info("{} will retry: {}", thread.getName(), error.getMessage());
      }
    }
  }
}
