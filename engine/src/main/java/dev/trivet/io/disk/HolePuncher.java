package dev.trivet.io.disk;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Frees ranges of a file with Linux's {@code fallocate}, for which the JDK has no method. */
@SuppressWarnings("restricted")
final class HolePuncher {
  private static final int O_WRONLY = 1;
  private static final int O_CLOEXEC = 0x80000;
  private static final int FALLOC_FL_KEEP_SIZE = 1;
  private static final int FALLOC_FL_PUNCH_HOLE = 2;
  private static final int ENOSYS = 38;
  private static final int EOPNOTSUPP = 95;

  private static final MemoryLayout CALL_STATE = Linker.Option.captureStateLayout();
  private static final long ERRNO_OFFSET =
      CALL_STATE.byteOffset(MemoryLayout.PathElement.groupElement("errno"));

  private static final Optional<MethodHandle> OPEN =
      linkFunction(
          "open",
          FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT),
          Linker.Option.firstVariadicArg(2));
  private static final Optional<MethodHandle> FALLOCATE =
      linkFunction(
          "fallocate", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG));
  private static final Optional<MethodHandle> CLOSE =
      linkFunction("close", FunctionDescriptor.of(JAVA_INT, JAVA_INT));

  private HolePuncher() {}

  /** Returns false if the operating system or the file system has no holes. */
  static boolean punchHoles(Path path, List<FileSpan> spans) throws IOException {
    if (FALLOCATE.isEmpty()) {
      return false;
    }
    try (Arena arena = Arena.ofConfined()) {
      int descriptor =
          callFunction(OPEN, arena.allocateFrom(path.toString()), O_WRONLY | O_CLOEXEC);
      checkResult("open", descriptor);
      try {
        for (FileSpan span : spans) {
          int mode = FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE;
          int result = callFunction(FALLOCATE, descriptor, mode, span.position(), span.length());
          if (result == -EOPNOTSUPP || result == -ENOSYS) {
            return false;
          }
          checkResult("fallocate", result);
        }
        return true;
      } finally {
        var _ = callFunction(CLOSE, descriptor);
      }
    }
  }

  private static void checkResult(String functionName, int result) throws IOException {
    if (result < 0) {
      throw new IOException(functionName + " failed with errno " + -result);
    }
  }

  /** Returns the result of {@code function}, or the negated errno if it has failed. */
  private static int callFunction(Optional<MethodHandle> function, Object... arguments) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment state = arena.allocate(CALL_STATE);
      int result = (int) function.orElseThrow().bindTo(state).invokeWithArguments(arguments);
      return result < 0 ? -state.get(JAVA_INT, ERRNO_OFFSET) : result;
    } catch (Throwable e) {
      throw new IllegalStateException("a call of the C library failed", e);
    }
  }

  private static Optional<MethodHandle> linkFunction(
      String name, FunctionDescriptor descriptor, Linker.Option... options) {
    Linker linker = Linker.nativeLinker();
    Linker.Option[] allOptions =
        Stream.concat(Stream.of(options), Stream.of(Linker.Option.captureCallState("errno")))
            .toArray(Linker.Option[]::new);
    return linker
        .defaultLookup()
        .find(name)
        .map(address -> linker.downcallHandle(address, descriptor, allOptions));
  }
}
