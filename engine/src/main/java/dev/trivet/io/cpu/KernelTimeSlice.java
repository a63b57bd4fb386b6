package dev.trivet.io.cpu;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import dev.trivet.columnar.TrivetException;
import java.io.File;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.time.Duration;
import java.util.Map;

/**
 * The time for which Linux runs a thread before it gives the core to another. Where several workers
 * share a core, each switch empties its caches. The slice does not change a thread's share of the
 * CPU.
 */
public final class KernelTimeSlice {
  /** The system property with which the launcher sets a node's slice, in milliseconds. */
  public static final String MILLIS_PROPERTY = "trivet.kernelTimeSliceMillis";

  /**
   * The number of sched_setattr, for which older C libraries have no function. sched_getattr
   * follows it.
   */
  private static final Map<String, Long> SET_ATTRIBUTES_CALLS =
      Map.of("amd64", 314L, "aarch64", 274L);

  // The first version of struct sched_attr, and its field sched_runtime.
  private static final long ATTRIBUTES_BYTES = 48;
  private static final long SLICE_OFFSET = 24;

  private KernelTimeSlice() {}

  /**
   * Requests {@code slice} for this process's threads, from which new ones inherit it. This has no
   * effect before Linux 6.12, on other systems, or if the kernel refuses it.
   */
  @SuppressWarnings("restricted")
  public static void requestSlice(Duration slice) {
    Long setCall = SET_ATTRIBUTES_CALLS.get(System.getProperty("os.arch"));
    String[] threadIds = new File("/proc/self/task").list();
    if (!System.getProperty("os.name").equals("Linux") || setCall == null || threadIds == null) {
      return;
    }
    Linker linker = Linker.nativeLinker();
    MethodHandle syscall =
        linker.downcallHandle(
            linker.defaultLookup().findOrThrow("syscall"),
            FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, ADDRESS, JAVA_LONG, JAVA_LONG),
            Linker.Option.firstVariadicArg(1));
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment attributes = arena.allocate(ATTRIBUTES_BYTES, Long.BYTES);
      for (String name : threadIds) {
        long threadId = Long.parseLong(name);
        // The policy and the nice value stay as they are.
        if ((long) syscall.invokeExact(setCall + 1, threadId, attributes, ATTRIBUTES_BYTES, 0L)
            == 0) {
          attributes.set(JAVA_LONG, SLICE_OFFSET, slice.toNanos());
          var _ = (long) syscall.invokeExact(setCall.longValue(), threadId, attributes, 0L, 0L);
        }
      }
    } catch (Throwable e) {
      throw TrivetException.from(e);
    }
  }
}
