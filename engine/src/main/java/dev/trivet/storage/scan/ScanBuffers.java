package dev.trivet.storage.scan;

import dev.trivet.columnar.HeapAccount;
import dev.trivet.columnar.encoding.ByteInput;
import dev.trivet.io.Sizing;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * The read-ahead budget of a worker's scans, and their buffers. Full-size buffers are reused: they
 * outlive young collections, so new ones would fill the old generation at the disks' rate.
 */
public final class ScanBuffers {
  private final long budgetBytes;
  private final int bufferBytes;
  private final Deque<byte[]> freeBuffers = new ArrayDeque<>();
  private long heldBytes;
  private int holderCount;

  public ScanBuffers(Sizing sizing) {
    budgetBytes = sizing.getReadAheadBytes();
    bufferBytes = sizing.getScanBufferBytes();
  }

  long getBudgetBytes() {
    return budgetBytes;
  }

  /** Returns the bytes that fit a reusable buffer. */
  int getMaxLength() {
    return bufferBytes - ByteInput.PADDING_BYTES;
  }

  /**
   * Returns how much a scan that holds {@code ownBytes} may hold: a fraction of what the others
   * leave, so that a later scan always finds room, and at least a third of an equal share.
   *
   * @param isConsumed whether a lane has started to read the scan
   */
  synchronized long getLimitBytes(long ownBytes, boolean isConsumed) {
    long availableBytes = budgetBytes - (heldBytes - ownBytes);
    return Math.max(availableBytes * (isConsumed ? 2 : 1), budgetBytes / (holderCount + 1)) / 3;
  }

  /** Records the change in the bytes that one scan holds. */
  synchronized void changeHeldBytes(long oldBytes, long newBytes) {
    heldBytes += newBytes - oldBytes;
    holderCount += Long.signum(newBytes) - Long.signum(oldBytes);
  }

  /** Returns an array for {@code length} bytes and a decoder's padding. */
  byte[] takeBuffer(int length) {
    if (length < bufferBytes / 2 || length > getMaxLength()) {
      return HeapAccount.allocateBytes(length + ByteInput.PADDING_BYTES);
    }
    byte[] buffer = pollFreeBuffer();
    return buffer == null ? new byte[bufferBytes] : buffer;
  }

  /** Takes back a buffer that no thread or disk request uses any longer. */
  synchronized void recycleBuffer(byte[] buffer) {
    if (buffer.length == bufferBytes
        && heldBytes + (long) freeBuffers.size() * bufferBytes <= budgetBytes) {
      freeBuffers.push(buffer);
    }
  }

  private synchronized byte @Nullable [] pollFreeBuffer() {
    return freeBuffers.poll();
  }
}
