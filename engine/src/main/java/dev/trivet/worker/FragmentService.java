package dev.trivet.worker;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.exchange.ExchangeService;
import dev.trivet.execution.BlockStore;
import dev.trivet.execution.MemoryPool;
import dev.trivet.execution.TemporarySpace;
import dev.trivet.execution.pipeline.BroadcastLimitException;
import dev.trivet.execution.pipeline.SplitPeers.QueueId;
import dev.trivet.execution.pipeline.SplitPeers.SharedQueue;
import dev.trivet.execution.schedule.Backlog;
import dev.trivet.io.Clock;
import dev.trivet.io.Futures;
import dev.trivet.io.IoAccount;
import dev.trivet.io.Sizing;
import dev.trivet.io.control.NodeRates;
import dev.trivet.io.cpu.CpuScheduler;
import dev.trivet.io.disk.Disk;
import dev.trivet.io.message.Call;
import dev.trivet.io.message.Reply;
import dev.trivet.io.network.MessageWatch;
import dev.trivet.io.network.Transport;
import dev.trivet.node.PeerDiskFailure;
import dev.trivet.node.QueryMessages.AbortAttempt;
import dev.trivet.node.QueryMessages.DemoteQuery;
import dev.trivet.node.QueryMessages.EndQuery;
import dev.trivet.node.QueryMessages.ExportOutput;
import dev.trivet.node.QueryMessages.Failed;
import dev.trivet.node.QueryMessages.FragmentOutcome;
import dev.trivet.node.QueryMessages.GetBacklog;
import dev.trivet.node.QueryMessages.GetProgress;
import dev.trivet.node.QueryMessages.GetReport;
import dev.trivet.node.QueryMessages.LoadOutput;
import dev.trivet.node.QueryMessages.MirrorBlock;
import dev.trivet.node.QueryMessages.MirrorResultChunk;
import dev.trivet.node.QueryMessages.Overflowed;
import dev.trivet.node.QueryMessages.Preempted;
import dev.trivet.node.QueryMessages.RaiseThreshold;
import dev.trivet.node.QueryMessages.ReadBlock;
import dev.trivet.node.QueryMessages.ReadFromReplicas;
import dev.trivet.node.QueryMessages.ReadTableCopy;
import dev.trivet.node.QueryMessages.ReportLostPeer;
import dev.trivet.node.QueryMessages.RunFragment;
import dev.trivet.node.QueryMessages.StealSplits;
import dev.trivet.node.RateService;
import dev.trivet.storage.Storage;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A worker's side of {@link dev.trivet.node.QueryMessages}. */
public final class FragmentService implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(FragmentService.class);

  /** Of the space for table data. The mirrors of idle cursors must leave room for spills. */
  private static final double MAX_RESULT_MIRROR_FRACTION = 0.05;

  final Transport transport;
  final Clock clock;
  final List<Disk> disks;
  final Storage storage;
  final ExchangeService exchanges;
  final MemoryPool memoryPool;
  final MemoryPreemptor preemptor;
  final CpuScheduler cpu;
  final Sizing sizing;
  final TemporarySpace space;
  final TableCopyCache tableCopyCache;

  /** The rates at the start of the latest fragment; null before the first calibration. */
  volatile @Nullable NodeRates latestRates;

  private final WorkerQueries queries;
  private final RateService rates;

  /** Registers the handlers. */
  FragmentService(
      Transport transport,
      Clock clock,
      List<Disk> disks,
      Storage storage,
      ExchangeService exchanges,
      MemoryPool memoryPool,
      MemoryPreemptor preemptor,
      CpuScheduler cpu,
      RateService rates,
      Sizing sizing) {
    this.rates = rates;
    this.transport = transport;
    this.clock = clock;
    this.disks = disks;
    this.storage = storage;
    this.exchanges = exchanges;
    this.memoryPool = memoryPool;
    this.preemptor = preemptor;
    this.cpu = cpu;
    this.sizing = sizing;
    space = new TemporarySpace(disks, memoryPool);
    tableCopyCache = new TableCopyCache(memoryPool);
    queries = new WorkerQueries(transport, clock, space, memoryPool);

    transport.registerWithPayload(RunFragment.class, call -> new Reply<>(runFragment(call)));
    transport.registerWithPayload(ReadBlock.class, this::readBlock);
    transport.registerWithPayload(ReadTableCopy.class, this::readTableCopy);
    transport.register(
        LoadOutput.class,
        request -> new OutputLoader(this, request).loadRows(queries.get(request.queryId())));
    transport.register(
        ExportOutput.class,
        request -> new OutputExporter(this, request).uploadRows(queries.get(request.queryId())));
    transport.registerWithPayload(MirrorBlock.class, this::mirrorBlock);
    transport.registerWithPayload(MirrorResultChunk.class, this::mirrorResultChunk);
    transport.registerWithPayload(AbortAttempt.class, this::abortAttempt);
    transport.registerWithPayload(DemoteQuery.class, this::demoteQuery);
    transport.registerOnEventLoop(
        GetProgress.class,
        request ->
            queries
                .get(request.queryId())
                .getMonitoring(request.attemptId())
                .pollProgress(request.scoreCount(), preemptor.loadDemand.isActive()));
    transport.registerOnEventLoop(
        GetReport.class,
        request -> queries.get(request.queryId()).getMonitoring(request.attemptId()).getReport());
    transport.registerOnEventLoop(
        GetBacklog.class,
        request ->
            findSplitQueue(request.queryId(), request.attemptId(), request.queueId())
                .map(SharedQueue::getBacklog)
                .orElse(Backlog.UNKNOWN));
    transport.registerOnEventLoop(
        StealSplits.class,
        request ->
            findSplitQueue(request.queryId(), request.attemptId(), request.queueId())
                .orElse(SharedQueue.EMPTY)
                .grantSplits(request.thiefTask(), request.thief()));
    transport.registerAction(
        RaiseThreshold.class,
        request ->
            queries
                .get(request.queryId())
                .getMonitoring(request.attemptId())
                .raiseThreshold(request.score()));

    transport.registerAction(ReadFromReplicas.class, this::readFromReplicas);
    transport.registerAction(EndQuery.class, request -> queries.end(request.queryId()));
  }

  /** Returns the number of queries for which this worker holds any state. */
  public int getQueryCount() {
    return queries.getCount();
  }

  public long getTemporaryBytes() {
    return space.getUsedBytes();
  }

  @Override
  public void close() {
    queries.endAll();
  }

  /** Returns the grant of an attempt of {@code query} that works for {@code account}. */
  MemoryPool createGrant(WorkerQuery query, long grantBytes, IoAccount account) {
    return memoryPool.createGrant(
        grantBytes,
        missingBytes ->
            queries.tryEvictOutputs(query, missingBytes, account)
                || preemptor.tryPreemptFor(query.getPriority()));
  }

  private Optional<SharedQueue> findSplitQueue(long queryId, long attemptId, QueueId id) {
    return queries.find(queryId).flatMap(query -> query.findSplitQueue(attemptId, id));
  }

  private FragmentOutcome runFragment(Call<RunFragment> call) {
    RunFragment request = call.request();
    long startNanos = System.nanoTime();
    CompletableFuture<Void> end = new CompletableFuture<>();
    // The rates' sampling intervals start and end with fragments, so that they have no idle time.
    latestRates = rates.updateRates();
    try {
      WorkerQuery query = queries.open(request.queryId(), call.sourceNodeId());
      request.releasedAttemptIds().forEach(id -> Futures.await(query.abortAttempt(id)));
      request.inputs().values().forEach(input -> query.commitAttempt(input.attemptId()));
      query.watchAttempt(request.attemptId(), () -> watchMessages(request, query.coordinatorId));
      return new FragmentAttempt(this, query, request).run(end);
    } catch (RuntimeException e) {
      TrivetException error = TrivetException.from(e);
      if (error.getSqlState() == SqlState.INTERNAL_ERROR) {
        LOG.error("fragment {} of query {} failed", request.fragment().id(), request.queryId(), e);
      }
      if (error instanceof BroadcastLimitException excess) {
        return new Overflowed(excess.getJoinId());
      }
      if (error instanceof MemoryPreemptor.PreemptionException preemption) {
        return new Preempted(preemption.grantBytes);
      }
      List<String> lostNodeIds =
          error instanceof PeerDiskFailure failure
              ? List.of(failure.getNodeId())
              : transport.listNodesLostSince(startNanos);
      return new Failed(error.getSqlState(), error.getMessage(), error.getDetail(), lostNodeIds);
    } finally {
      end.complete(null);
      rates.updateRates();
    }
  }

  /**
   * Only its sender can detect a lost message, possibly after its own part has completed. If the
   * report is lost too, the coordinator loses this worker's session, and restarts for that reason.
   */
  private MessageWatch watchMessages(RunFragment request, String coordinatorId) {
    return transport.watchMessages(
        (peerId, error) -> {
          if (request.layout().taskNodeIds().contains(peerId)) {
            var _ =
                transport.call(
                    coordinatorId,
                    new ReportLostPeer(
                        request.attemptId(), transport.getNodeId(), peerId, error.getMessage()));
          }
        });
  }

  private void readFromReplicas(ReadFromReplicas request) {
    queries.get(request.queryId()).getMonitoring(request.attemptId()).diskLag.complete(null);
    // The disks now get too little work to show their rate, which the next plans need.
    rates.recalibrateDisks();
  }

  private Reply<Void> readBlock(Call<ReadBlock> call) {
    ReadBlock request = call.request();
    BlockStore store =
        queries.get(request.queryId()).getOutput(request.attemptId(), request.task());
    return Reply.ofPayload(Futures.await(store.readAsync(request.index(), call.account())));
  }

  private Reply<Void> readTableCopy(Call<ReadTableCopy> call) {
    ReadTableCopy request = call.request();
    WorkerQuery query = queries.open(request.queryId(), request.coordinatorId());
    CompletableFuture<byte[]> rows = new CompletableFuture<>();
    query
        .forkScope(request.attemptId())
        .run(
            () ->
                rows.complete(
                    Futures.await(query.getTableCopies(request.attemptId())).answerCall(request)));
    return Reply.ofPayload(rows.join());
  }

  /** The sender waits for each reply before it sends the next block, so blocks arrive in order. */
  private Reply<Void> mirrorBlock(Call<MirrorBlock> call) {
    MirrorBlock request = call.request();
    WorkerQuery query = queries.open(request.queryId(), request.coordinatorId());
    query
        .openOutput(request.attemptId(), request.task(), request.residentFraction())
        .append(call.payload(), call.account());
    return Reply.ofPayload(Reply.NO_PAYLOAD);
  }

  /** Flushes each chunk, so that a mirror holds no write buffer while its cursor is open. */
  private Reply<Void> mirrorResultChunk(Call<MirrorResultChunk> call) {
    long freeBytes = disks.stream().mapToLong(Disk::getFreeBytes).sum();
    if (freeBytes < space.getUsedBytes() + call.payload().length) {
      throw new TrivetException(
          SqlState.DISK_FULL,
          "%s has only %d free bytes".formatted(transport.getNodeId(), freeBytes));
    }
    long mirrorBytes = queries.sumResultMirrorBytes() + call.payload().length;
    // The capacity includes freeBytes, and its measurement visits every load.
    if (mirrorBytes > MAX_RESULT_MIRROR_FRACTION * freeBytes
        && mirrorBytes > MAX_RESULT_MIRROR_FRACTION * storage.measureCapacityBytes()) {
      throw new TrivetException(
          SqlState.DISK_FULL,
          "result mirrors of %d bytes would exceed %.0f%% of the space for table data on %s"
              .formatted(mirrorBytes, 100 * MAX_RESULT_MIRROR_FRACTION, transport.getNodeId()));
    }
    long mirrorId = call.request().mirrorId();
    WorkerQuery query = queries.open(mirrorId, call.sourceNodeId());
    query.isResultMirror = true;
    BlockStore store = query.openOutput(mirrorId, 0, 0);
    store.append(call.payload(), call.account());
    store.flush();
    return Reply.ofPayload(Reply.NO_PAYLOAD);
  }

  private Reply<Void> demoteQuery(Call<DemoteQuery> call) {
    DemoteQuery request = call.request();
    queries.open(request.queryId(), call.sourceNodeId()).updatePriority(request.priority());
    return Reply.ofPayload(Reply.NO_PAYLOAD);
  }

  private Reply<Void> abortAttempt(Call<AbortAttempt> call) {
    AbortAttempt request = call.request();
    WorkerQuery query = queries.open(request.queryId(), call.sourceNodeId());
    Futures.await(query.abortAttempt(request.attemptId()));
    return Reply.ofPayload(Reply.NO_PAYLOAD);
  }
}
