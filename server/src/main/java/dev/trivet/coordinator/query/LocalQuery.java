package dev.trivet.coordinator.query;

import static java.util.Objects.requireNonNull;

import dev.trivet.columnar.BatchReader;
import dev.trivet.columnar.BatchSink;
import dev.trivet.coordinator.query.QueryProgress.Phase;
import dev.trivet.execution.ExecutionContext;
import dev.trivet.execution.MemoryPool;
import dev.trivet.execution.SpillFile;
import dev.trivet.execution.ThreadScope;
import dev.trivet.execution.pipeline.Checkpoints;
import dev.trivet.execution.pipeline.FragmentAnalysis;
import dev.trivet.execution.pipeline.FragmentExecutor;
import dev.trivet.execution.pipeline.FragmentInputs;
import dev.trivet.io.IoAccount;
import dev.trivet.io.cpu.CpuScheduler;
import dev.trivet.optimizer.OptimizedPlan;
import dev.trivet.plan.Column;
import dev.trivet.plan.Fragment;
import dev.trivet.plan.FragmentSize;
import dev.trivet.plan.PlanNode.ReadOutput;
import dev.trivet.plan.QueryPlan;
import dev.trivet.plan.QueryStatistics;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Runs a query that scans no table on one task of the coordinator, so it needs no worker. */
final class LocalQuery implements FragmentInputs {
  private final QueryRunner runner;
  private final QueryRequest request;
  private final Map<Integer, SpillFile> outputs = new ConcurrentHashMap<>();

  LocalQuery(QueryRunner runner, QueryRequest request) {
    this.runner = runner;
    this.request = request;
  }

  QueryResult run() {
    long startNanos = runner.clock.getNanoTime();
    OptimizedPlan optimized = runner.explain(request);
    double planningSeconds = runner.clock.getSecondsSince(startNanos);
    request.progress().setPhase(Phase.RUNNING);
    ResultSpool spool = new ResultSpool(optimized.plan(), runner, request, new IoAccount());
    try {
      runFragments(optimized.plan(), spool);
      spool.flushBlocks();
      double elapsedSeconds = runner.clock.getSecondsSince(startNanos);
      return new QueryResult(
          spool,
          optimized,
          new QueryStatistics(
              planningSeconds, 0, elapsedSeconds, spool.getRowCount(), 0, List.of(), List.of()));
    } catch (RuntimeException e) {
      spool.close();
      throw e;
    }
  }

  @Override
  public List<BatchReader> openOutput(ReadOutput node, int task) {
    return List.of(requireNonNull(outputs.get(node.fragmentId())).openReader());
  }

  @Override
  public List<BatchSink> openSenders(int exchangeId, int task) {
    throw new IllegalStateException("a local plan sends to exchange " + exchangeId);
  }

  @Override
  public List<BatchReader> openReceivers(int exchangeId, int task) {
    throw new IllegalStateException("a local plan receives from exchange " + exchangeId);
  }

  @Override
  public Checkpoints getCheckpoints() {
    throw new IllegalStateException("a local plan has no checkpoints");
  }

  private void runFragments(QueryPlan plan, ResultSpool spool) {
    MemoryPool grant = runner.memoryPool.createGrant(request.options().getGrantBytes());
    int batchRowCount = request.options().batchRowCount();
    for (Fragment fragment : plan.fragments()) {
      batchRowCount = FragmentSize.limitBatchRowCount(fragment, batchRowCount);
    }
    try (ExecutionContext context =
        new ExecutionContext(
            grant,
            runner
                .space
                .createQuerySpace()
                .applyLimit(request.options().limits().maxTemporaryBytes()),
            new CpuScheduler(1),
            new IoAccount(),
            batchRowCount,
            request.options().choices())) {
      for (Fragment fragment : plan.fragments()) {
        BatchSink sink =
            fragment.id() == plan.fragments().getLast().id()
                ? spool.openSink()
                : outputs.computeIfAbsent(
                    fragment.id(),
                    _ -> context.createSpillFile(Column.getTypes(fragment.root().outputs())));
        FragmentAnalysis analysis = new FragmentAnalysis(fragment, null);
        String nodeId = runner.transport.getNodeId();
        new FragmentExecutor(analysis, plan.layout(), nodeId, 1, context, this, new ThreadScope())
            .run(_ -> List.of(sink), () -> {});
      }
    }
  }
}
