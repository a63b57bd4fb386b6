package dev.trivet.loader;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.trivet.io.Futures;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.OptionalInt;
import java.util.concurrent.locks.LockSupport;

/**
 * A Linux process that is no child of this one, so that the JDK does not give its exit status.
 * {@code /proc} has that until the parent reaps the process. From Linux 6.15, a pidfd keeps it.
 */
@SuppressWarnings("restricted")
final class WatchedProcess implements AutoCloseable {
  private static final long SYS_PIDFD_OPEN = 434;
  private static final long PIDFD_GET_INFO = 0xC040FF0BL;
  private static final long PIDFD_INFO_EXIT = 8;
  private static final int INFO_BYTES = 64;
  private static final int INFO_EXIT_CODE_OFFSET = 60;

  /** Among the fields of /proc/PID/stat that follow the name. */
  private static final int STAT_EXIT_CODE_INDEX = 49;

  private static final int SIGNAL_MASK = 0x7F;
  private static final int SIGNAL_STATUS_BASE = 128;
  private static final Duration POLL_INTERVAL = Duration.ofMillis(2);

  private static final MethodHandle SYSCALL = linkFunction("syscall", 1);
  private static final MethodHandle IOCTL = linkFunction("ioctl", 2);
  private static final MethodHandle CLOSE = linkFunction("close", 3);

  private final long processId;
  private final String command;

  /** Negative if the kernel has none. */
  private final int pidfd;

  WatchedProcess(ProcessHandle process) {
    processId = process.pid();
    command = process.info().command().orElse("unknown command");
    pidfd = callFunction(SYSCALL, SYS_PIDFD_OPEN, processId, 0);
  }

  /** Returns the status as a shell reports it, or nothing if it is unknown at {@code deadline}. */
  OptionalInt awaitExitStatus(Instant deadline) {
    while (true) {
      String stat;
      try {
        stat = Files.readString(Path.of("/proc/" + processId + "/stat"), ISO_8859_1);
      } catch (IOException _) {
        return readReapedStatus();
      }
      String[] fields = stat.substring(stat.lastIndexOf(')') + 1).strip().split(" ", -1);
      if (fields[0].equals("Z") && fields.length > STAT_EXIT_CODE_INDEX) {
        return OptionalInt.of(decodeWaitStatus(Integer.parseInt(fields[STAT_EXIT_CODE_INDEX])));
      }
      if (Instant.now().isAfter(deadline)) {
        return OptionalInt.empty();
      }
      LockSupport.parkNanos(POLL_INTERVAL.toNanos());
      Futures.checkInterrupted();
    }
  }

  @Override
  public void close() {
    if (pidfd >= 0) {
      var _ = callFunction(CLOSE, pidfd, 0, 0);
    }
  }

  @Override
  public String toString() {
    return "process %d (%s)".formatted(processId, command);
  }

  private OptionalInt readReapedStatus() {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment info = arena.allocate(INFO_BYTES, Long.BYTES);
      info.set(JAVA_LONG, 0, PIDFD_INFO_EXIT);
      return pidfd >= 0
              && callFunction(IOCTL, pidfd, PIDFD_GET_INFO, info.address()) == 0
              && (info.get(JAVA_LONG, 0) & PIDFD_INFO_EXIT) != 0
          ? OptionalInt.of(decodeWaitStatus(info.get(JAVA_INT, INFO_EXIT_CODE_OFFSET)))
          : OptionalInt.empty();
    }
  }

  private static int decodeWaitStatus(int waitStatus) {
    int signal = waitStatus & SIGNAL_MASK;
    return signal == 0 ? waitStatus >> Byte.SIZE : SIGNAL_STATUS_BASE + signal;
  }

  private static int callFunction(MethodHandle function, long first, long second, long third) {
    try {
      return (int) function.invokeExact(first, second, third);
    } catch (Throwable error) {
      throw new IllegalStateException("a call of the C library failed", error);
    }
  }

  /** Three integer arguments are passed in registers, so a function may ignore the last ones. */
  private static MethodHandle linkFunction(String name, int fixedArgumentCount) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(
        linker.defaultLookup().findOrThrow(name),
        FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_LONG),
        Linker.Option.firstVariadicArg(fixedArgumentCount));
  }
}
