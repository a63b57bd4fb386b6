package dev.trivet.worker;

import dev.trivet.execution.MemoryReservation;
import dev.trivet.execution.OperatorContext;
import dev.trivet.plan.PlanNode;
import dev.trivet.plan.PlanNode.Scan;
import dev.trivet.plan.PlanNode.ScanColumn;
import dev.trivet.plan.Plans;
import dev.trivet.plan.RuntimeChoices.Choice;
import dev.trivet.storage.scan.SharedReads;
import java.util.HashMap;
import java.util.Map;

/** Finds the table columns that several scans of a fragment read. */
final class RepeatedScans {
  private RepeatedScans() {}

  /**
   * Returns a registry for each table with such a column, by table id. The copies of one table take
   * at most {@code maxBytes}, and only memory that is otherwise unused.
   */
  static Map<Long, SharedReads> createSharedReads(
      PlanNode root, OperatorContext context, long maxBytes) {
    if (!context.getChoices().allows(Choice.SHARED_READS)) {
      return Map.of();
    }
    Map<Long, Map<Integer, Integer>> scanCounts = new HashMap<>();
    Map<Long, SharedReads> registries = new HashMap<>();
    for (Scan scan : Plans.findNodes(root, Scan.class)) {
      Map<Integer, Integer> counts =
          scanCounts.computeIfAbsent(scan.tableId(), _ -> new HashMap<>());
      for (ScanColumn column : scan.columns()) {
        if (counts.merge(column.storageIndex(), 1, Integer::sum) > 1) {
          registries.computeIfAbsent(
              scan.tableId(), _ -> createRegistry(counts, context.createReservation(), maxBytes));
        }
      }
    }
    return registries;
  }

  private static SharedReads createRegistry(
      Map<Integer, Integer> scanCounts, MemoryReservation memory, long maxBytes) {
    return new SharedReads(
        column -> scanCounts.getOrDefault(column, 0),
        bytes ->
            bytes < memory.getBytes()
                ? memory.tryResize(bytes)
                : bytes <= maxBytes && memory.tryResizeOptional(bytes));
  }
}
