package dev.trivet.execution.pipeline;

import dev.trivet.execution.schedule.Backlog;
import dev.trivet.io.Clock;
import dev.trivet.plan.Split;
import dev.trivet.plan.SplitOrigin;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** An attempt's access to the split queues of its other tasks. */
public interface SplitPeers {
  /** Names the queue of one task at one {@link dev.trivet.plan.StealSite}. */
  record QueueId(int nodeIndex, int rangeIndex, int task) {}

  /** A split, and where it is best read. */
  record PlacedSplit(Split split, SplitOrigin origin) {}

  /** What other tasks may ask of a queue. No method blocks. */
  interface SharedQueue {
    SharedQueue EMPTY =
        new SharedQueue() {
          @Override
          public Backlog getBacklog() {
            return Backlog.EMPTY;
          }

          @Override
          public List<PlacedSplit> grantSplits(int thiefTask, Backlog thief) {
            return List.of();
          }
        };

    Backlog getBacklog();

    List<PlacedSplit> grantSplits(int thiefTask, Backlog thief);
  }

  Clock getClock();

  /** Returns the origin of this worker's own splits. */
  SplitOrigin getLocalOrigin();

  /** Returns whether the worker of {@code task} stores most rows of {@code split}. */
  boolean hasReplica(int task, Split split);

  void publishQueue(QueueId id, SharedQueue queue);

  CompletableFuture<Backlog> pollBacklog(QueueId id);

  /**
   * Takes splits from a queue. The caller must run them or fail the attempt. It throws if the reply
   * is lost, since the splits may then be in no queue.
   */
  List<PlacedSplit> stealSplits(QueueId id, int thiefTask, Backlog thief);
}
