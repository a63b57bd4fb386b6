package dev.trivet.optimizer.search;

import dev.trivet.optimizer.cost.Tasks;
import dev.trivet.plan.Column;
import dev.trivet.plan.Expression;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * Where a relation's rows are.
 *
 * @param keys for each column that the rows are hash-partitioned by, in hash order, the ids of the
 *     columns that equal it. Empty if the rows have no usable partitioning.
 * @param nullsScattered whether rows with a NULL key can be on any task
 * @param bucketLocal whether each bucket's rows can be computed from that bucket alone
 */
record Distribution(Tasks tasks, List<BitSet> keys, boolean nullsScattered, boolean bucketLocal) {
  static Distribution ofTasks(Tasks tasks) {
    return new Distribution(tasks, List.of(), false, false);
  }

  static BitSet getIds(Collection<Column> columns) {
    BitSet ids = new BitSet();
    columns.forEach(column -> ids.set(column.id()));
    return ids;
  }

  static List<BitSet> createKeys(List<Column> columns) {
    return columns.stream().map(column -> getIds(List.of(column))).toList();
  }

  boolean isSingle() {
    return tasks.isSingle();
  }

  /** Returns whether rows that agree on {@code columns}, NULLs included, are on the same task. */
  boolean keepsGroupsTogether(List<Column> columns) {
    BitSet ids = getIds(columns);
    return isSingle()
        || (!keys.isEmpty() && !nullsScattered && keys.stream().allMatch(ids::intersects));
  }

  /**
   * Returns this distribution with each key's ids replaced; a key without ids ends the
   * partitioning.
   */
  Distribution mapKeys(UnaryOperator<BitSet> mapper) {
    List<BitSet> mapped = keys.stream().map(mapper).toList();
    return mapped.stream().anyMatch(BitSet::isEmpty)
        ? ofTasks(tasks)
        : new Distribution(tasks, mapped, nullsScattered, bucketLocal);
  }

  /** Forgets the partitioning unless each key has a column among {@code usefulIds}. */
  Distribution retainIfUseful(BitSet usefulIds) {
    for (BitSet key : keys) {
      if (!key.intersects(usefulIds)) {
        return ofTasks(tasks);
      }
    }
    return this;
  }

  Distribution endBucketLocality() {
    return bucketLocal ? new Distribution(tasks, keys, nullsScattered, false) : this;
  }

  /**
   * Returns whether every later operator can do with this distribution what it can with {@code
   * other}.
   */
  boolean subsumes(Distribution other) {
    if (other.keys.isEmpty() && !other.isSingle()) {
      return tasks.taskCount() >= other.tasks.taskCount()
          && tasks.cpuFactor() <= other.tasks.cpuFactor() * 1.25;
    }
    return tasks.hasSameOwners(other.tasks)
        && (isSingle() || keys.equals(other.keys))
        && (!nullsScattered || other.nullsScattered)
        && (bucketLocal || !other.bucketLocal);
  }

  /**
   * Returns the ids of the {@code outputs} that every projection copies from one of {@code
   * inputIds}.
   */
  static BitSet findCopies(
      BitSet inputIds, List<Column> outputs, List<List<Expression>> projections) {
    BitSet outputIds = new BitSet();
    for (int index = 0; index < outputs.size(); index++) {
      int outputIndex = index;
      if (projections.stream()
          .allMatch(
              projection ->
                  projection.get(outputIndex) instanceof Column column
                      && inputIds.get(column.id()))) {
        outputIds.set(outputs.get(index).id());
      }
    }
    return outputIds;
  }
}
