package dev.trivet.io.cpu;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.io.Futures;
import dev.trivet.io.Wait;
import dev.trivet.io.WorkMeter;
import java.lang.management.ManagementFactory;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import jdk.management.VirtualThreadSchedulerMXBean;
import org.jspecify.annotations.Nullable;

/**
 * Cooperative preemption and cancellation, since the JDK neither preempts nor stops a virtual
 * thread. Every loop that does not block, and whose length a statement controls, must reach {@link
 * #checkpoint} or {@link #chargeWork} every few milliseconds.
 *
 * <p>{@link Thread#yield} is not enough: a carrier keeps draining the queue that the yielding
 * thread re-enters, and never reaches a thread that the event loop or a timer has woken.
 */
public final class TimeSlice {
  private static final long SLICE_NANOS = 2_000_000;

  /** How often a thread lets all other runnable threads have the carrier. */
  private static final long PAUSE_INTERVAL_NANOS = 20_000_000;

  private static final long OPERATIONS_PER_CHECKPOINT = 1 << 16;

  private static final ThreadLocal<TimeSlice> CURRENT = ThreadLocal.withInitial(TimeSlice::new);
  private static final VirtualThreadSchedulerMXBean JDK_SCHEDULER =
      ManagementFactory.getPlatformMXBean(VirtualThreadSchedulerMXBean.class);

  private final Thread thread = Thread.currentThread();
  private CpuScheduler.@Nullable Group group;
  private long startNanos = System.nanoTime();
  private long lastPauseNanos = startNanos;
  private long operationCount;
  private volatile boolean isPaused;
  private @Nullable Long deadlineNanos;

  private TimeSlice() {}

  /**
   * Throws QUERY_CANCELED if the current thread is interrupted, and lets other threads run if its
   * time slice has ended. Reads the clock.
   */
  public static void checkpoint() {
    CURRENT.get().yieldIfExpired();
  }

  /** Counts operations of about a nanosecond each, and runs a {@link #checkpoint} after many. */
  public static void chargeWork(long operationCount) {
    TimeSlice slice = CURRENT.get();
    slice.operationCount += operationCount;
    if (slice.operationCount >= OPERATIONS_PER_CHECKPOINT) {
      slice.yieldIfExpired();
      slice.operationCount = 0;
    }
  }

  /**
   * Runs {@code action}. After {@code timeoutNanos}, each of its checkpoints throws
   * CONFIGURATION_LIMIT_EXCEEDED. Calls must not be nested.
   */
  public static <T> T callWithTimeout(long timeoutNanos, Supplier<T> action) {
    TimeSlice slice = CURRENT.get();
    slice.deadlineNanos = System.nanoTime() + timeoutNanos;
    try {
      return action.get();
    } finally {
      slice.deadlineNanos = null;
    }
  }

  /** Like {@link #checkpoint}. This and all later ones apply the priority of {@code group}. */
  static void checkpointInGroup(CpuScheduler.Group group) {
    TimeSlice slice = CURRENT.get();
    if (!group.equals(slice.group)) {
      slice.group = group;
      group.addThread(slice);
    }
    slice.yieldIfExpired();
  }

  static long countQueuedThreads() {
    return JDK_SCHEDULER.getQueuedVirtualThreadCount();
  }

  boolean hasThreadEnded() {
    return !thread.isAlive();
  }

  boolean isThreadRunnable() {
    return isPaused || thread.getState() == Thread.State.RUNNABLE;
  }

  private void yieldIfExpired() {
    Futures.checkInterrupted();
    if (deadlineNanos != null && System.nanoTime() - deadlineNanos > 0) {
      throw new TrivetException(
          SqlState.CONFIGURATION_LIMIT_EXCEEDED, "an optional step has exceeded its timeout");
    }
    if (thread.isVirtual() && System.nanoTime() - startNanos > SLICE_NANOS) {
      try (WorkMeter.Activation _ = WorkMeter.suspendCurrent(Wait.CORE)) {
        if (group != null) {
          group.deferWhileOutranked();
        }
        releaseCarrier();
      }
      startNanos = System.nanoTime();
    }
  }

  @SuppressWarnings("ThreadPriorityCheck") // On a virtual thread, yield unmounts it.
  private void releaseCarrier() {
    if (System.nanoTime() - lastPauseNanos < PAUSE_INTERVAL_NANOS) {
      Thread.yield();
      return;
    }
    if (countQueuedThreads() > (group == null ? 0 : group.countPollingThreads())) {
      isPaused = true;
      LockSupport.parkNanos(1);
      isPaused = false;
    }
    lastPauseNanos = System.nanoTime();
  }
}
