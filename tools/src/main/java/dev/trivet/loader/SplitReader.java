package dev.trivet.loader;

import dev.trivet.catalog.RowChecksum;
import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BatchReader;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.MultisetHash;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.copy.DefaultFiller;
import dev.trivet.io.Futures;
import dev.trivet.loader.DataFile.Split;
import dev.trivet.plan.Expression;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Reads the splits of a load once, on as many threads as the heap holds. */
final class SplitReader implements AutoCloseable {
  private final Queue<Split> splits;
  private final List<DataType> types;
  private final long threadBytes;
  private final int threadCount;
  private final boolean needsChecksum;
  private final LongAdder rowCount = new LongAdder();
  private final LongAdder hashSum = new LongAdder();

  /** Reserves the heap of the threads, each of which needs {@code sinkBytes} beside its reader. */
  SplitReader(List<Split> splits, List<DataType> types, LoadRequest request, long sinkBytes) {
    this.splits = new ConcurrentLinkedQueue<>(splits);
    this.types = types;
    needsChecksum = request.label() != null;
    threadBytes = sinkBytes + splits.stream().mapToLong(Split::readerBytes).reduce(1, Math::max);
    threadCount =
        WriterBudget.PROCESS.reserveThreads(
            Math.clamp(splits.size(), 1, request.threadCount()), threadBytes);
  }

  /** Returns the checksum of a labeled load without writing its rows. */
  static RowChecksum computeChecksum(
      List<Split> splits, List<DataType> types, LoadRequest request) {
    try (SplitReader reader = new SplitReader(splits, types, request, 0)) {
      var _ =
          reader.runThreads(
              () -> {
                reader.drainSplits(Map.of(), _ -> {});
                return true;
              });
      return reader.getChecksum();
    }
  }

  int getThreadCount() {
    return threadCount;
  }

  /** Returns the checksum of the rows that were read. Without a label, it has only their count. */
  RowChecksum getChecksum() {
    return new RowChecksum(rowCount.sum(), hashSum.sum());
  }

  /** Runs {@code task} on each thread. The first failure stops the other threads. */
  <T> List<T> runThreads(Supplier<T> task) {
    try (ExecutorService threads = Executors.newFixedThreadPool(threadCount)) {
      try {
        return Futures.awaitAll(
            Stream.generate(() -> CompletableFuture.supplyAsync(task, threads))
                .limit(threadCount)
                .toList());
      } finally {
        threads.shutdownNow();
      }
    }
  }

  /**
   * Gives {@code sink} the batches of queued splits until none is left. The checksum omits {@code
   * defaults}, because a retry may get other values.
   */
  void drainSplits(Map<Integer, Expression> defaults, Consumer<Batch> sink) {
    for (Split split; (split = splits.poll()) != null; ) {
      readSplit(
          split, DefaultFiller.wrapSink(types, defaults, split.absentColumns()::contains, sink));
    }
  }

  @Override
  public void close() {
    WriterBudget.PROCESS.releaseThreads(threadCount, threadBytes);
  }

  private void readSplit(Split split, Consumer<Batch> sink) {
    MultisetHash hash = new MultisetHash(types);
    try (BatchReader reader = InputFiles.readFile(split.file(), split.opener())) {
      for (Batch batch; (batch = InputFiles.readFile(split.file(), reader::read)) != null; ) {
        Futures.checkInterrupted();
        rowCount.add(batch.rowCount());
        if (needsChecksum) {
          hash.addRows(batch);
        }
        sink.accept(batch);
      }
    } catch (OutOfMemoryError error) {
      throw new TrivetException(
          SqlState.OUT_OF_MEMORY,
          "%s: the loader's heap of %d MB is full; lower --threads, or raise -Xmx in TRIVET_JAVA_OPTIONS"
              .formatted(split.file(), Runtime.getRuntime().maxMemory() >> 20),
          error);
    }
    hashSum.add(hash.getSum());
  }
}
