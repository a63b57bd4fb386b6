package dev.trivet.io.disk;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;
import java.util.Optional;
import java.util.stream.Stream;

/** Calls Linux's C library for the file operations that the JDK lacks. */
@SuppressWarnings("restricted")
final class NativeCalls {
  static final int O_RDONLY = 0;
  static final int O_WRONLY = 1;
  private static final int O_CLOEXEC = 0x80000;

  private static final MemoryLayout CALL_STATE = Linker.Option.captureStateLayout();
  private static final long ERRNO_OFFSET =
      CALL_STATE.byteOffset(MemoryLayout.PathElement.groupElement("errno"));

  private static final Optional<MethodHandle> OPEN =
      linkFunction(
          "open",
          FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT),
          Linker.Option.firstVariadicArg(2));
  private static final Optional<MethodHandle> CLOSE =
      linkFunction("close", FunctionDescriptor.of(JAVA_INT, JAVA_INT));

  private NativeCalls() {}

  static int openDescriptor(Path path, int accessMode) throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      int descriptor =
          callFunction(OPEN, arena.allocateFrom(path.toString()), accessMode | O_CLOEXEC);
      checkResult("open", descriptor);
      return descriptor;
    }
  }

  static void closeDescriptor(int descriptor) {
    var _ = callFunction(CLOSE, descriptor);
  }

  static void checkResult(String functionName, int result) throws IOException {
    if (result < 0) {
      throw new IOException(functionName + " failed with errno " + -result);
    }
  }

  /** Returns the result of {@code function}, or the negated errno if it has failed. */
  static int callFunction(Optional<MethodHandle> function, Object... arguments) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment state = arena.allocate(CALL_STATE);
      int result = (int) function.orElseThrow().bindTo(state).invokeWithArguments(arguments);
      return result < 0 ? -state.get(JAVA_INT, ERRNO_OFFSET) : result;
    } catch (Throwable e) {
      throw new IllegalStateException("a call of the C library failed", e);
    }
  }

  static Optional<MethodHandle> linkFunction(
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
