package dev.trivet.node;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.ErrorDetail;
import dev.trivet.columnar.MultisetHash;
import dev.trivet.columnar.SqlState;
import dev.trivet.execution.pipeline.SplitPeers.PlacedSplit;
import dev.trivet.execution.pipeline.SplitPeers.QueueId;
import dev.trivet.execution.pipeline.TopThreshold;
import dev.trivet.execution.schedule.Backlog;
import dev.trivet.export.ExportTarget;
import dev.trivet.export.ExportedFiles;
import dev.trivet.io.message.Deduplicator;
import dev.trivet.io.message.MessageId;
import dev.trivet.io.message.Request;
import dev.trivet.plan.Fragment;
import dev.trivet.plan.FragmentProgress;
import dev.trivet.plan.MovableWork;
import dev.trivet.plan.ProbeRanges;
import dev.trivet.plan.TaskLayout;
import dev.trivet.plan.WorkerReport;
import dev.trivet.storage.table.TableVersion;
import dev.trivet.storage.write.LoadTarget;
import dev.trivet.storage.write.WriteSummary;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.annotation.JsonDeserialize;
import tools.jackson.databind.annotation.JsonSerialize;

/**
 * The calls that run a query. Each run of a fragment has a new attempt identifier, which names its
 * exchanges and its stored output, so nothing of an earlier attempt can reach a later one.
 */
public final class QueryMessages {
  private QueryMessages() {}

  /**
   * Runs a fragment on the worker's tasks, and replies when their outputs are stored.
   *
   * @param inputs the committed outputs that the fragment reads, by fragment identifier
   * @param mirrorNodeIds for each task, where its output is copied; empty for no copies
   * @param firstBlockRowCount the rows of each output's first block; 0 for the usual size
   * @param isResult whether the coordinator reads the outputs
   * @param releasedAttemptIds attempts whose outputs are no longer needed
   */
  @MessageId("query.run_fragment")
  public record RunFragment(
      long queryId,
      long attemptId,
      Fragment fragment,
      @JsonSerialize(using = Deduplicator.Writer.class)
          @JsonDeserialize(using = Deduplicator.Reader.class)
          TaskLayout layout,
      @JsonSerialize(contentUsing = Deduplicator.Writer.class)
          @JsonDeserialize(contentUsing = Deduplicator.Reader.class)
          List<TableVersion> tables,
      Map<Integer, StoredOutput> inputs,
      List<String> mirrorNodeIds,
      @Nullable CheckpointSpec checkpoints,
      MovableWork movableWork,
      int firstBlockRowCount,
      boolean isResult,
      boolean compressesResult,
      List<Long> releasedAttemptIds,
      QueryPriority priority,
      boolean compressesExchanges,
      ExecutionOptions options)
      implements Request<FragmentOutcome> {
    public TableVersion getTable(long tableId) {
      for (TableVersion table : tables) {
        if (table.tableId() == tableId) {
          return table;
        }
      }
      throw new IllegalArgumentException("the fragment scans no table " + tableId);
    }
  }

  /**
   * The checkpoints that an attempt reads and writes. Each is stored like an attempt's output.
   *
   * @param planId the same for all attempts of one fragment of one plan
   * @param rangeIds the identifier under which each range is stored
   * @param mirrorNodeIds for each task, where its rows are copied; empty to store none
   * @param maxBytes a worker stores no more than this, however wrong the estimates were
   */
  public record CheckpointSpec(
      long planId,
      ProbeRanges ranges,
      List<Long> rangeIds,
      List<String> mirrorNodeIds,
      long maxBytes,
      List<StoredOutput> committedRanges) {}

  /** Tells the coordinator that a task's rows of a range are on its worker and on its mirror. */
  @MessageId("query.report_range")
  public record ReportRange(long rangeId, int task, int blockCount) implements Request<Void> {}

  /** For each task, a node that holds its output of a committed attempt, and the output's size. */
  public record StoredOutput(long attemptId, List<String> nodeIds, int[] blockCounts) {

    public boolean hasRows(int task) {
      return blockCounts[task] > 0;
    }
  }

  /** How a worker's part of an attempt ended. */
  @JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, include = JsonTypeInfo.As.WRAPPER_ARRAY)
  public sealed interface FragmentOutcome {}

  /**
   * Success, with the output's block count for each of the worker's tasks.
   *
   * @param firstBlocks by task, the first block of a result if it is small, which saves a {@link
   *     ReadBlock}
   */
  public record Completed(
      WorkerReport report,
      Map<Integer, Integer> blockCounts,
      Map<Integer, byte[]> firstBlocks,
      int reusedTableCount)
      implements FragmentOutcome {}

  /** The replicated build side of a join has more rows than its broadcast allows. */
  public record Overflowed(int joinId) implements FragmentOutcome {}

  /**
   * Another statement needs the attempt's memory, so the query must spill beyond {@code
   * grantBytes}.
   */
  public record Preempted(long grantBytes) implements FragmentOutcome {}

  /** An error, with the peers that caused it or that the worker lost during the attempt. */
  public record Failed(
      SqlState sqlState, String message, @Nullable ErrorDetail detail, List<String> lostNodeIds)
      implements FragmentOutcome {}

  /**
   * Tells the coordinator that worker {@code nodeId} lost its session with {@code peerId}, and with
   * it perhaps messages of an attempt. The worker may already have replied {@link Completed}.
   */
  @MessageId("query.report_lost_peer")
  public record ReportLostPeer(long attemptId, String nodeId, String peerId, String message)
      implements Request<Void> {}

  /** Asks a worker for the unstarted splits of one of its tasks. */
  @MessageId("query.get_backlog")
  public record GetBacklog(long queryId, long attemptId, QueueId queueId)
      implements Request<Backlog> {}

  /** Takes unstarted splits of a task. The sender must run them, or fail the attempt. */
  @MessageId("query.steal_splits")
  public record StealSplits(
      long queryId, long attemptId, QueueId queueId, int thiefTask, Backlog thief)
      implements Request<List<PlacedSplit>> {}

  /** Asks for the progress of an attempt. It fails until the worker has started the attempt. */
  @MessageId("query.get_progress")
  public record GetProgress(long queryId, long attemptId, int scoreCount)
      implements Request<WorkerProgress> {}

  /**
   * One worker's part of an attempt so far.
   *
   * @param diskBusySeconds how long its busiest disk has worked for the attempt
   * @param diskBytesPerSecond the latest sequential rate of its disks together; 0 if unknown
   * @param bestScores up to the requested number, if the fragment has a {@link TopThreshold}
   * @param hasLoadDemand whether loads that have preempted a query on it still need the memory
   */
  public record WorkerProgress(
      FragmentProgress counters,
      double diskBusySeconds,
      double diskBytesPerSecond,
      long[] bestScores,
      boolean hasLoadDemand) {}

  /** Asks for the measurements of an attempt that has started and is not aborted. */
  @MessageId("query.get_report")
  public record GetReport(long queryId, long attemptId) implements Request<WorkerReport> {}

  /** Gives a worker the {@link TopThreshold} that the scores of all workers justify. */
  @MessageId("query.raise_threshold")
  public record RaiseThreshold(long queryId, long attemptId, long score) implements Request<Void> {}

  /** Has a worker whose disks lag read the rest of an attempt's scans from the other replicas. */
  @MessageId("query.read_from_replicas")
  public record ReadFromReplicas(long queryId, long attemptId) implements Request<Void> {}

  /**
   * Returns rows of a small table as the payload, once the worker has started the attempt.
   *
   * @param isWholeTable if false, only the rows of the buckets that the worker's tasks scan
   */
  @MessageId("query.read_table_copy")
  public record ReadTableCopy(
      long queryId, long attemptId, String coordinatorId, long tableId, boolean isWholeTable)
      implements Request<Void> {}

  /** Returns one block of a task's output as the payload. */
  @MessageId("query.read_block")
  public record ReadBlock(long queryId, long attemptId, int task, int index)
      implements Request<Void> {}

  /**
   * Sends the columns {@code columnIndexes} of a task's output, whose columns have {@code types},
   * to the replicas of a load.
   */
  @MessageId("query.load_output")
  public record LoadOutput(
      long queryId,
      long attemptId,
      int task,
      List<DataType> types,
      int[] columnIndexes,
      LoadTarget target,
      MultisetHash.@Nullable Scheme hashScheme)
      implements Request<LoadedRows> {}

  /**
   * Like {@link LoadOutput}, but uploads the rows as files, on at most {@code maxLaneCount} lanes.
   */
  @MessageId("query.export_output")
  public record ExportOutput(
      long queryId,
      long attemptId,
      int task,
      List<DataType> types,
      int[] columnIndexes,
      ExportTarget target,
      int maxLaneCount)
      implements Request<ExportedFiles> {}

  /** What writers sent to a load, with the rows' hashes if it has a label. */
  public record LoadedRows(WriteSummary summary, MultisetHash.Sums sums) {
    public LoadedRows merge(LoadedRows other) {
      return new LoadedRows(summary.merge(other.summary), sums.add(other.sums));
    }
  }

  /** Appends the payload to the mirror of a task's output. */
  @MessageId("query.mirror_block")
  public record MirrorBlock(
      long queryId, long attemptId, int task, double residentFraction, String coordinatorId)
      implements Request<Void> {}

  /**
   * Writes the payload to disk as the next block of task 0, with {@code mirrorId} as the query and
   * attempt identifier. Fails with DISK_FULL if temporary files exceed the worker's free space.
   */
  @MessageId("query.mirror_result_chunk")
  public record MirrorResultChunk(long mirrorId) implements Request<Void> {}

  /** Stops an attempt, drops its output, and replies once its memory is free. */
  @MessageId("query.abort_attempt")
  public record AbortAttempt(long queryId, long attemptId) implements Request<Void> {}

  /** Raises the rank of a running query, because another one has overtaken it. */
  @MessageId("query.demote_query")
  public record DemoteQuery(long queryId, QueryPriority priority) implements Request<Void> {}

  /** Stops a query and releases everything that the worker holds for it. */
  @MessageId("query.end_query")
  public record EndQuery(long queryId) implements Request<Void> {}

  /** Asks a coordinator whether it still runs a query, in case its {@link EndQuery} was lost. */
  @MessageId("query.check_query")
  public record CheckQuery(long queryId) implements Request<Boolean> {}
}
