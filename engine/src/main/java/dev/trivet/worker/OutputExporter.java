package dev.trivet.worker;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BatchReader;
import dev.trivet.execution.BlockDecoder;
import dev.trivet.execution.BlockStore;
import dev.trivet.execution.MemoryReservation;
import dev.trivet.execution.ThreadScope;
import dev.trivet.export.ExportWriter;
import dev.trivet.export.ExportedFiles;
import dev.trivet.io.IoAccount;
import dev.trivet.node.QueryMessages.ExportOutput;
import dev.trivet.node.QueryPriority;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/** Uploads a task's stored output as Parquet files, with a writer for each lane. */
record OutputExporter(FragmentService worker, ExportOutput request) {
  /** The row groups of all lanes fit the headroom, because the stored output may fill the rest. */
  private static final double MEMORY_FRACTION = 0.1;

  /** A lane needs this much of the pool, so that its buffers for S3 fit too. */
  private static final long MIN_POOL_BYTES_PER_LANE = 256 << 20;

  /** Aborting the output's attempt, or ending {@code query}, cancels this. */
  ExportedFiles uploadRows(WorkerQuery query) {
    BlockStore store = query.getOutput(request.attemptId(), request.task());
    IoAccount account = query.createAccount(request.attemptId(), QueryPriority.INITIAL);
    long poolBytes = worker.sizing.memoryBytes();
    int laneCount =
        Math.clamp(
            poolBytes / MIN_POOL_BYTES_PER_LANE,
            1,
            Math.min(request.maxLaneCount(), worker.sizing.laneCount()));
    long laneBytes = (long) (poolBytes * MEMORY_FRACTION / laneCount);
    List<ExportedFiles> files = new CopyOnWriteArrayList<>();
    ThreadScope threads = query.forkScope(request.attemptId());
    threads.run(
        () -> {
          List<BatchReader> readers =
              BlockDecoder.open(request.types(), store, 2 * laneCount, account)
                  .splitReader(laneCount);
          for (int index = 0; index < laneCount; index++) {
            int lane = index;
            threads.fork(() -> files.add(uploadLane(readers.get(lane), lane, laneBytes)));
          }
        });
    return ExportedFiles.mergeAll(files);
  }

  private ExportedFiles uploadLane(BatchReader reader, int lane, long maxBytes) {
    try (MemoryReservation memory = worker.memoryPool.createReservation()) {
      return new ExportWriter(request.target(), request.task(), lane, memory, maxBytes)
          .uploadRows(
              () -> {
                Batch batch = reader.read();
                return batch == null ? null : batch.selectColumns(request.columnIndexes());
              },
              /* needsFile= */ false);
    }
  }
}
