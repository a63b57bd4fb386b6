package dev.trivet.execution.aggregation;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BatchReader;
import dev.trivet.columnar.BatchSink;
import dev.trivet.columnar.Field;
import dev.trivet.execution.OperatorContext;
import dev.trivet.execution.SpillFile;
import dev.trivet.plan.PlanNode;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An aggregate that emits each group once.
 *
 * <p>When its memory runs out it admits no more groups. Rows of the admitted groups are still
 * aggregated, and all others are spilled by hash partition. Each partition is then aggregated in
 * the same way. Every level completes at least one batch of groups, so the recursion ends.
 */
final class FinalAggregation implements BatchSink {
  private final PlanNode.Aggregate node;
  private final List<Field> fields;
  private final OperatorContext context;
  private final BatchSink downstream;
  private final int level;
  private @Nullable GroupStates states;
  private @Nullable SpillPartitions partitions;

  FinalAggregation(
      PlanNode.Aggregate node,
      List<Field> fields,
      OperatorContext context,
      BatchSink downstream,
      int level) {
    this.node = node;
    this.fields = fields;
    this.context = context;
    this.downstream = downstream;
    this.level = level;
  }

  @Override
  public void accept(Batch batch) {
    GroupStates groups = getStates();
    if (partitions == null && !groups.tryReserve(batch.rowCount())) {
      partitions =
          new SpillPartitions(Field.getTypes(fields), level, groups.getReservedBytes(), context);
    }
    if (partitions == null) {
      groups.add(batch);
    } else {
      groups.addOrSpill(batch, partitions);
    }
  }

  @Override
  public void finish() {
    emitGroups();
    downstream.finish();
  }

  @Override
  public boolean needsInput() {
    return downstream.needsInput();
  }

  private GroupStates getStates() {
    if (states == null) {
      states = new GroupStates(node, fields, GroupIndex.MAX_GROUP_COUNT, context);
      if (node.keys().isEmpty()) {
        states.addGlobalGroup();
      }
    }
    return states;
  }

  private void emitGroups() {
    List<SpillFile> files = partitions == null ? List.of() : partitions.finish();
    if (states != null || node.keys().isEmpty()) {
      try (GroupStates groups = getStates()) {
        groups.emit(downstream);
      }
      states = null;
    }
    for (SpillFile file : files) {
      FinalAggregation partition =
          new FinalAggregation(node, fields, context, downstream, level + 1);
      try (file;
          BatchReader reader = file.openReader()) {
        reader.transferTo(partition);
      }
      partition.emitGroups();
    }
  }
}
