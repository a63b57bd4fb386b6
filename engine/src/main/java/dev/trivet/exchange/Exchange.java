package dev.trivet.exchange;

import dev.trivet.columnar.BatchReader;
import dev.trivet.columnar.BatchSink;

/** One worker's part of one exchange. The {@code on} methods run on I/O threads and never block. */
sealed interface Exchange permits PartitionedExchange, BroadcastExchange {
  BatchSink openSender(int lane);

  BatchReader openReceiver(int lane);

  void onMessage(Header header, byte[] payload);

  /** Handles the release of one message that this worker sent with these header fields. */
  void onCredit(int source, int target);

  /** Drops present and future rows for local receivers, and keeps serving the other workers. */
  void discardInput();

  /** Returns whether this worker has received everything and has nothing left to send. */
  boolean isComplete();

  void releaseBuffers();
}
