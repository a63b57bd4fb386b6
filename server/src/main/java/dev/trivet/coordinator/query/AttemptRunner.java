package dev.trivet.coordinator.query;

import static java.util.Objects.requireNonNull;

import dev.trivet.columnar.ErrorDetail;
import dev.trivet.columnar.Retry;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.export.ExportTarget;
import dev.trivet.export.ExportedFiles;
import dev.trivet.io.Futures;
import dev.trivet.node.QueryMessages.CheckpointSpec;
import dev.trivet.node.QueryMessages.Completed;
import dev.trivet.node.QueryMessages.ExportOutput;
import dev.trivet.node.QueryMessages.Failed;
import dev.trivet.node.QueryMessages.FragmentOutcome;
import dev.trivet.node.QueryMessages.LoadOutput;
import dev.trivet.node.QueryMessages.LoadedRows;
import dev.trivet.node.QueryMessages.Overflowed;
import dev.trivet.node.QueryMessages.Preempted;
import dev.trivet.node.QueryMessages.ReportLostPeer;
import dev.trivet.node.QueryMessages.RunFragment;
import dev.trivet.node.QueryMessages.StoredOutput;
import dev.trivet.plan.Column;
import dev.trivet.plan.PlanNode.Sort;
import dev.trivet.plan.QueryPlan;
import dev.trivet.plan.QueryStatistics.RangeStatistics;
import dev.trivet.plan.TaskLayout;
import dev.trivet.storage.write.LoadTarget;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** One attempt of a fragment, from the coordinator's side. */
final class AttemptRunner {

  /** With fewer rows from each task for each bucket, one writer sends far fewer messages. */
  private static final int MIN_PARALLEL_LOAD_BATCH_ROW_COUNT = 32;

  /** A further writer for fewer rows would only make the files small. */
  private static final int EXPORT_ROWS_PER_WRITER = 100_000;

  private final QueryRunner runner;
  private final RunFragment request;
  private final AttemptReports reports;
  private final Map<Integer, byte[]> firstBlocks = new HashMap<>();
  private final CompletableFuture<RunOutcome> end = new CompletableFuture<>();
  private final Map<String, FragmentOutcome> replies = new ConcurrentHashMap<>();

  AttemptRunner(QueryRunner runner, RunFragment request) {
    this.runner = runner;
    this.request = request;
    reports = new AttemptReports(runner.transport, request);
  }

  Set<String> getWorkerIds() {
    return new LinkedHashSet<>(request.layout().taskNodeIds());
  }

  TaskLayout getLayout() {
    return request.layout();
  }

  AttemptReports getReports() {
    return reports;
  }

  RangeStatistics getRangeStatistics() {
    CheckpointSpec spec = request.checkpoints();
    if (spec == null) {
      return RangeStatistics.NONE;
    }
    double committedCount = BitSet.valueOf(spec.ranges().committedBuckets()).cardinality();
    return new RangeStatistics(
        spec.ranges().rangeCount(),
        committedCount / request.layout().scanTasks().length,
        replies.values().stream()
            .mapToInt(
                reply -> reply instanceof Completed completed ? completed.reusedTableCount() : 0)
            .sum());
  }

  /** Returns whether the attempt was sent to a worker that has not reported its end. */
  boolean isUnfinishedOn(String nodeId) {
    return !replies.containsKey(nodeId) && request.layout().taskNodeIds().contains(nodeId);
  }

  /** Returns once every worker has stored its output, or as soon as there is another outcome. */
  RunOutcome run(AttemptMonitor monitor) {
    runner.runningAttempts.put(request.attemptId(), this);
    try {
      CompletableFuture<?>[] calls =
          runner.transport.callAll(getWorkerIds(), request).entrySet().stream()
              .map(
                  call ->
                      call.getValue()
                          .whenComplete((reply, error) -> acceptReply(call.getKey(), reply, error)))
              .toArray(CompletableFuture[]::new);
      // A reply other than Completed has already set the outcome.
      var _ =
          CompletableFuture.allOf(calls).thenRun(() -> end.complete(new RunOutcome.Succeeded()));
      return monitor.monitorUntil(end);
    } finally {
      runner.runningAttempts.remove(request.attemptId());
      // The workers that have not completed drop their measurements with the attempt.
      reports.requestReports();
    }
  }

  /** Combines the workers' replies. Requires that {@link #run} has succeeded. */
  StoredOutput collectOutput() {
    int[] blockCounts = new int[request.layout().getTaskCount()];
    for (String nodeId : getWorkerIds()) {
      Completed reply = (Completed) requireNonNull(replies.get(nodeId));
      firstBlocks.putAll(reply.firstBlocks());
      reply.blockCounts().forEach((task, count) -> blockCounts[task] = count);
    }
    return new StoredOutput(request.attemptId(), request.layout().taskNodeIds(), blockCounts);
  }

  /** Ends {@link #run}, in which a receiver might otherwise wait for the lost messages forever. */
  void acceptLoss(ReportLostPeer report) {
    end.complete(
        new RunOutcome.NodeFailed(
            new NodeFailure(
                report.nodeId(),
                List.of(report.peerId()),
                SqlState.CONNECTION_FAILURE,
                report.message())));
  }

  /**
   * Has the workers send a large result to {@code target}, and fetches any other into {@code
   * spool}.
   */
  void deliverResult(
      StoredOutput output, QueryPlan plan, @Nullable ResultTarget target, ResultSpool spool) {
    long rowCount = reports.getOutputRowCount();
    long batchCount = (long) output.nodeIds().size() * request.layout().scanTasks().length;
    boolean hasAllRows = plan.offset() == 0 && plan.limit() == Sort.NO_LIMIT;
    if (target instanceof ResultLoad load
        && hasAllRows
        && rowCount >= MIN_PARALLEL_LOAD_BATCH_ROW_COUNT * batchCount) {
      load.completeWrite(loadResult(output, plan.resultColumns(), load));
    } else if (target instanceof ResultExport export
        && hasAllRows
        && plan.resultOrder().isEmpty()
        && rowCount >= EXPORT_ROWS_PER_WRITER
        && export.fitsWorkers(runner.membership.getUpWorkers())) {
      export.completeWrite(exportResult(output, plan.resultColumns(), export.getTarget()));
    } else {
      if (target != null) {
        target.discardWrite();
      }
      new ResultFetcher(
              runner.transport, request, plan, output, firstBlocks, spool.getFetchAccount())
          .fetchRows(rowCount, spool);
      spool.flushBlocks();
    }
  }

  private ExportedFiles exportResult(
      StoredOutput output, List<Column> resultColumns, ExportTarget target) {
    List<Column> columns = request.fragment().root().outputs();
    double rowsPerBlock =
        (double) reports.getOutputRowCount() / Arrays.stream(output.blockCounts()).sum();
    List<CompletableFuture<ExportedFiles>> calls = new ArrayList<>();
    for (int task = 0; task < output.nodeIds().size(); task++) {
      String nodeId = output.nodeIds().get(task);
      ExportOutput call =
          new ExportOutput(
              request.queryId(),
              output.attemptId(),
              task,
              Column.getTypes(columns),
              Column.findIndexes(resultColumns, columns),
              target,
              (int)
                  Math.max(1, output.blockCounts()[task] * rowsPerBlock / EXPORT_ROWS_PER_WRITER));
      calls.add(
          runner
              .transport
              .call(nodeId, call)
              .exceptionally(
                  cause -> {
                    throw attribute(nodeId, TrivetException.from(cause));
                  }));
    }
    return ExportedFiles.mergeAll(Futures.awaitAll(calls));
  }

  private LoadedRows loadResult(StoredOutput output, List<Column> resultColumns, ResultLoad load) {
    LoadTarget target = load.beginWrite();
    List<Column> columns = request.fragment().root().outputs();
    List<CompletableFuture<LoadedRows>> calls = new ArrayList<>();
    for (int task = 0; task < output.nodeIds().size(); task++) {
      String nodeId = output.nodeIds().get(task);
      LoadOutput call =
          new LoadOutput(
              request.queryId(),
              output.attemptId(),
              task,
              Column.getTypes(columns),
              Column.findIndexes(resultColumns, columns),
              target,
              load.getHashScheme());
      calls.add(
          runner
              .transport
              .call(nodeId, call)
              .exceptionally(
                  cause -> {
                    TrivetException error = TrivetException.from(cause);
                    // A writer that reaches no replica of a bucket is probably cut off itself.
                    throw error.getSqlState() == SqlState.SERIALIZATION_FAILURE
                        ? new NodeFailure(
                            nodeId, List.of(), error.getSqlState(), error.getMessage())
                        : attribute(nodeId, error);
                  }));
    }
    List<CompletableFuture<?>> end = List.of(Futures.combineAll(calls));
    while (!Futures.awaitQuietly(end, ResultLoad.CHECK_INTERVAL)) {
      load.checkLimit();
    }
    List<LoadedRows> parts = Futures.awaitAll(calls);
    checkWriterConnections(output.nodeIds(), parts);
    return parts.stream().reduce(LoadedRows::merge).orElseThrow();
  }

  /**
   * Throws if a writer failed to reach another that could write to itself. A load would give up
   * that replica, but either end may be at fault, and they may be all replicas of a bucket.
   */
  private static void checkWriterConnections(List<String> writerIds, List<LoadedRows> parts) {
    for (int task = 0; task < parts.size(); task++) {
      Map<String, String> errors = parts.get(task).summary().failedNodes();
      List<String> peerIds =
          errors.keySet().stream()
              .filter(writerIds::contains)
              .filter(
                  id -> !parts.get(writerIds.indexOf(id)).summary().failedNodes().containsKey(id))
              .toList();
      if (!peerIds.isEmpty()) {
        throw new NodeFailure(
            writerIds.get(task),
            peerIds,
            SqlState.SERIALIZATION_FAILURE,
            requireNonNull(errors.get(peerIds.getFirst())));
      }
    }
  }

  private void acceptReply(String nodeId, FragmentOutcome reply, @Nullable Throwable error) {
    if (error != null) {
      end.complete(RunOutcome.ofError(attribute(nodeId, TrivetException.from(error))));
      return;
    }
    replies.put(nodeId, reply);
    switch (reply) {
      case Completed completed -> reports.setFinalReport(nodeId, completed.report());
      case Overflowed(int joinId) -> end.complete(new RunOutcome.BroadcastExceeded(joinId));
      case Preempted(long grantBytes) -> end.complete(new RunOutcome.GrantReduced(grantBytes));
      case Failed(SqlState state, String message, ErrorDetail detail, List<String> lostNodeIds) ->
          end.complete(
              RunOutcome.ofError(
                  attribute(
                      nodeId, lostNodeIds, TrivetException.ofDetail(state, message, detail))));
    }
  }

  static TrivetException attribute(String nodeId, TrivetException error) {
    return attribute(nodeId, List.of(), error);
  }

  private static TrivetException attribute(
      String nodeId, List<String> lostPeerIds, TrivetException error) {
    return Retry.ON_OTHER_WORKERS.appliesTo(error)
        ? new NodeFailure(nodeId, lostPeerIds, error.getSqlState(), error.getMessage())
        : error;
  }
}
