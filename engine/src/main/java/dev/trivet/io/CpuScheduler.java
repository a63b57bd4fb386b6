package dev.trivet.io;

import dev.trivet.io.Priority.ServiceClass;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import jdk.management.VirtualThreadSchedulerMXBean;

/**
 * Applies {@link Priority} to a node's virtual threads, which the JDK never preempts.
 *
 * <p>After each time slice a thread defers for as long as threads that outrank it can fill all
 * carrier threads. No event reports that a thread has blocked, so one deferred thread at a time
 * polls. Once its timer has expired it waits for a carrier, and so starts when one becomes idle.
 *
 * <p>{@link Thread#yield} cannot do this: a carrier keeps draining the queue that the yielding
 * thread re-enters, and never reaches a thread that the event loop or a timer has woken.
 */
public final class CpuScheduler {
  private static final long TIME_SLICE_NANOS = 2_000_000;
  private static final long POLL_INTERVAL_NANOS = 1_000_000;

  /** How often a thread that nothing outranks lets all other runnable threads have the carrier. */
  private static final long PAUSE_INTERVAL_NANOS = 20_000_000;

  private static final VirtualThreadSchedulerMXBean JDK_SCHEDULER =
      ManagementFactory.getPlatformMXBean(VirtualThreadSchedulerMXBean.class);

  private static final class TimeSlice {
    long startNanos = System.nanoTime();
    long lastPauseNanos = startNanos;
  }

  /** The threads of one fragment attempt. Each joins at its first {@link #checkpoint}. */
  public final class Group implements AutoCloseable {
    private final IoAccount account;
    private final Queue<Thread> threads = new ConcurrentLinkedQueue<>();
    private final ThreadLocal<TimeSlice> timeSlice = ThreadLocal.withInitial(this::addThread);
    private final AtomicInteger pausedCount = new AtomicInteger();

    private Group(IoAccount account) {
      this.account = account;
    }

    /** Lets other threads run if the caller's time slice has ended. Call it once per batch. */
    public void checkpoint() {
      TimeSlice slice = timeSlice.get();
      if (System.nanoTime() - slice.startNanos > TIME_SLICE_NANOS) {
        deferWhile(() -> areCarriersFull(other -> other.outranks(account.getPriority())));
        releaseCarrier(slice);
        slice.startNanos = System.nanoTime();
      }
    }

    @Override
    public void close() {
      groups.remove(this);
    }

    @SuppressWarnings("ThreadPriorityCheck") // On a virtual thread, yield unmounts it.
    private void releaseCarrier(TimeSlice slice) {
      if (System.nanoTime() - slice.lastPauseNanos < PAUSE_INTERVAL_NANOS) {
        Thread.yield();
        return;
      }
      int pollerCount = 1 - pollPermit.availablePermits();
      if (JDK_SCHEDULER.getQueuedVirtualThreadCount() > pollerCount) {
        pausedCount.incrementAndGet();
        LockSupport.parkNanos(1);
        pausedCount.decrementAndGet();
      }
      slice.lastPauseNanos = System.nanoTime();
    }

    private TimeSlice addThread() {
      threads.removeIf(thread -> !thread.isAlive());
      threads.add(Thread.currentThread());
      return new TimeSlice();
    }

    private int countRunnableThreads() {
      int count = pausedCount.get();
      for (Thread thread : threads) {
        count += thread.getState() == Thread.State.RUNNABLE ? 1 : 0;
      }
      return count;
    }
  }

  private final int carrierCount;
  private final List<Group> groups = new CopyOnWriteArrayList<>();

  /** Fair, so that the deferred threads poll in turn. */
  private final Semaphore pollPermit = new Semaphore(1, true);

  public CpuScheduler(int carrierCount) {
    this.carrierCount = carrierCount;
  }

  /** Returns a group that has the current priority of {@code account}. */
  public Group openGroup(IoAccount account) {
    Group group = new Group(account);
    groups.add(group);
    return group;
  }

  /**
   * Leaves the carrier to runnable queries after a background step that began at {@code
   * startNanos}, a {@link System#nanoTime}, until the step has had no more than its class's share.
   */
  public void deferToQueries(ServiceClass serviceClass, long startNanos) {
    long nowNanos = System.nanoTime();
    long endNanos =
        nowNanos
            + (nowNanos - startNanos) * ServiceClass.RANKED.getWeight() / serviceClass.getWeight();
    if (JDK_SCHEDULER.getQueuedVirtualThreadCount() > 0) {
      LockSupport.parkNanos(1);
    }
    deferWhile(() -> System.nanoTime() - endNanos < 0 && areCarriersFull(_ -> true));
  }

  private void deferWhile(BooleanSupplier condition) {
    while (condition.getAsBoolean()) {
      try {
        pollPermit.acquire();
      } catch (InterruptedException e) {
        throw Futures.restoreInterrupt(e);
      }
      if (condition.getAsBoolean()) {
        LockSupport.parkNanos(POLL_INTERVAL_NANOS);
      }
      pollPermit.release();
    }
  }

  private boolean areCarriersFull(Predicate<Priority> isCounted) {
    int runnableCount = 0;
    for (Group group : groups) {
      if (isCounted.test(group.account.getPriority())) {
        runnableCount += group.countRunnableThreads();
      }
    }
    return runnableCount >= carrierCount;
  }
}
