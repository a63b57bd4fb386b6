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
import dev.trivet.session.LoadDescription;
import dev.trivet.storage.table.TableLayout.ColumnLayout;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads the splits of a load once, on as many threads as the heap holds. */
final class SplitReader implements AutoCloseable {
  private final SplitQueue splits;
  private final List<DataType> types;
  private final long threadBytes;
  private final int threadCount;
  private final MultisetHash.@Nullable Scheme hashScheme;
  private final LongAdder rowCount = new LongAdder();
  private final LongAdder rowHash = new LongAdder();
  private final LongAdder inputHash = new LongAdder();

  /** Reserves the heap of the threads, each of which needs {@code sinkBytes} beside its reader. */
  SplitReader(
      List<Split> splits,
      List<DataType> types,
      MultisetHash.@Nullable Scheme hashScheme,
      LoadRequest request,
      long sinkBytes,
      long maxStagedBytes) {
    this.types = types;
    this.hashScheme = hashScheme;
    threadBytes = sinkBytes + splits.stream().mapToLong(Split::readerBytes).reduce(1, Math::max);
    threadCount =
        WriterBudget.PROCESS.reserveThreads(
            Math.clamp(splits.size(), 1, request.threadCount()), threadBytes);
    this.splits = new SplitQueue(splits, threadCount, maxStagedBytes);
  }

  /** Returns the checksum of a labeled load without writing its rows. */
  static RowChecksum computeChecksum(
      List<Split> splits, LoadDescription description, LoadRequest request) {
    List<DataType> types = description.columns().stream().map(ColumnLayout::type).toList();
    try (SplitReader reader =
        new SplitReader(splits, types, description.hashScheme(), request, 0, Long.MAX_VALUE)) {
      reader.skipSplits(description.defaults());
      return reader.getChecksum();
    }
  }

  /** Reads the remaining splits only for their checksum. */
  void skipSplits(Map<Integer, Expression> defaults) {
    do {
      var _ =
          runThreads(
              () -> {
                drainSplits(defaults, _ -> {}, () -> 0);
                return true;
              });
    } while (startNextPart());
  }

  /** Returns false if no split is left. */
  boolean startNextPart() {
    return splits.startNextPart();
  }

  int getThreadCount() {
    return threadCount;
  }

  /** Returns the checksum of the rows that were read. Without a label, it has only their count. */
  RowChecksum getChecksum() {
    return RowChecksum.create(
        rowCount.sum(),
        new MultisetHash.Sums(rowHash.sum(), inputHash.sum()),
        hashScheme != null && hashScheme.isLegacy());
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
   * Gives {@code sink} the batches of queued splits until the current part ends.
   *
   * @param stagedBytes returns what the sink has sent so far
   */
  void drainSplits(
      Map<Integer, Expression> defaults, Consumer<Batch> sink, LongSupplier stagedBytes) {
    for (Split split; (split = splits.takeSplit()) != null; ) {
      long earlierBytes = stagedBytes.getAsLong();
      MultisetHash hash =
          hashScheme == null
              ? null
              : new MultisetHash(types, hashScheme.withAbsentIndexes(split.absentColumns()));
      readSplit(
          split,
          DefaultFiller.wrapSink(
              types,
              defaults,
              split.absentColumns()::contains,
              hash == null ? sink : ((Consumer<Batch>) hash::addRows).andThen(sink)));
      splits.recordStagedBytes(split, stagedBytes.getAsLong() - earlierBytes);
      if (hash != null) {
        rowHash.add(hash.getSums().rowHash());
        inputHash.add(hash.getSums().inputHash());
      }
    }
  }

  @Override
  public void close() {
    WriterBudget.PROCESS.releaseThreads(threadCount, threadBytes);
  }

  private void readSplit(Split split, Consumer<Batch> sink) {
    try (BatchReader reader = InputFiles.readInput(split.name(), split.opener())) {
      for (Batch batch; (batch = InputFiles.readInput(split.name(), reader::read)) != null; ) {
        Futures.checkInterrupted();
        rowCount.add(batch.rowCount());
        sink.accept(batch);
      }
    } catch (OutOfMemoryError error) {
      throw new TrivetException(
          SqlState.OUT_OF_MEMORY,
          "%s: the loader's heap of %d MB is full; lower --threads, or raise -Xmx in TRIVET_JAVA_OPTIONS"
              .formatted(split.name(), Runtime.getRuntime().maxMemory() >> 20),
          error);
    }
  }
}
