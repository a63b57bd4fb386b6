package dev.trivet.exchange;

import dev.trivet.exchange.StreamWindows.Admission;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The blocks that wait on their sender for a stream's credits, so that its lanes can continue for
 * the other receivers. All streams share one limit, which therefore serves the slowest receivers.
 */
final class SendQueues {
  private final StreamWindows windows;
  private final QueueMemory memory;

  /** By stream index. No queue is empty. */
  private final Map<Integer, Queue<byte[]>> queues = new ConcurrentHashMap<>();

  SendQueues(StreamWindows windows, QueueMemory memory) {
    this.windows = windows;
    this.memory = memory;
  }

  /** Returns false if there is no memory for {@code block}. */
  synchronized boolean tryAddBlock(int stream, byte[] block) {
    if (!memory.tryReserveBytes(block.length)) {
      return false;
    }
    queues.computeIfAbsent(stream, _ -> new ArrayDeque<>()).add(block);
    return true;
  }

  /** Removes a block that the window of {@code stream} has admitted, or returns null. */
  synchronized byte @Nullable [] takeAdmittedBlock(int stream) {
    Queue<byte[]> queue = queues.get(stream);
    return queue != null && windows.admitBlock(stream, queue.element().length) == Admission.ADMITTED
        ? takeBlock(stream)
        : null;
  }

  /** Removes a block that the caller must have admitted itself, or returns null. */
  synchronized byte @Nullable [] takeBlock(int stream) {
    Queue<byte[]> queue = queues.get(stream);
    if (queue == null) {
      return null;
    }
    byte[] block = queue.remove();
    if (queue.isEmpty()) {
      queues.remove(stream);
    }
    memory.releaseBytes(block.length);
    return block;
  }

  boolean hasBlocks(int stream) {
    return queues.containsKey(stream);
  }
}
