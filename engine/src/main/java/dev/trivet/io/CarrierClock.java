package dev.trivet.io;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import dev.trivet.columnar.TrivetException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Divides the CPU time of one operating system thread among the virtual threads that it carries,
 * for which the JDK has no CPU clock. Only the mounted thread uses an instance.
 *
 * <p>The intervals of one carrier never overlap. A short one counts in full, because the kernel's
 * CPU clock costs a system call. A long one counts only as far as that clock has advanced, which
 * excludes an idle carrier, preemption and garbage collection pauses.
 *
 * <p>If a thread blocks without {@link WorkMeter#suspendCurrent}, as on a monitor, what it has
 * computed since its last switch goes to the next interval that ends on its carrier.
 */
@SuppressWarnings("restricted")
final class CarrierClock {
  private static final long MAX_UNVERIFIED_NANOS = 200_000;

  /** CLOCK_THREAD_CPUTIME_ID. */
  private static final int CLOCK_ID = System.getProperty("os.name").startsWith("Mac") ? 16 : 3;

  private static final MethodHandle PTHREAD_SELF =
      linkFunction("pthread_self", FunctionDescriptor.of(JAVA_LONG));
  private static final MethodHandle CLOCK_GETTIME =
      linkFunction("clock_gettime", FunctionDescriptor.of(JAVA_INT, JAVA_INT, ADDRESS));

  /** The C library reuses the identifiers of ended threads, which bounds the size. */
  private static final Map<Long, CarrierClock> CLOCKS = new ConcurrentHashMap<>();

  private final long carrierId;
  private final long[] timespec = new long[2];
  private final MemorySegment timespecSegment = MemorySegment.ofArray(timespec);
  private long lastEndNanos = System.nanoTime() - 2 * MAX_UNVERIFIED_NANOS;

  /** The last reading of the CPU clock, plus the short intervals since then. */
  private long assignedCpuNanos;

  private CarrierClock(long carrierId) {
    this.carrierId = carrierId;
  }

  /** Returns the clock of the calling thread's carrier, which is usually {@code previous}. */
  static CarrierClock findCurrent(@Nullable CarrierClock previous) {
    CarrierClock clock = previous;
    // An insertion can block, and the thread can then continue on another carrier.
    while (clock == null || clock.carrierId != getCarrierId()) {
      clock = CLOCKS.computeIfAbsent(getCarrierId(), CarrierClock::new);
    }
    return clock;
  }

  /** Returns the CPU time of the calling thread between two values of {@link System#nanoTime}. */
  long measureInterval(long startNanos, long endNanos) {
    long carrierNanos = endNanos - lastEndNanos;
    long wallNanos = Math.min(carrierNanos, endNanos - startNanos);
    lastEndNanos = endNanos;
    if (carrierNanos <= MAX_UNVERIFIED_NANOS) {
      assignedCpuNanos += wallNanos;
      return wallNanos;
    }
    long unassignedNanos = readCpuNanos() - assignedCpuNanos;
    assignedCpuNanos += unassignedNanos;
    return Math.clamp(unassignedNanos, 0, wallNanos);
  }

  /** Discards the time up to {@code endNanos}. */
  void skipInterval(long endNanos) {
    var _ = measureInterval(endNanos, endNanos);
  }

  /** Falls back to the elapsed time on a system without the clock. */
  private long readCpuNanos() {
    try {
      return (int) CLOCK_GETTIME.invokeExact(CLOCK_ID, timespecSegment) == 0
          ? timespec[0] * 1_000_000_000 + timespec[1]
          : System.nanoTime();
    } catch (Throwable e) {
      throw TrivetException.from(e);
    }
  }

  private static long getCarrierId() {
    try {
      return (long) PTHREAD_SELF.invokeExact();
    } catch (Throwable e) {
      throw TrivetException.from(e);
    }
  }

  private static MethodHandle linkFunction(String name, FunctionDescriptor descriptor) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(
        linker.defaultLookup().findOrThrow(name), descriptor, Linker.Option.critical(true));
  }
}
