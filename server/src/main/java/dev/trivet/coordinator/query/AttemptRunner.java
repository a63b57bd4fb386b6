package dev.trivet.coordinator.query;

import dev.trivet.columnar.BatchReader;
import dev.trivet.columnar.BatchSink;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.execution.sort.MergingReader;
import dev.trivet.execution.sort.RowOrder;
import dev.trivet.io.Futures;
import dev.trivet.io.IoAccount;
import dev.trivet.node.QueryMessages.Completed;
import dev.trivet.node.QueryMessages.Failed;
import dev.trivet.node.QueryMessages.FragmentOutcome;
import dev.trivet.node.QueryMessages.ReportLostPeer;
import dev.trivet.node.QueryMessages.RunFragment;
import dev.trivet.node.QueryMessages.StoredOutput;
import dev.trivet.node.StoredOutputs;
import dev.trivet.plan.Column;
import dev.trivet.plan.FragmentStatistics;
import dev.trivet.plan.SortKey;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One attempt of a fragment, from the coordinator's side. */
final class AttemptRunner {
  /** The blocks in flight from all tasks together, which bounds the coordinator's memory. */
  private static final int READ_AHEAD_BLOCK_COUNT = 256;

  private final QueryRunner runner;
  private final RunFragment request;
  private final Map<String, FragmentStatistics> statistics = new LinkedHashMap<>();
  private final Map<Integer, byte[]> firstBlocks = new HashMap<>();
  private final CompletableFuture<Void> messageLoss = new CompletableFuture<>();

  AttemptRunner(QueryRunner runner, RunFragment request) {
    this.runner = runner;
    this.request = request;
  }

  Set<String> getWorkerIds() {
    return new LinkedHashSet<>(request.layout().taskNodeIds());
  }

  Map<String, FragmentStatistics> getStatistics() {
    return statistics;
  }

  /** Returns once every worker has stored its output, or throws as soon as one fails. */
  StoredOutput run(AttemptMonitor monitor) {
    Map<String, CompletableFuture<Completed>> calls = new LinkedHashMap<>();
    runner.runningAttempts.put(request.attemptId(), this);
    try {
      runner
          .transport
          .callAll(getWorkerIds(), request)
          .forEach((id, call) -> calls.put(id, call.handle((r, e) -> checkOutcome(id, r, e))));
      monitor.monitorUntil(
          CompletableFuture.anyOf(Futures.combineAll(calls.values()), messageLoss));
    } finally {
      runner.runningAttempts.remove(request.attemptId());
    }
    int[] blockCounts = new int[request.layout().getTaskCount()];
    calls.forEach(
        (nodeId, call) -> {
          statistics.put(nodeId, call.join().statistics());
          firstBlocks.putAll(call.join().firstBlocks());
          call.join().blockCounts().forEach((task, count) -> blockCounts[task] = count);
        });
    return new StoredOutput(request.attemptId(), request.layout().taskNodeIds(), blockCounts);
  }

  /** Fails {@link #run}, in which a receiver might otherwise wait for the lost messages forever. */
  void acceptLoss(ReportLostPeer report) {
    messageLoss.completeExceptionally(
        new NodeFailure(
            report.nodeId(),
            List.of(report.peerId()),
            SqlState.CONNECTION_FAILURE,
            report.message()));
  }

  /** Merges the tasks' outputs by {@code order} into {@code sink}, and finishes it. */
  void fetchResult(StoredOutput output, List<SortKey> order, BatchSink sink) {
    List<Column> columns = request.fragment().root().outputs();
    List<DataType> types = Column.getTypes(columns);
    IoAccount account = new IoAccount(request.queryId());
    StoredOutputs outputs = new StoredOutputs(runner.transport, request.queryId(), account);
    int taskCount = output.nodeIds().size();
    int readAhead = Math.clamp(READ_AHEAD_BLOCK_COUNT / taskCount, 1, 16);
    List<BatchReader> readers = new ArrayList<>();
    for (int task = 0; task < taskCount; task++) {
      if (output.blockCounts()[task] > 0) {
        String nodeId = output.nodeIds().get(task);
        BatchReader reader =
            outputs.openReader(output, task, types, readAhead, firstBlocks.get(task));
        readers.add(
            () -> {
              try {
                return reader.read();
              } catch (TrivetException e) {
                throw attribute(nodeId, e);
              }
            });
      }
    }
    if (order.isEmpty() || readers.size() <= 1) {
      readers.forEach(reader -> reader.transferTo(sink));
    } else {
      int batchRowCount = request.options().batchRowCount();
      try (BatchReader merged =
          new MergingReader(readers, types, RowOrder.of(order, columns), batchRowCount)) {
        merged.transferTo(sink);
      }
    }
    sink.finish();
  }

  private static Completed checkOutcome(
      String nodeId, FragmentOutcome outcome, @Nullable Throwable error) {
    if (error != null) {
      throw attribute(nodeId, TrivetException.from(error));
    }
    return switch (outcome) {
      case Completed completed -> completed;
      case Failed failed when NodeFailure.isCausedByNode(failed.sqlState()) ->
          throw new NodeFailure(nodeId, failed.lostNodeIds(), failed.sqlState(), failed.message());
      case Failed failed -> throw new TrivetException(failed.sqlState(), failed.message());
    };
  }

  private static TrivetException attribute(String nodeId, TrivetException error) {
    return NodeFailure.isCausedByNode(error.getSqlState())
        ? new NodeFailure(nodeId, List.of(), error.getSqlState(), error.getMessage())
        : error;
  }
}
