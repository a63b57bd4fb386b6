package dev.trivet.io.disk;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/** Frees ranges of a file with Linux's {@code fallocate}, for which the JDK has no method. */
final class HolePuncher {
  private static final int FALLOC_FL_KEEP_SIZE = 1;
  private static final int FALLOC_FL_PUNCH_HOLE = 2;
  private static final int ENOSYS = 38;
  private static final int EOPNOTSUPP = 95;

  private static final Optional<MethodHandle> FALLOCATE =
      NativeCalls.linkFunction(
          "fallocate", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG));

  private HolePuncher() {}

  /** Returns false if the operating system or the file system has no holes. */
  static boolean punchHoles(Path path, List<FileSpan> spans) throws IOException {
    if (FALLOCATE.isEmpty()) {
      return false;
    }
    int descriptor = NativeCalls.openDescriptor(path, NativeCalls.O_WRONLY);
    try {
      for (FileSpan span : spans) {
        int mode = FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE;
        int result =
            NativeCalls.callFunction(FALLOCATE, descriptor, mode, span.position(), span.length());
        if (result == -EOPNOTSUPP || result == -ENOSYS) {
          return false;
        }
        NativeCalls.checkResult("fallocate", result);
      }
      return true;
    } finally {
      NativeCalls.closeDescriptor(descriptor);
    }
  }
}
