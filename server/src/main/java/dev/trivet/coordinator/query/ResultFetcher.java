package dev.trivet.coordinator.query;

import dev.trivet.columnar.BatchReader;
import dev.trivet.columnar.BatchSink;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.TrivetException;
import dev.trivet.coordinator.membership.WorkerStatus;
import dev.trivet.execution.ThreadScope;
import dev.trivet.execution.sort.MergingReader;
import dev.trivet.execution.sort.RangeMerger;
import dev.trivet.execution.sort.RowOrder;
import dev.trivet.io.Futures;
import dev.trivet.io.IoAccount;
import dev.trivet.io.cpu.TimeSlice;
import dev.trivet.io.network.Transport;
import dev.trivet.node.ExecutionOptions.Compression;
import dev.trivet.node.QueryMessages.RunFragment;
import dev.trivet.node.QueryMessages.StoredOutput;
import dev.trivet.node.StoredOutputs;
import dev.trivet.plan.Column;
import dev.trivet.plan.QueryPlan;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Moves the last fragment's stored output from the workers into a {@link ResultSpool}. */
final class ResultFetcher {
  /** The blocks in flight from all tasks together, which bounds the coordinator's memory. */
  private static final int READ_AHEAD_BLOCK_COUNT = 256;

  private static final int MAX_TASK_READ_AHEAD_BLOCK_COUNT = 16;

  /** Bounds the blocks in flight of a copy, where rows are larger than a block usually is. */
  private static final int READ_AHEAD_BYTES = 8 << 20;

  /** More threads would wait for the one that decodes, or outrun any client. */
  private static final int MAX_MERGE_THREAD_COUNT = 6;

  /** A quarter of a core's rate, so that compression takes far less time than it saves. */
  private static final double COMPRESSION_BYTES_PER_CORE_SECOND = 25e6;

  /** On a faster link, the one thread of a merge that decodes is the limit. */
  private static final double MAX_COMPRESSED_MERGE_BYTES_PER_SECOND = 200e6;

  /** Encoding more values again would undo their compression for more than a megabyte. */
  private static final long MAX_REENCODED_VALUE_COUNT = 100_000;

  private final QueryPlan plan;
  private final StoredOutput output;
  private final Map<Integer, byte[]> firstBlocks;
  private final StoredOutputs outputs;
  private final List<Column> columns;
  private final int batchRowCount;

  /** The tasks that have rows. */
  private final int[] tasks;

  /** {@code firstBlocks} has the blocks that came with the workers' replies, by task. */
  ResultFetcher(
      Transport transport,
      RunFragment request,
      QueryPlan plan,
      StoredOutput output,
      Map<Integer, byte[]> firstBlocks,
      IoAccount account) {
    this.plan = plan;
    this.output = output;
    this.firstBlocks = firstBlocks;
    outputs = new StoredOutputs(transport, request.queryId(), account);
    columns = request.fragment().root().outputs();
    batchRowCount = request.options().batchRowCount();
    tasks =
        IntStream.range(0, output.nodeIds().size())
            .filter(task -> output.blockCounts()[task] > 0)
            .toArray();
  }

  /**
   * Returns whether the workers compress the result, all of which has to pass the coordinator's
   * link. That is assumed to be like theirs.
   */
  static boolean favorsCompression(
      QueryPlan plan, List<WorkerStatus> workers, Compression setting) {
    if (setting != Compression.AUTO) {
      return setting == Compression.ON;
    }
    double coreCount = workers.stream().mapToDouble(worker -> worker.rates().coreCount()).sum();
    double linkRate =
        workers.stream()
            .mapToDouble(worker -> worker.rates().linkBytesPerSecond())
            .max()
            .orElseThrow();
    return linkRate < coreCount * COMPRESSION_BYTES_PER_CORE_SECOND
        && (plan.resultOrder().isEmpty() || linkRate < MAX_COMPRESSED_MERGE_BYTES_PER_SECOND);
  }

  /** {@code rowCount} counts the rows of all tasks, before the result's offset and limit. */
  void fetchRows(long rowCount, ResultSpool spool) {
    boolean isLarge =
        RangeMerger.isWorthwhile(
            Math.min(rowCount, Math.max(plan.offset(), plan.limit())), batchRowCount);
    if (!plan.resultOrder().isEmpty() && tasks.length > 1) {
      mergeRows(isLarge, spool);
    } else if ((isLarge || rowCount * columns.size() > MAX_REENCODED_VALUE_COUNT)
        && plan.offset() == 0
        && plan.limit() >= rowCount) {
      copyBlocks(spool.openBlockSink(rowCount));
    } else {
      transferRows(openReaders(), spool.openSink());
    }
  }

  private void mergeRows(boolean isLarge, ResultSpool spool) {
    List<DataType> types = Column.getTypes(columns);
    RowOrder order = RowOrder.of(plan.resultOrder(), columns);
    if (!isLarge) {
      transferRows(
          List.of(new MergingReader(openReaders(), types, order, batchRowCount)), spool.openSink());
      return;
    }
    RangeMerger merger =
        new RangeMerger(openReaders(), types, order, plan.offset(), plan.limit(), batchRowCount);
    int threadCount = Math.min(MAX_MERGE_THREAD_COUNT, Runtime.getRuntime().availableProcessors());
    ThreadScope threads = new ThreadScope();
    threads.run(
        () -> {
          for (int thread = 0; thread < threadCount; thread++) {
            threads.fork(() -> merger.mergeRanges(TimeSlice::checkpoint, spool::prepareRows));
          }
        });
  }

  /**
   * Reads the tasks in turn, so that all workers send at once. Each task's blocks keep their order.
   */
  private void copyBlocks(Consumer<byte[]> consumer) {
    Queue<Supplier<byte[]>> pendingBlocks = new ArrayDeque<>();
    int maxPendingCount = 1;
    int maxBlockCount = Arrays.stream(output.blockCounts()).max().orElseThrow();
    for (int index = 0; index < maxBlockCount; index++) {
      for (int task : tasks) {
        if (index < output.blockCounts()[task]) {
          CompletableFuture<byte[]> block =
              index == 0 && firstBlocks.containsKey(task)
                  ? CompletableFuture.completedFuture(firstBlocks.get(task))
                  : outputs.readBlock(output, task, index);
          pendingBlocks.add(() -> attributeErrors(task, () -> Futures.await(block)));
        }
        while (pendingBlocks.size() > maxPendingCount) {
          byte[] block = pendingBlocks.remove().get();
          maxPendingCount =
              Math.min(tasks.length * getTaskReadAhead(), READ_AHEAD_BYTES / block.length);
          consumer.accept(block);
        }
      }
    }
    pendingBlocks.forEach(block -> consumer.accept(block.get()));
  }

  private List<BatchReader> openReaders() {
    List<BatchReader> readers = new ArrayList<>();
    for (int task : tasks) {
      BatchReader reader =
          outputs.openReader(
              output, task, Column.getTypes(columns), getTaskReadAhead(), firstBlocks.get(task));
      readers.add(
          () -> attributeErrors(task, () -> Optional.ofNullable(reader.read())).orElse(null));
    }
    return readers;
  }

  private int getTaskReadAhead() {
    return Math.clamp(READ_AHEAD_BLOCK_COUNT / tasks.length, 1, MAX_TASK_READ_AHEAD_BLOCK_COUNT);
  }

  private <T> T attributeErrors(int task, Supplier<T> read) {
    try {
      return read.get();
    } catch (TrivetException e) {
      throw AttemptRunner.attribute(output.nodeIds().get(task), e);
    }
  }

  private static void transferRows(List<BatchReader> readers, BatchSink sink) {
    readers.forEach(reader -> reader.transferTo(sink));
    sink.finish();
  }
}
