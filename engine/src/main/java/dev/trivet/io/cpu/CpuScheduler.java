package dev.trivet.io.cpu;

import dev.trivet.io.Futures;
import dev.trivet.io.IoAccount;
import dev.trivet.io.Priority;
import dev.trivet.io.Priority.ServiceClass;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;

/**
 * Applies {@link Priority} to a node's virtual threads, at the end of each {@link TimeSlice}.
 *
 * <p>A thread then defers for as long as threads that outrank it can fill all carrier threads. No
 * event reports that a thread has blocked, so one deferred thread at a time polls. Once its timer
 * has expired it waits for a carrier, and so starts when one becomes idle.
 */
public final class CpuScheduler {

  private static final long POLL_INTERVAL_NANOS = 1_000_000;

  /** An outranked group gets one slice after this many polls, or about 2% of a carrier. */
  private static final int DEFAULT_POLLS_PER_SLICE = 100;

  private static final double LOAD_SHARE =
      (double) ServiceClass.LOAD.getWeight()
          / (ServiceClass.LOAD.getWeight() + ServiceClass.RANKED.getWeight());

  /** The most waiting time for which loads get their share later. It bounds a burst to 29 ms. */
  private static final long MAX_LOAD_CREDIT_NANOS = 100_000_000;

  /** The threads of one fragment attempt. Each joins at its first {@link #checkpoint}. */
  public final class Group implements AutoCloseable {
    private final IoAccount account;
    private final Queue<TimeSlice> slices = new ConcurrentLinkedQueue<>();
    private final AtomicInteger pollCount = new AtomicInteger();

    private Group(IoAccount account) {
      this.account = account;
    }

    /** Runs a {@link TimeSlice#checkpoint} with this group's priority. */
    public void checkpoint() {
      TimeSlice.checkpointInGroup(this);
    }

    @Override
    public void close() {
      groups.remove(this);
    }

    void deferWhileOutranked() {
      BooleanSupplier isOutranked =
          () -> areCarriersFull(other -> other.outranks(account.getPriority()));
      while (isOutranked.getAsBoolean() && pollCount.incrementAndGet() % pollsPerSlice != 0) {
        pauseIf(isOutranked);
      }
    }

    int countPollingThreads() {
      return 1 - pollPermit.availablePermits();
    }

    void addThread(TimeSlice slice) {
      slices.removeIf(TimeSlice::hasThreadEnded);
      slices.add(slice);
    }

    private int countRunnableThreads() {
      int count = 0;
      for (TimeSlice slice : slices) {
        count += slice.isThreadRunnable() ? 1 : 0;
      }
      return count;
    }
  }

  private final int carrierCount;
  private final int pollsPerSlice;
  private final LongSupplier nanoTime;
  private final LongConsumer parkNanos;
  private final List<Group> groups = new CopyOnWriteArrayList<>();

  /** Fair, so that the deferred threads poll in turn. */
  private final Semaphore pollPermit = new Semaphore(1, true);

  /** The time by which the steps of loads so far amount to their share. */
  private final AtomicLong nextLoadStepNanos;

  public CpuScheduler(int carrierCount) {
    this(carrierCount, DEFAULT_POLLS_PER_SLICE, System::nanoTime, LockSupport::parkNanos);
  }

  CpuScheduler(int carrierCount, int pollsPerSlice, LongSupplier nanoTime, LongConsumer parkNanos) {
    this.carrierCount = carrierCount;
    this.pollsPerSlice = pollsPerSlice;
    this.nanoTime = nanoTime;
    this.parkNanos = parkNanos;
    nextLoadStepNanos = new AtomicLong(nanoTime.getAsLong());
  }

  /** Returns a group that has the current priority of {@code account}. */
  public Group openGroup(IoAccount account) {
    Group group = new Group(account);
    groups.add(group);
    return group;
  }

  /**
   * Leaves the carrier to runnable queries after a step of a load that took {@code stepNanos},
   * until all loads together have had no more than their share of the carriers.
   *
   * <p>A pause can last much longer than requested, because it ends only when a query releases the
   * carrier. The excess is credited to later steps, which then run without a pause.
   */
  public void deferToQueries(long stepNanos) {
    long nowNanos = nanoTime.getAsLong();
    long earliestNanos = nowNanos - stepNanos - MAX_LOAD_CREDIT_NANOS;
    long costNanos = (long) (stepNanos / (LOAD_SHARE * carrierCount));
    // A step that delayed no query is not charged, and leaves no credit.
    boolean isContended = areCarriersFull(_ -> true);
    long endNanos =
        nextLoadStepNanos.updateAndGet(
            nanos -> isContended ? Math.max(nanos, earliestNanos) + costNanos : nowNanos);
    if (endNanos >= nowNanos && TimeSlice.countQueuedThreads() > 0) {
      parkNanos.accept(1);
    }
    BooleanSupplier mustDefer = () -> nanoTime.getAsLong() < endNanos && areCarriersFull(_ -> true);
    while (mustDefer.getAsBoolean()) {
      pauseIf(mustDefer);
    }
  }

  /** Waits for the caller's turn to poll, and then for one interval if {@code condition} holds. */
  private void pauseIf(BooleanSupplier condition) {
    try {
      pollPermit.acquire();
    } catch (InterruptedException e) {
      throw Futures.restoreInterrupt(e);
    }
    if (condition.getAsBoolean()) {
      parkNanos.accept(POLL_INTERVAL_NANOS);
    }
    pollPermit.release();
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
