package dev.trivet.catalog;

import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * The removal versions that workers have durably stored. A worker that reports a lower one than it
 * has confirmed runs on a restored disk.
 *
 * @param version what a worker must have in order to accept the removal version of a later commit
 * @param nodeIds the workers that have confirmed {@code version}
 * @param earlierVersions by node id, the last version that each other worker has confirmed
 * @param targetVersion the last entry that removed loads, or that confirmed a start with loads
 * @param lastRemovalVersion the last entry that removed loads
 */
public record RemovalState(
    long version,
    List<String> nodeIds,
    Map<String, Long> earlierVersions,
    long targetVersion,
    Long lastRemovalVersion) {
  public static final RemovalState NONE = new RemovalState(0, List.of(), Map.of(), 0, 0L);

  public RemovalState {
    targetVersion = Math.max(targetVersion, version);
    // A snapshot of format 5 has only this upper bound.
    lastRemovalVersion = Objects.requireNonNullElse(lastRemovalVersion, targetVersion);
  }

  /** Returns the last version that the worker has confirmed, or 0. */
  public long getConfirmedVersion(String nodeId) {
    return nodeIds.contains(nodeId) ? version : earlierVersions.getOrDefault(nodeId, 0L);
  }

  /** Returns the highest version that any of {@code workerIds} has confirmed, or 0. */
  public long findMaxConfirmedVersion(Collection<String> workerIds) {
    return workerIds.stream().mapToLong(this::getConfirmedVersion).max().orElse(0);
  }

  /** Returns the highest version that any worker, also a retired one, has confirmed, or 0. */
  public long findMaxConfirmedVersion() {
    return nodeIds.isEmpty() ? findMaxConfirmedVersion(earlierVersions.keySet()) : version;
  }

  RemovalState withRemoval(long entryVersion) {
    return new RemovalState(version, nodeIds, earlierVersions, entryVersion, entryVersion);
  }

  RemovalState withStart(long entryVersion) {
    return new RemovalState(version, nodeIds, earlierVersions, entryVersion, lastRemovalVersion);
  }

  RemovalState withConfirmation(Change.ConfirmRemoval confirmation) {
    Map<String, Long> versions = new HashMap<>(earlierVersions);
    nodeIds.forEach(nodeId -> versions.put(nodeId, version));
    confirmation.nodeIds().forEach(id -> versions.merge(id, confirmation.version(), Math::max));
    long newVersion = Math.max(version, confirmation.version());
    List<String> currentIds =
        versions.entrySet().stream()
            .filter(confirmed -> confirmed.getValue() == newVersion)
            .map(Map.Entry::getKey)
            .sorted()
            .toList();
    currentIds.forEach(versions::remove);
    // A version above the target is no start's, so it is a removal's.
    long removalVersion = newVersion > targetVersion ? newVersion : lastRemovalVersion;
    return new RemovalState(
        newVersion, currentIds, Map.copyOf(versions), targetVersion, removalVersion);
  }
}
