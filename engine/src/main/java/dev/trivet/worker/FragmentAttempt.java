package dev.trivet.worker;

import static java.util.Objects.requireNonNull;

import dev.trivet.columnar.BatchReader;
import dev.trivet.columnar.BatchSink;
import dev.trivet.columnar.DataType;
import dev.trivet.exchange.ExchangeOptions;
import dev.trivet.exchange.FragmentExchanges;
import dev.trivet.execution.BlockDecoder;
import dev.trivet.execution.BlockEncoder;
import dev.trivet.execution.BlockStore;
import dev.trivet.execution.CompressedBlocks;
import dev.trivet.execution.ExecutionContext;
import dev.trivet.execution.MemoryPool;
import dev.trivet.execution.ThreadScope;
import dev.trivet.execution.pipeline.Checkpoints;
import dev.trivet.execution.pipeline.FragmentAnalysis;
import dev.trivet.execution.pipeline.FragmentExecutor;
import dev.trivet.execution.pipeline.FragmentInputs;
import dev.trivet.execution.pipeline.FragmentTables;
import dev.trivet.execution.pipeline.LaneSinks;
import dev.trivet.execution.pipeline.SplitPeers;
import dev.trivet.io.Futures;
import dev.trivet.io.IoAccount;
import dev.trivet.io.Sizing;
import dev.trivet.node.PeerDiskFailure;
import dev.trivet.node.QueryMessages.CheckpointSpec;
import dev.trivet.node.QueryMessages.Completed;
import dev.trivet.node.QueryMessages.MirrorBlock;
import dev.trivet.node.QueryMessages.RunFragment;
import dev.trivet.node.QueryMessages.StoredOutput;
import dev.trivet.node.StoredOutputs;
import dev.trivet.plan.Column;
import dev.trivet.plan.FragmentSize;
import dev.trivet.plan.PlanNode.ReadOutput;
import dev.trivet.plan.ReplicaShare;
import dev.trivet.plan.RuntimeChoices;
import dev.trivet.plan.RuntimeChoices.Choice;
import dev.trivet.storage.scan.SharedReads;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One run of a fragment on one worker: connects the executor to storage, exchanges and outputs. */
final class FragmentAttempt implements FragmentInputs {
  private static final int READ_AHEAD_BLOCK_COUNT = 8;
  private static final int MAX_INLINE_BLOCK_BYTES = 8 << 10;

  final FragmentService worker;
  final WorkerQuery query;
  final RunFragment request;
  final IoAccount account;
  final TableCopies tableCopies;
  final int laneCount;
  final List<ReplicaShare> replicaShares;

  private final FragmentAnalysis analysis;
  private final int batchRowCount;
  private final Map<Integer, Integer> blockCounts = new ConcurrentHashMap<>();
  private final Map<Integer, byte[]> firstBlocks = new ConcurrentHashMap<>();
  private final AttemptMonitoring monitoring;
  private final MemoryPool grant;
  private final FragmentExchanges exchanges;
  private final @Nullable AttemptCheckpoints checkpoints;
  private volatile Map<Long, SharedReads> sharedReadsByTableId = Map.of();

  FragmentAttempt(FragmentService worker, WorkerQuery query, RunFragment request) {
    this.worker = worker;
    this.query = query;
    this.request = request;
    batchRowCount =
        FragmentSize.limitBatchRowCount(request.fragment(), request.options().batchRowCount());
    laneCount = worker.sizing.laneCount();
    replicaShares = request.layout().findReplicaShares(worker.transport.getNodeId());
    CheckpointSpec spec = request.checkpoints();
    analysis =
        new FragmentAnalysis(
            request.fragment(), spec == null ? null : spec.ranges(), request.movableWork());
    account = query.createAccount(request.attemptId(), request.priority());
    tableCopies = new TableCopies(worker, request, query.coordinatorId, account);
    query.getTableCopies(request.attemptId()).complete(tableCopies);
    var retainedTables = query.retainedTables.takeTables(request.attemptId());
    checkpoints = spec == null ? null : new AttemptCheckpoints(this, spec, retainedTables);
    grant = worker.createGrant(query, request.options().getGrantBytes(), account);
    monitoring = new AttemptMonitoring(worker, analysis, account, grant);
    RuntimeChoices choices = request.options().choices();
    exchanges =
        worker.exchanges.open(
            request.attemptId(),
            request.layout(),
            analysis.getExchanges(),
            new ExchangeOptions(
                batchRowCount,
                request.options().minDirectBlockBytes(),
                request.compressesExchanges(),
                laneCount,
                choices.allows(Choice.SEND_QUEUES)
                    ? Sizing.getSendQueueBytes(grant.getLimitBytes())
                    : 0,
                choices.allows(Choice.RECEIVER_PRIORITY)),
            account,
            grant::createReservation);
  }

  Completed run(CompletableFuture<Void> end) {
    worker.transport.addAccount(account);
    // The exchanges close first, because their reservation is in the grant that the context
    // releases.
    try (ExecutionContext context =
            new ExecutionContext(
                grant,
                query.space.applyLimit(request.options().limits().maxTemporaryBytes()),
                worker.cpu,
                account,
                batchRowCount,
                request.options().choices());
        exchanges) {
      ThreadScope threads = query.beginAttempt(request.attemptId(), end, monitoring);
      worker.preemptor.addAttempt(
          new MemoryPreemptor.Attempt(request.queryId(), query::getPriority, grant, threads::fail));
      sharedReadsByTableId =
          RepeatedScans.createSharedReads(
              request.fragment().root(), context, worker.sizing.getReadAheadBytes());
      FragmentExecutor executor =
          new FragmentExecutor(
              analysis,
              request.layout(),
              worker.transport.getNodeId(),
              laneCount,
              context,
              this,
              threads);
      executor.run(task -> new TaskOutput(task).openSinks(), exchanges::finish);
      return new Completed(
          monitoring.getReport(),
          blockCounts,
          firstBlocks,
          checkpoints == null ? 0 : checkpoints.getReusedTableCount());
    } catch (RuntimeException e) {
      if (checkpoints != null && !(e instanceof MemoryPreemptor.PreemptionException)) {
        checkpoints.retainTables();
      }
      throw e;
    } finally {
      query.closeSplitQueues(request.attemptId());
      worker.preemptor.removeAttempt(grant);
      worker.transport.removeAccount(account);
    }
  }

  @Override
  public boolean expectsDiskReads() {
    return !request.options().usesBufferCache() || worker.storage.hasRecentCacheMisses();
  }

  @Override
  public FragmentTables getTables() {
    return new AttemptTables(
        this,
        worker.storage,
        analysis.getProfiler(),
        batchRowCount,
        monitoring.diskLag,
        sharedReadsByTableId);
  }

  @Override
  public List<BatchReader> openOutput(ReadOutput node, int task) {
    StoredOutput output = requireNonNull(request.inputs().get(node.fragmentId()));
    return openStoredOutput(output, task, Column.getTypes(node.outputs()));
  }

  @Override
  public SplitPeers getSplitPeers() {
    return new AttemptSplitPeers(worker, query, request);
  }

  @Override
  public Checkpoints getCheckpoints() {
    return requireNonNull(checkpoints);
  }

  List<BatchReader> openStoredOutput(StoredOutput output, int task, List<DataType> types) {
    if (!output.hasRows(task)) {
      return Collections.nCopies(laneCount, () -> null);
    }
    if (output.nodeIds().get(task).equals(worker.transport.getNodeId())) {
      BlockStore store = query.getOutput(output.attemptId(), task);
      return BlockDecoder.open(types, store, READ_AHEAD_BLOCK_COUNT, account)
          .splitReader(laneCount);
    }
    return new StoredOutputs(worker.transport, request.queryId(), account)
        .openReader(output, task, types, READ_AHEAD_BLOCK_COUNT, null)
        .splitReader(laneCount);
  }

  @Override
  public FragmentExchanges getExchanges() {
    return exchanges;
  }

  @Override
  public List<BatchSink> openSenders(int exchangeId, int task) {
    return exchanges.openSenders(exchangeId, task);
  }

  @Override
  public List<BatchReader> openReceivers(int exchangeId, int task) {
    return exchanges.openReceivers(exchangeId, task);
  }

  /** Stores a task's rows, and copies each block to the task's mirror while the next is made. */
  private final class TaskOutput {
    private final int task;
    private final BlockStore store;
    private CompletableFuture<?> mirrorCall = CompletableFuture.completedFuture(null);

    TaskOutput(int task) {
      this.task = task;
      store = query.openOutput(request.attemptId(), task, request.fragment().residentFraction());
    }

    List<BatchSink> openSinks() {
      List<DataType> types = Column.getTypes(request.fragment().root().outputs());
      List<BlockEncoder> encoders =
          Stream.generate(
                  () -> new BlockEncoder(types, request.firstBlockRowCount(), this::acceptBlock))
              .limit(laneCount)
              .toList();
      return LaneSinks.runAfterFinish(
          List.copyOf(encoders),
          () -> {
            store.flush();
            Futures.await(mirrorCall);
            blockCounts.put(task, store.getBlockCount());
          });
    }

    private void acceptBlock(byte[] block) {
      boolean isSmall = block.length <= MAX_INLINE_BLOCK_BYTES;
      storeBlock(
          request.compressesResult() && !isSmall ? CompressedBlocks.compressBlock(block) : block,
          isSmall);
    }

    /** Synchronized, so that the store and its mirror have the blocks in one order. */
    private synchronized void storeBlock(byte[] block, boolean isSmall) {
      if (request.isResult() && store.getBlockCount() == 0 && isSmall) {
        firstBlocks.put(task, block);
      }
      if (!request.mirrorNodeIds().isEmpty()) {
        Futures.await(mirrorCall);
        MirrorBlock call =
            new MirrorBlock(request.queryId(), request.attemptId(), task, 0, query.coordinatorId);
        String mirrorId = request.mirrorNodeIds().get(task);
        mirrorCall =
            PeerDiskFailure.attributeErrors(
                mirrorId, worker.transport.call(mirrorId, call, block, account));
      }
      store.append(block, account);
    }
  }
}
