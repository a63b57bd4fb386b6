package dev.trivet.io.disk;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.ByteBuffer;
import java.util.function.LongUnaryOperator;

/**
 * Serves a disk's short transfers from long reads that bypass the page cache. Each byte is served
 * at most once, so it is no cache. Only the disk's thread uses it.
 */
final class DirectReadBuffer {
  /** Linux's longest request to a device. */
  static final int CAPACITY_BYTES = 4 << 20;

  private static final int HUGE_PAGE_BYTES = 2 << 20;
  private static final int MADV_HUGEPAGE = 14;
  private static final int MADV_DONTNEED = 4;

  private ByteBuffer buffer = ByteBuffer.allocate(0);
  private String fileName = "";

  // Positions in the file.
  private long bufferStart;
  private long unreadStart;
  private long unreadEnd;

  int getUnreadBytes() {
    return (int) Math.max(0, unreadEnd - unreadStart);
  }

  void clear() {
    unreadEnd = 0;
  }

  /**
   * Fills {@code destination} from {@code position} of {@code file}.
   *
   * @param runExtender returns the end of the queued reads that continue from a position
   */
  void read(DiskFile file, long position, ByteBuffer destination, LongUnaryOperator runExtender) {
    long end = position + destination.remaining();
    for (long start = position; start < end; start = unreadStart) {
      if (!file.getName().equals(fileName) || start < unreadStart || start >= unreadEnd) {
        fillBuffer(file, start, runExtender.applyAsLong(end));
      }
      unreadStart = Math.min(end, unreadEnd);
      destination.put(buffer.slice((int) (start - bufferStart), (int) (unreadStart - start)));
    }
  }

  private void fillBuffer(DiskFile file, long start, long end) {
    clear();
    if (buffer.capacity() == 0) {
      buffer = allocateHugePages();
    }
    bufferStart = start & -DiskFile.ALIGNMENT_BYTES;
    int length = (int) Math.min(end - bufferStart, CAPACITY_BYTES);
    buffer.clear().limit((length + DiskFile.ALIGNMENT_BYTES - 1) & -DiskFile.ALIGNMENT_BYTES);
    file.transfer(buffer, bufferStart, length, /* isWrite= */ false);
    fileName = file.getName();
    unreadEnd = bufferStart + length;
  }

  /** A device accepts few memory segments in a request, so small pages would split a read. */
  @SuppressWarnings("restricted")
  private static ByteBuffer allocateHugePages() {
    MemorySegment segment = Arena.ofAuto().allocate(CAPACITY_BYTES, HUGE_PAGE_BYTES);
    if (System.getProperty("os.name").equals("Linux")) {
      Linker linker = Linker.nativeLinker();
      MethodHandle madvise =
          linker.downcallHandle(
              linker.defaultLookup().findOrThrow("madvise"),
              FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_LONG, JAVA_INT));
      try {
        // The second call drops the small pages that zeroing the segment has mapped.
        var _ = (int) madvise.invokeExact(segment, segment.byteSize(), MADV_HUGEPAGE);
        var _ = (int) madvise.invokeExact(segment, segment.byteSize(), MADV_DONTNEED);
      } catch (Throwable error) {
        throw new IllegalStateException("cannot call madvise", error);
      }
    }
    return segment.asByteBuffer();
  }
}
