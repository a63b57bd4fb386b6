package dev.trivet.benchmark.faults;

import dev.trivet.io.message.Request;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A cluster that a schedule can strike. Closing it stops its nodes. */
public interface FaultTarget extends AutoCloseable {
  /** Returns the libpq URL, whose hosts are in the order of {@link #getCoordinatorIds}. */
  String getUrl();

  List<String> getCoordinatorIds();

  List<String> getWorkerIds();

  default List<String> getNodeIds() {
    return Stream.concat(getCoordinatorIds().stream(), getWorkerIds().stream()).toList();
  }

  default Set<String> getPeerIds(String nodeId) {
    return getNodeIds().stream().filter(id -> !id.equals(nodeId)).collect(Collectors.toSet());
  }

  List<Path> getDataDirectories(String nodeId);

  Duration getFailureTimeout();

  void killNode(String nodeId);

  /** Starts a stopped node, and returns without waiting for it. */
  void startNode(String nodeId);

  void setFrozen(String nodeId, boolean frozen);

  /** Calls a node over a path that no injected fault cuts. */
  <R> R call(String nodeId, Request<R> request);

  /** Describes the threads and descriptors that an idle cluster should not have. */
  List<String> findLeakedHandles();

  @Override
  void close();
}
