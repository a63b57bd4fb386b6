package dev.trivet.io.disk;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.charset.Charset;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * Recognizes a full file system and an exceeded quota. The JDK reports an errno only as the text of
 * {@code strerror}, which the locale translates, so this gets the texts from the same function.
 */
public final class SpaceErrors {
  private static final int ENOSPC = 28;
  private static final int EDQUOT = "Linux".equals(System.getProperty("os.name")) ? 122 : 69;

  static final String NO_SPACE_MESSAGE = getErrorText(ENOSPC);
  private static final List<String> MESSAGES = List.of(NO_SPACE_MESSAGE, getErrorText(EDQUOT));

  private SpaceErrors() {}

  /** Returns whether {@code error} or one of its causes is a lack of space. */
  public static boolean isDiskFull(Throwable error) {
    return Stream.iterate(error, Objects::nonNull, Throwable::getCause)
        .anyMatch(
            cause ->
                switch (cause) {
                  case TrivetException known -> known.getSqlState() == SqlState.DISK_FULL;
                  case IOException _ -> MESSAGES.stream().anyMatch(cause.toString()::contains);
                  default -> false;
                });
  }

  @SuppressWarnings("restricted")
  private static String getErrorText(int errno) {
    Linker linker = Linker.nativeLinker();
    MethodHandle strerror =
        linker.downcallHandle(
            linker.defaultLookup().findOrThrow("strerror"),
            FunctionDescriptor.of(ADDRESS, JAVA_INT));
    MemorySegment text;
    try {
      text = ((MemorySegment) strerror.invokeExact(errno)).reinterpret(Integer.MAX_VALUE);
    } catch (Throwable e) {
      throw new IllegalStateException("strerror failed for errno " + errno, e);
    }
    // MemorySegment.getString supports only the standard charsets.
    int length = 0;
    while (text.get(JAVA_BYTE, length) != 0) {
      length++;
    }
    return new String(
        text.asSlice(0, length).toArray(JAVA_BYTE),
        Charset.forName(System.getProperty("native.encoding"), Charset.defaultCharset()));
  }
}
