package dev.trivet.execution.window;

import dev.trivet.execution.MemoryReservation;
import dev.trivet.execution.OperatorContext;
import dev.trivet.execution.sort.RowCursor;
import dev.trivet.execution.sort.RowOrder;
import dev.trivet.plan.Column;
import dev.trivet.plan.PlanNode;
import dev.trivet.plan.SortKey;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A window's sorted rows. It owns the cursors and reservations of the functions that read them. */
final class SortedInput implements AutoCloseable {
  private final PlanNode.Window node;
  private final Supplier<RowCursor> cursorFactory;
  private final long rowCount;
  private final OperatorContext context;
  private final List<Runnable> releaseActions = new ArrayList<>();

  SortedInput(
      PlanNode.Window node,
      Supplier<RowCursor> cursorFactory,
      long rowCount,
      OperatorContext context) {
    this.node = node;
    this.cursorFactory = cursorFactory;
    this.rowCount = rowCount;
    this.context = context;
  }

  static RowOrder getSortOrder(PlanNode.Window node) {
    return createOrder(node, node.order().size());
  }

  /** Returns the prefix of the sort order in which exactly the peers are equal. */
  private static RowOrder getPeerOrder(PlanNode.Window node) {
    return createOrder(node, node.order().size() - node.calls().getFirst().frame().tieKeyCount());
  }

  private static RowOrder createOrder(PlanNode.Window node, int sortKeyCount) {
    return RowOrder.of(
        Stream.concat(getPartitionKeys(node), node.order().stream().limit(sortKeyCount)).toList(),
        node.input().outputs());
  }

  List<Column> getColumns() {
    return node.input().outputs();
  }

  List<SortKey> getOrder() {
    return node.order();
  }

  long getRowCount() {
    return rowCount;
  }

  int getBatchRowCount() {
    return (int) Math.clamp(rowCount, 1L, context.getBatchRowCount());
  }

  void checkpoint() {
    context.checkpoint();
  }

  /** Returns the rows, or null if they have spilled. */
  RowCursor.@Nullable InMemory findResidentRows() {
    return cursorFactory instanceof RowCursor.InMemory rows ? rows : null;
  }

  RowCursor openCursor() {
    RowCursor cursor = cursorFactory.get();
    releaseActions.add(cursor::close);
    return cursor;
  }

  MemoryReservation createReservation() {
    MemoryReservation reservation = context.createReservation();
    releaseActions.add(reservation::close);
    return reservation;
  }

  RunScanner scanPartitions() {
    return new RunScanner(this, RowOrder.of(getPartitionKeys(node).toList(), getColumns()));
  }

  RunScanner scanPeerGroups() {
    return new RunScanner(this, getPeerOrder(node));
  }

  @Override
  public void close() {
    releaseActions.forEach(Runnable::run);
  }

  private static Stream<SortKey> getPartitionKeys(PlanNode.Window node) {
    return node.partitionKeys().stream().map(column -> new SortKey(column, false, false));
  }
}
