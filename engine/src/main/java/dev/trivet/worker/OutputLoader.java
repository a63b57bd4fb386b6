package dev.trivet.worker;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BatchReader;
import dev.trivet.columnar.MultisetHash;
import dev.trivet.execution.BlockDecoder;
import dev.trivet.execution.BlockStore;
import dev.trivet.execution.MemoryReservation;
import dev.trivet.execution.ThreadScope;
import dev.trivet.io.IoAccount;
import dev.trivet.node.QueryMessages.LoadOutput;
import dev.trivet.node.QueryMessages.LoadedRows;
import dev.trivet.node.QueryPriority;
import dev.trivet.storage.write.LoadWriter;
import dev.trivet.storage.write.WriteSummary;
import java.util.Optional;

/** Sends a task's stored output to the replicas of a load, on all lanes. */
final class OutputLoader {
  private final FragmentService worker;
  private final LoadOutput request;
  private LoadedRows loadedRows;

  OutputLoader(FragmentService worker, LoadOutput request) {
    this.worker = worker;
    this.request = request;
    loadedRows = new LoadedRows(WriteSummary.createEmpty(request.target()), MultisetHash.Sums.ZERO);
  }

  /** Aborting the output's attempt, or ending {@code query}, cancels this. */
  LoadedRows loadRows(WorkerQuery query) {
    BlockStore store = query.getOutput(request.attemptId(), request.task());
    IoAccount account = query.createAccount(request.attemptId(), QueryPriority.INITIAL);
    int laneCount = worker.sizing.laneCount();
    ThreadScope threads = query.forkScope(request.attemptId());
    threads.run(
        () ->
            BlockDecoder.open(request.types(), store, 2 * laneCount, account)
                .splitReader(laneCount)
                .forEach(reader -> threads.fork(() -> writeRows(reader))));
    return loadedRows;
  }

  private void writeRows(BatchReader reader) {
    LoadWriter writer =
        new LoadWriter(worker.transport, request.target(), worker.sizing.getLoadBufferBytes());
    Optional<MultisetHash> hash =
        Optional.ofNullable(request.hashScheme())
            .map(scheme -> new MultisetHash(request.target().layout().getTypes(), scheme));
    try (MemoryReservation memory = worker.memoryPool.createReservation()) {
      for (Batch stored; (stored = reader.read()) != null; ) {
        Batch batch = stored.selectColumns(request.columnIndexes());
        memory.resize(Math.max(memory.getBytes(), writer.getPeakBytes(batch)));
        hash.ifPresent(present -> present.addRows(batch));
        writer.accept(batch);
      }
      writer.finish();
    }
    addLoadedRows(
        new LoadedRows(
            writer.getSummary(), hash.map(MultisetHash::getSums).orElse(MultisetHash.Sums.ZERO)));
  }

  private synchronized void addLoadedRows(LoadedRows rows) {
    loadedRows = loadedRows.merge(rows);
  }
}
