package dev.trivet.execution.pipeline;

import dev.trivet.columnar.BatchSink;
import dev.trivet.columnar.Field;
import dev.trivet.columnar.RowLayout;
import dev.trivet.execution.OperatorContext;
import dev.trivet.execution.aggregation.AggregateFunctions;
import dev.trivet.execution.aggregation.AggregationOperator;
import dev.trivet.execution.partition.PartitionSink;
import dev.trivet.execution.partition.PartitionedInput;
import dev.trivet.execution.window.WindowOperator;
import dev.trivet.plan.Column;
import dev.trivet.plan.PlanNode.Aggregate;
import dev.trivet.plan.PlanNode.Unary;
import dev.trivet.plan.PlanNode.Window;
import dev.trivet.plan.RuntimeChoices;
import dev.trivet.plan.RuntimeChoices.Choice;
import java.util.Arrays;
import java.util.List;

/** The final aggregates or windows of a task's lanes, behind one {@link PartitionedInput}. */
final class PartitionedOperators {
  /** A hash table is a third full on average. */
  private static final int SLOT_BYTES_PER_GROUP = 3 * Long.BYTES;

  /** Arrays that grow by doubling are two thirds full on average. */
  private static final int WORD_BYTES = 12;

  private static final int STRING_BYTES = 48;

  /** The capacity of the buffers in which a large aggregate reorders unpartitioned input. */
  private static final int DELAYED_ROWS_PER_GROUP = 3;

  private final Unary node;
  private final List<Field> fields;
  private final OperatorContext context;
  private final PartitionedInput input;

  PartitionedOperators(Unary node, List<Field> fields, int laneCount, OperatorContext context) {
    this.node = node;
    this.fields = fields;
    this.context = context;
    input =
        new PartitionedInput(
            fields, findKeyIndexes(node), estimateGroupBytes(node, fields), laneCount, context);
  }

  /** Returns whether {@code node} combines rows by keys, of which {@code fields} allow many. */
  static boolean canPartition(Unary node, List<Field> fields, RuntimeChoices choices) {
    return !getKeys(node).isEmpty()
        && choices.allows(Choice.RADIX_PARTITIONS)
        && (choices.forces(Choice.RADIX_PARTITIONS)
            || holdsAllRows(node)
            || (mayBufferInput(node)
                && !AggregationOperator.hasFewGroups(getKeyFields(node, fields))));
  }

  static List<Column> getKeys(Unary node) {
    return switch (node) {
      case Aggregate aggregate when !aggregate.partial() -> aggregate.keys();
      case Window window -> window.partitionKeys();
      default -> List.of();
    };
  }

  /** Opens one lane's input. {@code fallback} leads to the operators of {@link #createOperator}. */
  BatchSink openInput(BatchSink fallback) {
    return input.openWriter(fallback);
  }

  /** Creates one lane's operator, which takes buffered partitions when its input ends. */
  BatchSink createOperator(BatchSink sink) {
    PartitionSink operator =
        node instanceof Aggregate aggregate
            ? AggregationOperator.createFinal(aggregate, fields, context, sink)
            : WindowOperator.create((Window) node, fields, context, sink);
    return new ForwardingSink(operator) {
      @Override
      public void finish() {
        input.readPartitions(operator);
        operator.finish();
      }
    };
  }

  private static boolean mayBufferInput(Unary node) {
    return !(node instanceof Aggregate aggregate) || aggregate.mayBufferInput();
  }

  private static boolean holdsAllRows(Unary node) {
    return node instanceof Aggregate aggregate
        ? aggregate.calls().stream()
            .anyMatch(call -> AggregateFunctions.needsAllRows(call.function()))
        : ((Window) node).rankLimit() == null;
  }

  private static long estimateGroupBytes(Unary node, List<Field> fields) {
    if (holdsAllRows(node)) {
      return PartitionedInput.HOLDS_ALL_ROWS;
    }
    long stateBytes =
        node instanceof Window window && window.rankLimit() != null
            ? window.rankLimit().maxRank() * estimateRowBytes(fields)
            : (long) WORD_BYTES * ((Aggregate) node).calls().size()
                + DELAYED_ROWS_PER_GROUP * estimateRowBytes(fields);
    return SLOT_BYTES_PER_GROUP + estimateRowBytes(getKeyFields(node, fields)) + stateBytes;
  }

  private static long estimateRowBytes(List<Field> fields) {
    RowLayout layout = new RowLayout(fields);
    return (long) WORD_BYTES * layout.getWordCount()
        + (long) STRING_BYTES * layout.getStringCount();
  }

  private static List<Field> getKeyFields(Unary node, List<Field> fields) {
    return Arrays.stream(findKeyIndexes(node)).mapToObj(fields::get).toList();
  }

  private static int[] findKeyIndexes(Unary node) {
    return Column.findIndexes(getKeys(node), node.input().outputs());
  }
}
