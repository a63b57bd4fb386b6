package dev.trivet.coordinator.membership;

import dev.trivet.node.NodeMessages.WorkerDescription;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import java.util.function.Predicate;

/** The workers as this coordinator sees them. */
public interface Membership {
  /** Ends a listener's registration. */
  interface Subscription extends AutoCloseable {
    @Override
    void close();
  }

  /**
   * Blocks, for at most the failure timeout, while a worker may be missing only because this
   * coordinator has just started or was itself cut off. Otherwise returns at once.
   */
  default void awaitStableView() {}

  /**
   * Sets the number of workers that a stable view has, and forgets the disconnected workers for
   * which {@code isUsed} is false, so that a retired one is not reported as down.
   */
  default void setMembers(int memberCount, Predicate<String> isUsed) {}

  /** Sets the id by which workers are admitted. Until then, only those without one are. */
  default void setClusterId(long clusterId) {}

  /** Returns the connected workers that are not admitted because their files name no cluster. */
  default List<WorkerDescription> getUnidentifiedWorkers() {
    return List.of();
  }

  /** Admits one of {@link #getUnidentifiedWorkers}, or marks it as foreign until the next call. */
  default void identifyWorker(WorkerDescription worker, boolean isForeign) {}

  /**
   * Calls {@code listener}, which must not block, for each heartbeat that echoes a reply of this
   * process: with the worker's id, and the {@link System#nanoTime} of that reply.
   */
  default void setEchoListener(ObjLongConsumer<String> listener) {}

  /** Returns every worker that has registered since this coordinator started, by node id. */
  List<WorkerStatus> getWorkers();

  Optional<WorkerStatus> findWorker(String nodeId);

  /** Returns the workers that are up, and those that only {@link #reportSuspect} excludes. */
  Set<String> getAdmittedIds();

  default boolean isUp(String nodeId) {
    return findWorker(nodeId).filter(WorkerStatus::isUp).isPresent();
  }

  default List<WorkerStatus> getUpWorkers() {
    return getWorkers().stream().filter(WorkerStatus::isUp).toList();
  }

  /**
   * Calls {@code listener}, which must not block, with the last status of each worker that stops
   * being up or is replaced by a new incarnation. Subscribe before reading {@link #getUpWorkers},
   * so that no failure falls between the two.
   */
  Subscription addFailureListener(Consumer<WorkerStatus> listener);

  /** Returns the workers that are up and {@linkplain WorkerStatus#isDegraded degraded}. */
  default Set<String> getDegradedIds() {
    return Set.of();
  }

  /**
   * Returns the workers that new rows should avoid: the degraded ones, and those without a writable
   * disk.
   */
  default Set<String> getAvoidedIds() {
    return getDegradedIds();
  }

  /** Calls {@code listener}, which must not block, whenever a resource of a worker is degraded. */
  default Subscription addDegradationListener(Consumer<WorkerStatus> listener) {
    return () -> {};
  }

  /** Has all slow workers measure their low rates again soon, which degraded ones always do. */
  default void refreshLowRates() {}

  /** Returns how often a worker has stopped being up since this coordinator started. */
  long getDeclaredFailureCount();

  /**
   * Marks a worker unreachable although its heartbeats may still arrive, because its data path has
   * failed. It stays so for a while, longer after each repeated report.
   */
  void reportSuspect(String nodeId, String reason);
}
