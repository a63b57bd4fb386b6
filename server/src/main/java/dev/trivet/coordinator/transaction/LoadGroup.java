package dev.trivet.coordinator.transaction;

import dev.trivet.catalog.Change;
import dev.trivet.storage.statistics.SampleBudget;
import dev.trivet.storage.statistics.StatisticsDetail;
import dev.trivet.storage.statistics.TableStatistics;
import dev.trivet.storage.table.ReplicaMap;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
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
  private long columnDetailBytes;

  LoadGroup(Load firstLoad, TableStatistics statistics) {
    loads.add(firstLoad);
    setStatistics(statistics);
  }

  void addLoad(Load load, TableStatistics loadStatistics) {
    loads.add(load);
    setStatistics(statistics.merge(loadStatistics));
  }

  /**
   * Keeps the samples of a transaction's {@code groups} within what one entry may carry, and their
   * column details within what the catalog would keep of them.
   */
  static void limitSamples(List<LoadGroup> groups) {
    SampleBudget.limitSamples(
        groups, group -> group.statistics, (group, shrunk) -> group.statistics = shrunk);
    limitColumnDetails(groups);
  }

  private static void limitColumnDetails(List<LoadGroup> groups) {
    StatisticsDetail detail = StatisticsDetail.COLUMNS;
    while (groups.stream().mapToLong(group -> group.columnDetailBytes).sum()
        > detail.getBudgetBytes()) {
      LoadGroup group = Collections.max(groups, Comparator.comparingDouble(LoadGroup::getDemand));
      group.setStatistics(detail.halve(group.statistics));
    }
  }

  private double getDemand() {
    return (double) columnDetailBytes / SampleBudget.getWeight(statistics);
  }

  private void setStatistics(TableStatistics newStatistics) {
    statistics = newStatistics;
    columnDetailBytes = StatisticsDetail.COLUMNS.getBytes(newStatistics);
  }

  TableStatistics getStatistics() {
    return statistics;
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
