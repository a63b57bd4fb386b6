package dev.trivet.worker;

import dev.trivet.execution.pipeline.SplitPeers;
import dev.trivet.execution.schedule.Backlog;
import dev.trivet.io.Clock;
import dev.trivet.io.Futures;
import dev.trivet.node.QueryMessages.GetBacklog;
import dev.trivet.node.QueryMessages.RunFragment;
import dev.trivet.node.QueryMessages.StealSplits;
import dev.trivet.plan.Split;
import dev.trivet.plan.SplitOrigin;
import dev.trivet.storage.table.ReplicaMap;
import dev.trivet.storage.table.StoredLoad;
import dev.trivet.storage.table.TableVersion;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Carries the steals of one attempt as calls between workers. */
record AttemptSplitPeers(FragmentService worker, WorkerQuery query, RunFragment request)
    implements SplitPeers {
  @Override
  public Clock getClock() {
    return worker.clock;
  }

  @Override
  public SplitOrigin getLocalOrigin() {
    return new SplitOrigin(
        worker.transport.getNodeId(),
        request.options().usesBufferCache() && worker.storage.hasMostlyCacheHits());
  }

  /** All tables have the same home replicas, which the largest load is most likely to be on. */
  @Override
  public boolean hasReplica(int task, Split split) {
    TableVersion table =
        Collections.max(
            request.tables(), Comparator.comparingLong(TableVersion::getStoredRowCount));
    if (table.loads().isEmpty()) {
      return false;
    }
    ReplicaMap map =
        table.getReplicaMap(
            Collections.max(table.loads(), Comparator.comparingLong(StoredLoad::rowCount)));
    int childCount = map.getBucketCount() / table.bucketCount();
    String nodeId = request.layout().taskNodeIds().get(task);
    return Arrays.stream(split.buckets())
        .anyMatch(bucket -> map.getReplicas(bucket * childCount).contains(nodeId));
  }

  @Override
  public void publishQueue(QueueId id, SharedQueue queue) {
    query.addSplitQueue(request.attemptId(), id, queue);
  }

  @Override
  public CompletableFuture<Backlog> pollBacklog(QueueId id) {
    return worker.transport.call(
        getNodeId(id), new GetBacklog(request.queryId(), request.attemptId(), id));
  }

  @Override
  public List<PlacedSplit> stealSplits(QueueId id, int thiefTask, Backlog thief) {
    var call = new StealSplits(request.queryId(), request.attemptId(), id, thiefTask, thief);
    return Futures.await(worker.transport.call(getNodeId(id), call));
  }

  private String getNodeId(QueueId id) {
    return request.layout().taskNodeIds().get(id.task());
  }
}
