package dev.trivet.io;

import dev.trivet.io.Priority.ServiceClass;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;

/**
 * Applies {@link Priority} to a node's virtual threads, which the JDK runs in arrival order and
 * never preempts.
 *
 * <p>After each time slice a thread defers for as long as threads that outrank it can fill all
 * carrier threads. No event reports that a thread has blocked, so one deferred thread at a time
 * stays runnable and polls whenever it gets a carrier. It never spins, because it defers only while
 * another thread is waiting for that carrier.
 */
public final class CpuScheduler {
  private static final long TIME_SLICE_NANOS = 2_000_000;

  /** The threads of one fragment attempt. */
  public final class Group implements AutoCloseable {
    private final IoAccount account;
    private final Queue<Thread> threads = new ConcurrentLinkedQueue<>();
    private final ThreadLocal<long[]> sliceStartNanos = ThreadLocal.withInitial(this::addThread);

    private Group(IoAccount account) {
      this.account = account;
    }

    /** Lets other threads run if the caller's time slice has ended. Call it once per batch. */
    public void checkpoint() {
      long[] startNanos = sliceStartNanos.get();
      if (System.nanoTime() - startNanos[0] > TIME_SLICE_NANOS) {
        deferWhile(() -> areCarriersFull(other -> other.outranks(account.getPriority())));
        startNanos[0] = System.nanoTime();
      }
    }

    @Override
    public void close() {
      groups.remove(this);
    }

    private long[] addThread() {
      threads.removeIf(thread -> !thread.isAlive());
      threads.add(Thread.currentThread());
      return new long[] {System.nanoTime()};
    }

    private int countRunnableThreads() {
      int count = 0;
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
    deferWhile(() -> System.nanoTime() - endNanos < 0 && areCarriersFull(_ -> true));
  }

  @SuppressWarnings("ThreadPriorityCheck") // On a virtual thread, yield releases the carrier.
  private void deferWhile(BooleanSupplier condition) {
    if (!condition.getAsBoolean()) {
      Thread.yield();
      return;
    }
    do {
      try {
        pollPermit.acquire();
      } catch (InterruptedException e) {
        throw Futures.restoreInterrupt(e);
      }
      Thread.yield();
      pollPermit.release();
    } while (condition.getAsBoolean());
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
