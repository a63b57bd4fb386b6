package dev.trivet.execution;

import dev.trivet.io.Sizing;
import dev.trivet.io.disk.Disk;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The memory in which a node's temporary files are written behind and read ahead. The streams that
 * are open share a budget equally, and reserve what they use of it in the memory pool.
 */
final class SpillBuffers {
  private final List<Disk> disks;
  private final MemoryPool pool;
  private final long budgetBytes;
  private final AtomicInteger openCount = new AtomicInteger();
  private final AtomicLong reservedBytes = new AtomicLong();

  SpillBuffers(List<Disk> disks, MemoryPool pool) {
    this.disks = disks;
    this.pool = pool;
    budgetBytes = Sizing.getSpillBufferBytes(pool.getLimitBytes());
  }

  /** Returns the length of a run on one disk beyond which seeks hardly matter. */
  int getRequestBytes() {
    int bytes = 0;
    for (Disk disk : disks) {
      bytes = Math.max(bytes, disk.getRates().getRequestBytes());
    }
    return bytes;
  }

  Buffer openBuffer() {
    openCount.incrementAndGet();
    return new Buffer();
  }

  /** One stream's share. Its owner accounts for the first {@link SpillFile#BUFFER_BYTES}. */
  final class Buffer {
    private final MemoryReservation memory = pool.createReservation();
    private boolean isClosed;

    /**
     * Reserves {@code neededBytes} as far as the share allows, and returns the most that the stream
     * should hold. That exceeds the reservation only if {@code neededBytes} do not.
     */
    synchronized long reserveBytes(long neededBytes) {
      if (isClosed) {
        return SpillFile.BUFFER_BYTES;
      }
      // Two runs for each disk keep all disks busy.
      long usefulBytes = 2L * disks.size() * getRequestBytes() - SpillFile.BUFFER_BYTES;
      long shareBytes = Math.min(usefulBytes, budgetBytes / openCount.get());
      long minBytes = Math.min(shareBytes, neededBytes - SpillFile.BUFFER_BYTES);
      if (memory.getBytes() > shareBytes) {
        resizeReservation(shareBytes);
      } else if (memory.getBytes() < minBytes) {
        resizeReservation(Math.min(shareBytes, Math.max(minBytes, 2 * memory.getBytes())));
      }
      return SpillFile.BUFFER_BYTES
          + (memory.getBytes() < minBytes ? memory.getBytes() : shareBytes);
    }

    synchronized void close() {
      if (!isClosed) {
        isClosed = true;
        openCount.decrementAndGet();
        resizeReservation(0);
      }
    }

    private void resizeReservation(long bytes) {
      long addedBytes =
          Math.min(bytes - memory.getBytes(), Math.max(0, budgetBytes - reservedBytes.get()));
      if (memory.tryResizeBriefly(memory.getBytes() + addedBytes)) {
        reservedBytes.addAndGet(addedBytes);
      }
    }
  }
}
