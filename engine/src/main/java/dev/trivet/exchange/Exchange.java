package dev.trivet.exchange;

import dev.trivet.columnar.BatchReader;
import dev.trivet.columnar.BatchSink;
import java.util.List;
import java.util.Map;

/** One worker's part of one exchange. */
sealed interface Exchange permits PartitionedExchange, BroadcastExchange {
  List<BatchSink> openSenders(int task);

  List<BatchReader> openReceivers(int task);

  /** Returns the exchange's channels, by identifiers that are unique in the fragment. */
  Map<Integer, Channel> getChannels();

  /** Drops present and future rows for local receivers, and keeps serving the other workers. */
  void discardInput();

  /** Returns whether this worker has received everything and has nothing left to send. */
  boolean isComplete();
}
