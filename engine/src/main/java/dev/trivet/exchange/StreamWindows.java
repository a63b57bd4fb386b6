package dev.trivet.exchange;

/**
 * The flow control of the direct streams that leave one worker in one exchange.
 *
 * <p>Senders lease their receivers' memory. Each leases its window times the number of streams that
 * enter a worker, so what all windows can put into one worker is the mean of the senders' leases,
 * which no budget is smaller than. That needs no negotiation, and covers a receiver that has not
 * started yet.
 */
final class StreamWindows {
  private static final int MAX_WINDOW = 32;

  /** A long window, which only few streams can have, takes at most this part of the budget. */
  private static final int LONG_WINDOW_DIVISOR = 4;

  enum Admission {
    /** The stream has a full window of messages in flight. A credit wakes the signal. */
    BLOCKED,
    ADMITTED,
    /** The lease does not cover the block, which needs the {@link ReceiveReserve}. */
    UNCOVERED
  }

  private final BufferBudget.Lease lease;
  private final Signal signal;
  private final int inboundStreamCount;
  private final int window;
  private final int[] writerBlockBytes;
  private final int[] inFlightCounts;
  private final int[] inFlightBytes;
  private final boolean[] awaitedStreams;
  private long requestedStreamBytes;
  private long heldStreamBytes;

  StreamWindows(
      Attempt attempt,
      Signal signal,
      int inboundStreamCount,
      int outboundStreamCount,
      int writerCount) {
    this.signal = signal;
    this.inboundStreamCount = inboundStreamCount;
    BufferBudget budget = attempt.getBudgets().windows();
    lease = attempt.createLease(budget);
    window =
        Math.clamp(
            budget.getTotalBytes()
                / LONG_WINDOW_DIVISOR
                / inboundStreamCount
                / BlockWriter.MAX_BLOCK_BYTES,
            Messenger.MIN_WINDOW,
            MAX_WINDOW);
    writerBlockBytes = new int[writerCount];
    inFlightCounts = new int[outboundStreamCount];
    inFlightBytes = new int[outboundStreamCount];
    awaitedStreams = new boolean[outboundStreamCount];
  }

  int getCreditBatchSize() {
    return Math.max(Messenger.MIN_WINDOW, window / 2);
  }

  /** See {@link BlockWriter.Output#acquireBlockBytes}. */
  synchronized int acquireBlockBytes(int writer, int requestedBytes) {
    int allowedBytes =
        (int) Math.min(requestedBytes, requestStreamBytes((long) requestedBytes * window) / window);
    writerBlockBytes[writer] = Math.max(writerBlockBytes[writer], allowedBytes);
    return allowedBytes;
  }

  /** Releases what neither the messages in flight nor the writers' next blocks need. */
  synchronized void confirmBlockBytes(int writer, int blockBytes) {
    writerBlockBytes[writer] = blockBytes;
    long largestBlockBytes = 0;
    for (int bytes : writerBlockBytes) {
      largestBlockBytes = Math.max(largestBlockBytes, bytes);
    }
    long neededBytes = largestBlockBytes * window;
    for (int stream = 0;
        stream < inFlightCounts.length && neededBytes < heldStreamBytes;
        stream++) {
      neededBytes =
          Math.max(
              neededBytes,
              inFlightBytes[stream] + (window - inFlightCounts[stream]) * largestBlockBytes);
    }
    if (neededBytes < heldStreamBytes) {
      if (largestBlockBytes == 0) {
        requestedStreamBytes = 0;
        var _ = requestStreamBytes(neededBytes);
      }
      heldStreamBytes = lease.trimBytes(neededBytes * inboundStreamCount) / inboundStreamCount;
    }
  }

  synchronized Admission admitBlock(int stream, int bytes) {
    if (inFlightCounts[stream] == window) {
      awaitedStreams[stream] = true;
      return Admission.BLOCKED;
    }
    long neededBytes = (long) inFlightBytes[stream] + bytes;
    if (neededBytes > heldStreamBytes
        && neededBytes > requestStreamBytes(Math.max(neededBytes, BlockWriter.MIN_BLOCK_BYTES))) {
      return Admission.UNCOVERED;
    }
    inFlightCounts[stream]++;
    inFlightBytes[stream] += bytes;
    return Admission.ADMITTED;
  }

  synchronized void addCredit(int stream, int bytes) {
    inFlightCounts[stream]--;
    inFlightBytes[stream] -= bytes;
    if (awaitedStreams[stream]) {
      awaitedStreams[stream] = false;
      signal.wakeAll();
    }
  }

  synchronized int getInFlightBytes(int stream) {
    return inFlightBytes[stream];
  }

  void close() {
    lease.close();
  }

  private long requestStreamBytes(long bytes) {
    requestedStreamBytes = Math.max(requestedStreamBytes, bytes);
    long allowedBytes =
        lease.requestBytes(requestedStreamBytes * inboundStreamCount) / inboundStreamCount;
    heldStreamBytes = Math.max(heldStreamBytes, allowedBytes);
    return allowedBytes;
  }
}
