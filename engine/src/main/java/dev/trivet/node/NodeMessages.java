package dev.trivet.node;

import dev.trivet.io.control.NodeRates;
import dev.trivet.io.control.NodeResource;
import dev.trivet.io.message.MessageId;
import dev.trivet.io.message.Request;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The control messages of membership. None is charged to a link, so none waits behind data. */
public final class NodeMessages {
  private NodeMessages() {}

  /**
   * What stays the same for the life of a worker's process.
   *
   * @param followsCrash whether the previous process left a {@link CrashMarker}
   */
  public record WorkerDescription(
      NodeAddress address,
      long incarnation,
      int laneCount,
      int diskCount,
      long memoryBytes,
      boolean followsCrash) {}

  /**
   * From a worker to each coordinator. The first one registers the worker.
   *
   * @param clusterId that of the worker's data directories, 0 if they have none yet, or -1 if they
   *     have none but store loads
   * @param sequence increases, because calls may overtake each other
   * @param rates null until the worker has been calibrated
   * @param caughtUp the last value of {@link SetCaughtUp}, or false after a later absence
   * @param isWritable whether a disk can take new files
   * @param idle whether the next heartbeat may take {@link #IDLE_INTERVAL_COUNT} intervals
   * @param lastReply proves that the coordinator's messages reach the worker too
   */
  @MessageId("node.heartbeat")
  public record Heartbeat(
      WorkerDescription worker,
      long clusterId,
      long sequence,
      @Nullable NodeRates rates,
      boolean caughtUp,
      boolean isWritable,
      boolean idle,
      @Nullable HeartbeatReply lastReply)
      implements Request<HeartbeatReply> {
    /** At the full rate, 240 idle workers use more than two cores for heartbeats. */
    public static final int IDLE_INTERVAL_COUNT = 5;
  }

  /**
   * The time on one coordinator's failure detector.
   *
   * @param nanoTime the coordinator's clock; the echo extends its lease from that time on
   * @param absenceId names the last period in which its loads may have omitted the worker, or is 0
   */
  public record HeartbeatReply(
      long coordinatorIncarnation, long tick, long nanoTime, long absenceId) {}

  /** Any node answers it on its event loop, however busy its lanes are. */
  @MessageId("node.ping")
  public record Ping() implements Request<Boolean> {}

  /** From a worker that was told to stop, so that no query is blamed for its exit. */
  @MessageId("node.announce_shutdown")
  public record AnnounceShutdown(long incarnation) implements Request<Void> {}

  /**
   * Tells a worker that it belongs to the cluster, and where the other workers listen.
   *
   * @param minWindowBudgetBytes the smallest of their budgets for exchange messages
   */
  @MessageId("node.set_addresses")
  public record SetAddresses(List<WorkerDescription> workers, long minWindowBudgetBytes)
      implements Request<Void> {}

  /** Has a worker measure its rates: only once, unless {@code repeat} is set. */
  @MessageId("node.calibrate_worker")
  public record CalibrateWorker(String peerNodeId, boolean repeat) implements Request<NodeRates> {}

  /**
   * Has a worker measure one resource, and return the result. That never lowers the rate in its
   * heartbeats, so a noisy probe cannot cause further probes.
   *
   * @param linkPeerId the worker to probe the link against; null for other resources
   * @param mayRaiseRate whether a higher result replaces the rate in its heartbeats
   */
  @MessageId("node.probe_rate")
  public record ProbeRate(NodeResource resource, @Nullable String linkPeerId, boolean mayRaiseRate)
      implements Request<Double> {}

  /** The catalog leader's verdict on whether a worker has every section that it should. */
  @MessageId("node.set_caught_up")
  public record SetCaughtUp(long roundId, boolean caughtUp) implements Request<Void> {}

  /** Asks any coordinator to have all workers measure their rates again, at the same time. */
  @MessageId("node.measure_rates")
  public record MeasureRates() implements Request<Void> {}

  /** Asks a worker what it holds for queries and loads. */
  @MessageId("node.get_worker_usage")
  public record GetWorkerUsage() implements Request<WorkerUsage> {}

  /** Asks a worker how much of its disks some loads take. */
  @MessageId("node.measure_loads")
  public record MeasureLoads(List<Long> loadIds) implements Request<LoadSpace> {}

  /** {@code loadBytes} includes the staged rows. */
  public record LoadSpace(long loadBytes, long freeBytes) {}

  /** All zero on an idle worker. {@code reservedBytes} leaves out the buffer cache. */
  public record WorkerUsage(int queryCount, long temporaryBytes, long reservedBytes) {}

  /** Asks a coordinator for its own view of the cluster. It answers without a quorum. */
  @MessageId("node.get_status")
  public record GetStatus() implements Request<ClusterStatus> {}

  /** Asks a coordinator why the workers may not tolerate the loss of a rack. It needs no quorum. */
  @MessageId("node.get_placement_warnings")
  public record GetPlacementWarnings() implements Request<PlacementWarnings> {}

  /** The reply to {@link GetPlacementWarnings}. */
  public record PlacementWarnings(List<String> messages) {}

  /**
   * One coordinator's view.
   *
   * @param state the coordinator's own: {@code READY} or {@code CATCHING_UP}
   * @param workers the workers that have registered with it, by node id
   * @param declaredFailureCount how often it has declared a worker failed since its start
   * @param stallCount how often its queries have begun to avoid a worker that did not answer
   */
  public record ClusterStatus(
      NodeState state,
      boolean leader,
      int sqlPort,
      Map<String, NodeState> workers,
      long declaredFailureCount,
      long stallCount,
      @Nullable String rack) {}
}
