package dev.trivet.coordinator.transaction;

import dev.trivet.catalog.Change;
import dev.trivet.storage.statistics.SampleBudget;
import dev.trivet.storage.statistics.TableStatistics;
import dev.trivet.storage.table.ReplicaMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * A transaction's finished loads of one table and label. Each statement applies the staged changes
 * again, so without groups a batch of n INSERTs would merge statistics n squared times.
 */
final class LoadGroup {
  private final List<Load> loads = new ArrayList<>();
  private TableStatistics statistics;

  LoadGroup(Load firstLoad, TableStatistics statistics) {
    loads.add(firstLoad);
    this.statistics = statistics;
  }

  void addLoad(Load load, TableStatistics loadStatistics) {
    loads.add(load);
    statistics = statistics.merge(loadStatistics);
  }

  /** Keeps the samples of a transaction's {@code groups} within what one entry may carry. */
  static void limitSamples(List<LoadGroup> groups) {
    SampleBudget.limitSamples(
        groups, group -> group.statistics, (group, shrunk) -> group.statistics = shrunk);
  }

  Change createChange() {
    Map<Long, ReplicaMap> replicaMaps = new TreeMap<>();
    loads.forEach(load -> replicaMaps.put(load.getReplicaMap().id(), load.getReplicaMap()));
    return new Change.CommitLoads(
        loads.stream().map(Load::getRecord).toList(),
        loads.stream().map(Load::getStoredLoad).toList(),
        List.copyOf(replicaMaps.values()),
        statistics);
  }
}
