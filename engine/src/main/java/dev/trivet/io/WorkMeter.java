package dev.trivet.io;

import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The CPU time, I/O and memory of one operator on one node. Each thread has a current meter, which
 * disks, calls, spill files and memory reservations charge, so an operator measures nothing itself.
 * Any thread may read a meter. A thread's CPU time is added when it next suspends or ends. A meter
 * that belongs to a {@link LaneLedger} also reports to it when its threads run and why they wait.
 */
public final class WorkMeter {
  private static final ThreadLocal<ThreadState> STATES = ThreadLocal.withInitial(ThreadState::new);

  private static final int SLOT_COUNT = 32;
  private static final AtomicInteger NEXT_SLOT = new AtomicInteger();

  /** The meter of a thread that works for no operator. Nothing reads it. */
  public static final WorkMeter NONE = new WorkMeter();

  /** Closing it restores the meter that was current before {@link #activate}. */
  public interface Activation extends AutoCloseable {
    @Override
    void close();
  }

  /** A thread's wait. Closing it resumes the meter. Any thread may call the other methods. */
  public static final class Suspension implements Activation {
    private final WorkMeter meter;
    private final Wait wait;
    private final LaneLedger.@Nullable Entry entry;
    private final long version;

    private Suspension(WorkMeter meter, Wait wait, LaneLedger.@Nullable Entry entry, long version) {
      this.meter = meter;
      this.wait = wait;
      this.entry = entry;
      this.version = version;
    }

    /**
     * Records that the thread now lacks only a core.
     *
     * @param wakerId the peer whose message has ended the wait, if any
     */
    public void markRunnable(@Nullable String wakerId) {
      if (entry != null) {
        entry.changeWait(version, Wait.CORE, wakerId, System.nanoTime());
      }
    }

    /** Undoes {@link #markRunnable}, if the thread must wait again. */
    public void markBlocked() {
      if (entry != null) {
        entry.changeWait(version, wait, null, System.nanoTime());
      }
    }

    boolean hasLedger() {
      return entry != null;
    }

    @Override
    public void close() {
      meter.restoreMeter();
    }
  }

  private final WorkMeter total;
  private final LaneLedger.@Nullable Phase phase;
  private final int slot = Math.floorMod(NEXT_SLOT.getAndIncrement(), SLOT_COUNT);
  private final LongAdder cpuNanos = new LongAdder();
  private final LongAdder readBytes = new LongAdder();
  private final LongAdder sentBytes = new LongAdder();
  private final LongAdder spilledBytes = new LongAdder();
  private final LongAdder comparedPairCount = new LongAdder();
  private final AtomicLong memoryBytes = new AtomicLong();
  private final AtomicLong peakMemoryBytes = new AtomicLong();
  private final AtomicLong flags = new AtomicLong();
  private final Activation restorer = this::restoreMeter;

  public WorkMeter() {
    total = this;
    phase = null;
  }

  /** Creates a meter whose threads count in {@code phase}. */
  public WorkMeter(LaneLedger.Phase phase) {
    total = this;
    this.phase = phase;
  }

  /** Creates the meter of a step, which has its own CPU time and charges bytes to {@code total}. */
  public WorkMeter(WorkMeter total, LaneLedger.Phase phase) {
    this.total = total;
    this.phase = phase;
  }

  public static WorkMeter getCurrent() {
    return STATES.get().meter;
  }

  /**
   * Stops the current meter for {@code wait}. A thread that blocks without this counts as waiting
   * for another thread, and {@link CarrierClock} describes the error of its CPU time.
   */
  public static Suspension suspendCurrent(Wait wait) {
    ThreadState state = STATES.get();
    WorkMeter previous = state.switchMeter(NONE, wait);
    return new Suspension(
        previous, wait, previous.phase == null ? null : state.entry, state.entryVersion);
  }

  /**
   * Makes this the calling thread's meter. It reads the clock, so call it per batch, not per row.
   */
  public Activation activate() {
    return STATES.get().switchMeter(this, null).restorer;
  }

  /** Runs {@code task} with this as the current meter. */
  public void runTask(Runnable task) {
    try (Activation _ = activate()) {
      task.run();
    }
  }

  /** Like {@link #runTask}, for a task with a result. */
  public <T> T callTask(Supplier<T> task) {
    try (Activation _ = activate()) {
      return task.get();
    }
  }

  public void addReadBytes(long bytes) {
    total.readBytes.add(bytes);
  }

  public void addSentBytes(long bytes) {
    total.sentBytes.add(bytes);
  }

  public void addSpilledBytes(long bytes) {
    total.spilledBytes.add(bytes);
  }

  public void addComparedPairs(long pairCount) {
    total.comparedPairCount.add(pairCount);
  }

  /** {@code deltaBytes} is negative for a release. */
  public void addMemoryBytes(long deltaBytes) {
    total.peakMemoryBytes.accumulateAndGet(total.memoryBytes.addAndGet(deltaBytes), Math::max);
  }

  /** Sets bits that tell which methods the operator has used. */
  public void addFlags(long newFlags) {
    if ((newFlags & ~total.flags.get()) != 0) {
      total.flags.accumulateAndGet(newFlags, (first, second) -> first | second);
    }
  }

  public long getFlags() {
    return flags.get();
  }

  /** Returns the CPU time without that of the steps. */
  public long getCpuNanos() {
    return cpuNanos.sum();
  }

  public long getReadBytes() {
    return readBytes.sum();
  }

  public long getSentBytes() {
    return sentBytes.sum();
  }

  public long getSpilledBytes() {
    return spilledBytes.sum();
  }

  public long getComparedPairCount() {
    return comparedPairCount.sum();
  }

  public long getPeakMemoryBytes() {
    return peakMemoryBytes.get();
  }

  private void restoreMeter() {
    var _ = STATES.get().switchMeter(this, null);
  }

  /**
   * One thread's recent CPU time by meter, so that lanes do not share a cache line for each batch.
   */
  private static final class CpuBuffer {
    private final @Nullable WorkMeter[] meters = new WorkMeter[SLOT_COUNT];
    private final long[] pendingNanos = new long[SLOT_COUNT];

    void addNanos(WorkMeter meter, long nanos) {
      if (!meter.equals(meters[meter.slot])) {
        flushSlot(meter.slot);
        meters[meter.slot] = meter;
      }
      pendingNanos[meter.slot] += nanos;
    }

    void flushSlots() {
      for (int slot = 0; slot < SLOT_COUNT; slot++) {
        flushSlot(slot);
      }
    }

    private void flushSlot(int slot) {
      WorkMeter meter = meters[slot];
      if (meter != null) {
        meter.cpuNanos.add(pendingNanos[slot]);
        pendingNanos[slot] = 0;
        meters[slot] = null;
      }
    }
  }

  private static final class ThreadState {
    private WorkMeter meter = NONE;
    private @Nullable CarrierClock clock;
    private @Nullable CpuBuffer buffer;
    private long switchNanos;
    private LaneLedger.@Nullable Entry entry;
    private long entryVersion;

    /** The CPU time of which {@link #entry} has not been told. */
    private long entryCpuNanos;

    /** Charges the time since the last switch to the previous meter, and returns that meter. */
    WorkMeter switchMeter(WorkMeter next, @Nullable Wait wait) {
      WorkMeter previous = meter;
      if (!next.equals(previous)) {
        clock = CarrierClock.findCurrent(clock);
        long nowNanos = System.nanoTime();
        if (previous.equals(NONE)) {
          clock.skipInterval(nowNanos);
        } else {
          buffer = buffer == null ? new CpuBuffer() : buffer;
          long cpuNanos = clock.measureInterval(switchNanos, nowNanos);
          buffer.addNanos(previous, cpuNanos);
          entryCpuNanos += cpuNanos;
          if (next.equals(NONE)) {
            buffer.flushSlots();
          }
        }
        switchNanos = nowNanos;
        meter = next;
        if (!Objects.equals(next.phase, previous.phase)) {
          updateLedger(wait == null ? next.phase : previous.phase, wait, nowNanos);
        }
      }
      return previous;
    }

    private void updateLedger(
        LaneLedger.@Nullable Phase phase, @Nullable Wait wait, long nowNanos) {
      if (entry != null && (phase == null || !phase.getLedger().equals(entry.getLedger()))) {
        entry.removeThread(entryCpuNanos, nowNanos);
        entry = null;
      }
      if (phase != null) {
        if (entry == null) {
          entry = phase.getLedger().addThread(Thread.currentThread());
          entryCpuNanos = 0;
        }
        entryVersion = entry.changeState(phase, wait, entryCpuNanos, nowNanos);
        entryCpuNanos = 0;
      }
    }
  }
}
