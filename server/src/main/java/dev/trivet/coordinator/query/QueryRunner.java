package dev.trivet.coordinator.query;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.coordinator.admission.AdmissionService;
import dev.trivet.coordinator.membership.FailureDiagnoser;
import dev.trivet.coordinator.membership.Membership;
import dev.trivet.coordinator.membership.StallDetector;
import dev.trivet.coordinator.membership.WorkerStatus;
import dev.trivet.coordinator.query.QueryProgress.Phase;
import dev.trivet.execution.MemoryPool;
import dev.trivet.execution.TemporarySpace;
import dev.trivet.io.Clock;
import dev.trivet.io.control.CacheRatios;
import dev.trivet.io.disk.Disk;
import dev.trivet.io.network.Transport;
import dev.trivet.node.QueryMessages.CheckQuery;
import dev.trivet.node.QueryMessages.ReportLostPeer;
import dev.trivet.node.QueryMessages.ReportRange;
import dev.trivet.optimizer.ClusterResources;
import dev.trivet.optimizer.OptimizedPlan;
import dev.trivet.optimizer.Optimizer;
import dev.trivet.plan.FragmentStatistics;
import dev.trivet.plan.PlanNode.Scan;
import dev.trivet.plan.Plans;
import dev.trivet.plan.QueryStatistics.FragmentRun;
import dev.trivet.sql.binder.BoundQuery;
import java.security.SecureRandom;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;

/** Plans and runs a coordinator's queries. Interrupting the calling thread cancels one. */
public final class QueryRunner {
  /** The memory for result spools and for queries that scan no table. */
  private static final long MEMORY_BYTES = 256L << 20;

  final Transport transport;
  final Clock clock;
  final Membership membership;
  final StallDetector stalls;
  final FailureDiagnoser diagnoser;
  final TemporarySpace space;
  final MemoryPool memoryPool = new MemoryPool(MEMORY_BYTES);
  final AdmissionService admission;

  private final CpuSpeedTracker cpuSpeed = new CpuSpeedTracker();

  final Map<Long, AttemptRunner> runningAttempts = new ConcurrentHashMap<>();
  final Map<Long, RangeReports> runningRanges = new ConcurrentHashMap<>();
  final Semaphore mirrorChunkPermits = new Semaphore(ResultMirror.MAX_PENDING_CHUNK_COUNT, true);

  /** The queries and result mirrors for which workers keep their state. */
  final Set<Long> runningQueryIds = ConcurrentHashMap.newKeySet();

  private final SecureRandom random = new SecureRandom();

  /** Creates a runner that spools large results on {@code disk}. */
  public QueryRunner(
      Transport transport,
      Clock clock,
      Membership membership,
      StallDetector stalls,
      FailureDiagnoser diagnoser,
      AdmissionService admission,
      Disk disk) {
    this.transport = transport;
    this.clock = clock;
    this.membership = membership;
    this.stalls = stalls;
    this.diagnoser = diagnoser;
    space = new TemporarySpace(List.of(disk), memoryPool);
    space.enableBackgroundFileOperations();
    this.admission = admission;

    transport.registerOnEventLoop(
        CheckQuery.class, request -> runningQueryIds.contains(request.queryId()));
    transport.registerAction(
        ReportLostPeer.class,
        report ->
            Optional.ofNullable(runningAttempts.get(report.attemptId()))
                .ifPresent(attempt -> attempt.acceptLoss(report)));
    transport.registerAction(
        ReportRange.class,
        report ->
            Optional.ofNullable(runningRanges.get(report.rangeId()))
                .ifPresent(range -> range.acceptReport(report)));
  }

  /** See {@link StallDetector#isStalled}. */
  public boolean isStalled(String nodeId) {
    return stalls.isStalled(nodeId);
  }

  /** Returns the plan that {@link #run} would use now. */
  public OptimizedPlan explain(QueryRequest request) {
    return isLocal(request)
        ? optimize(request, ClusterResources.ofSingleLane(transport.getNodeId(), MEMORY_BYTES))
        : optimize(
            request,
            diagnoser.callWithConfirmedView(
                () ->
                    checkAnyWorker(
                        new DegradedWorkers(request)
                            .removeAvoidable(
                                membership.getUpWorkers().stream()
                                    .filter(
                                        worker ->
                                            request
                                                .snapshot()
                                                .getState()
                                                .usesWorker(worker.getNodeId()))
                                    .toList()))));
  }

  /** Returns the complete result, which the caller closes. */
  public QueryResult run(QueryRequest request) {
    long queryId = createId();
    runningQueryIds.add(queryId);
    try {
      return isLocal(request)
          ? new LocalQuery(this, request).run()
          : recordCpuTime(new DistributedQuery(this, request, queryId).run());
    } finally {
      runningQueryIds.remove(queryId);
      membership.refreshLowRates();
      request.progress().setPhase(Phase.FINISHED);
    }
  }

  /** Returns a positive identifier that is random, so unique across coordinators and restarts. */
  long createId() {
    return random.nextLong(1, Long.MAX_VALUE);
  }

  OptimizedPlan optimize(QueryRequest request, List<WorkerStatus> workers) {
    return optimize(request, describeResources(request, workers));
  }

  ClusterResources describeResources(QueryRequest request, List<WorkerStatus> workers) {
    long grantBytes = request.options().getGrantBytes();
    CacheRatios cache =
        request.options().usesBufferCache() ? combineCacheRatios(workers) : CacheRatios.NONE;
    long cacheableBytes =
        workers.stream().mapToLong(w -> MemoryPool.getCacheableBytes(w.memoryBytes())).sum();
    return new ClusterResources(
        workers.stream().map(w -> describe(w, grantBytes)).toList(),
        cpuSpeed.getTimeFactor(),
        workers.stream().mapToDouble(w -> w.rates().getSeekBytes()).average().orElse(0),
        cache,
        Math.max(0, cacheableBytes - cache.estimateWorkingSetBytes()) / workers.size());
  }

  private static CacheRatios combineCacheRatios(List<WorkerStatus> workers) {
    return workers.stream()
        .map(worker -> worker.rates().bufferCache())
        .reduce(CacheRatios::combineWorkers)
        .orElse(CacheRatios.NONE)
        .roundRatios();
  }

  static List<WorkerStatus> checkAnyWorker(List<WorkerStatus> workers) {
    if (workers.isEmpty()) {
      throw new TrivetException(SqlState.CANNOT_CONNECT_NOW, "no worker is up");
    }
    return workers;
  }

  private QueryResult recordCpuTime(QueryResult result) {
    List<FragmentRun> runs = result.getStatistics().fragments();
    cpuSpeed.recordQuery(
        result.getPlan().prediction().nominalCpuSeconds(),
        runs.stream()
            .flatMap(run -> run.workers().values().stream())
            .mapToDouble(FragmentStatistics::cpuSeconds)
            .sum(),
        runs.stream().mapToInt(run -> run.workers().size()).max().orElse(0));
    return result;
  }

  private OptimizedPlan optimize(QueryRequest request, ClusterResources resources) {
    BoundQuery query = request.query();
    OptimizedPlan plan =
        Optimizer.optimize(
            query.root(),
            query.resultColumns(),
            query.allocator(),
            request.snapshot(),
            resources,
            request.settings().withBacklog(admission.getLoad().admittedWork()));
    request.progress().setPlan(plan);
    return plan;
  }

  private static ClusterResources.Worker describe(WorkerStatus worker, long grantBytes) {
    return new ClusterResources.Worker(
        worker.getNodeId(),
        worker.laneCount(),
        // Files are striped evenly, so the slowest disk sets the pace of all.
        worker.diskCount()
            * Collections.min(worker.rates().diskBytesPerSecond())
            * worker.rates().pageCacheSpeedup(),
        worker.rates().linkBytesPerSecond(),
        worker.rates().coreCount(),
        Math.min(grantBytes, worker.memoryBytes()));
  }

  private static boolean isLocal(QueryRequest request) {
    return Plans.findNodes(request.query().root(), Scan.class).isEmpty();
  }
}
