package dev.trivet.worker;

import static java.util.Objects.requireNonNull;

import dev.trivet.columnar.BatchReader;
import dev.trivet.columnar.BatchSink;
import dev.trivet.columnar.DataType;
import dev.trivet.exchange.ExchangeOptions;
import dev.trivet.exchange.FragmentExchanges;
import dev.trivet.execution.BlobDecoder;
import dev.trivet.execution.BlobEncoder;
import dev.trivet.execution.BlobStore;
import dev.trivet.execution.ExecutionContext;
import dev.trivet.execution.MemoryPool;
import dev.trivet.execution.StoredRowFormat;
import dev.trivet.execution.ThreadScope;
import dev.trivet.execution.pipeline.Checkpoints;
import dev.trivet.execution.pipeline.FragmentAnalysis;
import dev.trivet.execution.pipeline.FragmentExecutor;
import dev.trivet.execution.pipeline.FragmentInputs;
import dev.trivet.execution.pipeline.LaneSinks;
import dev.trivet.io.Futures;
import dev.trivet.io.calibration.CpuMeter;
import dev.trivet.io.scheduling.IoAccount;
import dev.trivet.node.QueryMessages.CheckpointSpec;
import dev.trivet.node.QueryMessages.Completed;
import dev.trivet.node.QueryMessages.RunFragment;
import dev.trivet.node.QueryMessages.StoredOutput;
import dev.trivet.node.StoredOutputs;
import dev.trivet.plan.Column;
import dev.trivet.plan.FragmentSize;
import dev.trivet.plan.FragmentStatistics;
import dev.trivet.plan.PlanNode.ReadOutput;
import dev.trivet.plan.PlanNode.Scan;
import dev.trivet.plan.PlanNode.ScanColumn;
import dev.trivet.storage.scan.ScanFilter;
import dev.trivet.storage.scan.ScanRequest;
import dev.trivet.storage.table.TableVersion;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One run of a fragment on one worker: connects the executor to storage, exchanges and outputs. */
final class FragmentAttempt implements FragmentInputs {
  private static final int READ_AHEAD_BLOB_COUNT = 8;
  private static final int MAX_INLINE_BLOB_BYTES = 8 << 10;

  final FragmentService worker;
  final WorkerQuery query;
  final RunFragment request;
  final IoAccount account;
  final int laneCount;

  private final FragmentAnalysis analysis;
  private final int batchRowCount;
  private final long startNanos;
  private final long startCpuNanos = CpuMeter.readQueryCpuNanos();
  private final Map<Integer, Integer> blobCounts = new ConcurrentHashMap<>();
  private final Map<Integer, byte[]> firstBlobs = new ConcurrentHashMap<>();
  private final Map<Integer, IoAccount> buildAccounts = new ConcurrentHashMap<>();
  private final AtomicLong outputRowCount = new AtomicLong();
  private final AttemptMonitoring monitoring;
  private final FragmentExchanges exchanges;
  private final @Nullable AttemptCheckpoints checkpoints;

  FragmentAttempt(FragmentService worker, WorkerQuery query, RunFragment request) {
    this.worker = worker;
    this.query = query;
    this.request = request;
    batchRowCount =
        FragmentSize.limitBatchRowCount(request.fragment(), request.options().batchRowCount());
    laneCount = worker.sizing.laneCount();
    startNanos = worker.clock.getNanoTime();
    CheckpointSpec spec = request.checkpoints();
    analysis = new FragmentAnalysis(request.fragment(), spec == null ? null : spec.ranges());
    account = query.createAccount(request.attemptId(), request.priority());
    var retainedTables = query.retainedTables.takeTables(request.attemptId());
    checkpoints = spec == null ? null : new AttemptCheckpoints(this, spec, retainedTables);
    monitoring =
        new AttemptMonitoring(
            analysis.getCounters(), analysis.getThreshold(), account, worker.disks);
    exchanges =
        worker.exchanges.open(
            request.attemptId(),
            request.layout(),
            analysis.getExchanges(),
            new ExchangeOptions(
                batchRowCount,
                request.options().minDirectBlockBytes(),
                request.compressesExchanges(),
                request.broadcastRadix(),
                laneCount),
            account);
  }

  Completed run(CompletableFuture<Void> end) {
    MemoryPool grant = worker.memoryPool.createGrant(request.options().getGrantBytes());
    worker.transport.addAccount(account);
    try (exchanges;
        ExecutionContext context =
            new ExecutionContext(grant, worker.space, worker.cpu, account, batchRowCount)) {
      ThreadScope threads = query.beginAttempt(request.attemptId(), end, monitoring);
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
      FragmentStatistics statistics =
          new FragmentStatistics(
              account.getDiskBytes(),
              account.getDiskBusySeconds(),
              context.getSpilledBytes(),
              account.getSentBytes(),
              account.getReceivedBytes(),
              account.getLinkBusySeconds(),
              Math.max(0, CpuMeter.readQueryCpuNanos() - startCpuNanos) / 1e9,
              grant.takePeakBytes(),
              worker.clock.getSecondsSince(startNanos),
              outputRowCount.get(),
              analysis.getCounters().getRowCounts(),
              analysis.getCounters().getFinishSeconds());
      return new Completed(
          statistics,
          blobCounts,
          firstBlobs,
          checkpoints == null ? 0 : checkpoints.getReusedTableCount());
    } catch (RuntimeException e) {
      if (checkpoints != null) {
        checkpoints.retainTables();
      }
      throw e;
    } finally {
      worker.transport.removeAccount(account);
    }
  }

  @Override
  public List<BatchReader> openScan(Scan scan, int[] buckets, Supplier<List<ScanFilter>> filters) {
    TableVersion table =
        request.tables().stream()
            .filter(t -> t.tableId() == scan.tableId())
            .findAny()
            .orElseThrow();
    return worker.storage.openScan(
        new ScanRequest(
            table,
            buckets,
            scan.columns().stream().mapToInt(ScanColumn::storageIndex).toArray(),
            filters.get(),
            Column.findIndexes(
                scan.outputs(), scan.columns().stream().map(ScanColumn::column).toList()),
            batchRowCount,
            request.options().usesBufferCache(),
            getScanAccount(scan),
            analysis.mayEndEarly(scan)),
        laneCount,
        filters,
        analysis.getCounters().getScanCounters(scan),
        monitoring.diskLag);
  }

  /** The read-ahead of a probe must not delay the reads of the hash tables that it waits for. */
  private IoAccount getScanAccount(Scan scan) {
    int buildDepth = analysis.getBuildDepth(scan);
    return buildDepth == 0 || request.options().sharesFairly()
        ? account
        : buildAccounts.computeIfAbsent(
            buildDepth, _ -> query.createSubaccount(account, buildDepth));
  }

  @Override
  public List<BatchReader> openOutput(ReadOutput node, int task) {
    StoredOutput output = requireNonNull(request.inputs().get(node.fragmentId()));
    StoredRowFormat format =
        StoredRowFormat.ofDomains(Column.getTypes(node.outputs()), node.domains());
    return openStoredOutput(output, task, format.getStoredTypes()).stream()
        .map(format::unpackRows)
        .toList();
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
      BlobStore store = query.getOutput(output.attemptId(), task);
      return BlobDecoder.open(types, store, READ_AHEAD_BLOB_COUNT, account).splitReader(laneCount);
    }
    return new StoredOutputs(worker.transport, request.queryId(), account)
        .openReader(output, task, types, READ_AHEAD_BLOB_COUNT, null)
        .splitReader(laneCount);
  }

  @Override
  public List<BatchSink> openSenders(int exchangeId, int task) {
    return exchanges.openSenders(exchangeId, task);
  }

  @Override
  public List<BatchReader> openReceivers(int exchangeId, int task) {
    return exchanges.openReceivers(exchangeId, task);
  }

  /** Stores a task's rows, and copies each blob to the task's mirror while the next is made. */
  private final class TaskOutput {
    private final int task;
    private final MirroredStore store;

    TaskOutput(int task) {
      this.task = task;
      store =
          new MirroredStore(
              FragmentAttempt.this,
              request.attemptId(),
              task,
              request.fragment().residentFraction(),
              request.mirrorNodeIds(),
              0);
    }

    List<BatchSink> openSinks() {
      StoredRowFormat format =
          StoredRowFormat.ofDomains(
              Column.getTypes(request.fragment().root().outputs()),
              request.fragment().outputDomains());
      List<DataType> types = format.getStoredTypes();
      List<BlobEncoder> encoders =
          Stream.generate(
                  () -> new BlobEncoder(types, request.firstBlobRowCount(), this::storeBlob))
              .limit(laneCount)
              .toList();
      return LaneSinks.runAfterFinish(
          encoders.stream().map(format::packRows).toList(),
          () -> {
            Futures.await(store.flushBlobs());
            blobCounts.put(task, store.getBlobCount());
            encoders.forEach(encoder -> outputRowCount.addAndGet(encoder.getRowCount()));
          });
    }

    private synchronized void storeBlob(byte[] blob) {
      if (request.isResult() && store.getBlobCount() == 0 && blob.length <= MAX_INLINE_BLOB_BYTES) {
        firstBlobs.put(task, blob);
      }
      Futures.await(store.getLastCopy());
      store.appendBlob(blob);
    }
  }
}
