package dev.trivet.io.disk;

import dev.trivet.io.IoAccount;
import dev.trivet.io.Wait;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A queued read or write, which its disk's thread serves in one or more transfers. */
final class DiskRequest {
  final DiskFile file;
  final boolean isWrite;
  final IoAccount account;
  final long arrivalNanos;

  /** Canceling it drops the transfers that have not started. */
  final CompletableFuture<Void> completion = Wait.DISK.createFuture();

  /** Each turn of the account starts with its lowest order. Is set before the request is queued. */
  int order;

  private final byte[] data;
  private final List<FileSpan> spans;
  private int spanIndex;
  private int servedSpanBytes;

  /** {@code spans} is not empty, and a write has one. */
  DiskRequest(
      DiskFile file,
      boolean isWrite,
      List<FileSpan> spans,
      byte[] data,
      IoAccount account,
      long arrivalNanos) {
    this.file = file;
    this.isWrite = isWrite;
    this.spans = spans;
    this.data = data;
    this.account = account;
    this.arrivalNanos = arrivalNanos;
  }

  boolean isServed() {
    return spanIndex == spans.size();
  }

  /** Returns the position of the first byte that has not been served. */
  long getPosition() {
    return spans.get(spanIndex).position() + servedSpanBytes;
  }

  /**
   * Moves one contiguous range of the file through {@code buffer}, and returns its length.
   *
   * @param start at most {@link #getPosition}, and equal to it for a write
   * @param maxGapBytes the largest gap between two spans that the range may include
   */
  int transfer(long start, int maxBytes, long maxGapBytes, ByteBuffer buffer) {
    int lastIndex = findLastSpan(start + maxBytes, maxGapBytes);
    int length = (int) Math.min(maxBytes, spans.get(lastIndex).getEnd() - start);
    buffer.clear().limit(length);
    if (isWrite) {
      copySpans(start, lastIndex, buffer);
      file.transfer(buffer, start, true);
    } else {
      file.transfer(buffer, start, false);
      copySpans(start, lastIndex, buffer);
    }
    return length;
  }

  private int findLastSpan(long maxEnd, long maxGapBytes) {
    int index = spanIndex;
    while (index + 1 < spans.size() && spans.get(index + 1).position() < maxEnd) {
      long gap = spans.get(index + 1).position() - spans.get(index).getEnd();
      if (gap < 0 || gap > maxGapBytes) {
        break;
      }
      index++;
    }
    return index;
  }

  private void copySpans(long start, int lastIndex, ByteBuffer buffer) {
    long end = start + buffer.limit();
    while (spanIndex <= lastIndex && getPosition() <= end) {
      FileSpan span = spans.get(spanIndex);
      int bufferOffset = (int) (getPosition() - start);
      int count = (int) (Math.min(end, span.getEnd()) - getPosition());
      if (isWrite) {
        buffer.put(bufferOffset, data, span.offset() + servedSpanBytes, count);
      } else {
        buffer.get(bufferOffset, data, span.offset() + servedSpanBytes, count);
      }
      servedSpanBytes += count;
      if (servedSpanBytes < span.length()) {
        return;
      }
      spanIndex++;
      servedSpanBytes = 0;
    }
  }
}
