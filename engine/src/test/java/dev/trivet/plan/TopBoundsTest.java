package dev.trivet.plan;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.columnar.DataType;
import dev.trivet.columnar.Domain;
import dev.trivet.plan.Expression.Call;
import dev.trivet.plan.Expression.Coalesce;
import dev.trivet.plan.Expression.Constant;
import dev.trivet.plan.PlanNode.Exchange;
import dev.trivet.plan.PlanNode.Join;
import dev.trivet.plan.PlanNode.JoinKey;
import dev.trivet.plan.PlanNode.Project;
import dev.trivet.plan.PlanNode.Scan;
import dev.trivet.plan.PlanNode.ScanColumn;
import dev.trivet.plan.PlanNode.Sort;
import java.util.List;
import org.junit.jupiter.api.Test;

class TopBoundsTest {
  private final ColumnAllocator allocator = new ColumnAllocator();

  /** The first bound arises in a projection, which filters no rows, so only the lookup has it. */
  @Test
  void lookupThatPrunesItsPendingRowsIsAffected() {
    Scan sales = createScan();
    Column key = sales.outputs().getFirst();
    Column amount = allocator.allocate("amount", DataType.INTEGER);
    List<Column> columns = List.of(key, amount);
    Expression unbounded = new Coalesce(List.of(key, Constant.ofLong(DataType.INTEGER, 1)));
    Routing.Hash hash =
        new Routing.Hash(List.of(key), Routing.Owners.SCAN_TASKS, 4, true, List.of(), false);
    Exchange requests =
        new Exchange(
            1,
            new Project(sales, columns, List.of(key, unbounded)),
            new Routing.Lookup(hash, 1, false));
    Join lookup = createJoin(2, requests, createScan(), columns);
    Scan bonuses = createScan();
    Column bonus = bonuses.outputs().getFirst();
    Column score = allocator.allocate("score", DataType.INTEGER);
    Project scores =
        new Project(
            createJoin(3, lookup, bonuses, List.of(amount, bonus)),
            List.of(score),
            List.of(new Call("+", List.of(amount, bonus), DataType.INTEGER)));

    TopBounds top =
        TopBounds.find(new Sort(scores, List.of(new SortKey(score, true, false)), 0, 10))
            .orElseThrow();

    assertThat(top.exchangeBounds()).containsKey(requests.id());
    assertThat(top.affects(lookup)).isTrue();
    assertThat(top.affects(sales)).isFalse();
  }

  private Scan createScan() {
    Column column = allocator.allocate("id", DataType.INTEGER);
    ScanColumn stored = new ScanColumn(column, 0, Domain.ofRange(false, 0, 100));
    return new Scan(1, "t", List.of(stored), Constant.TRUE, List.of(), List.of(column));
  }

  private static Join createJoin(int id, PlanNode left, PlanNode right, List<Column> outputs) {
    JoinKey key = new JoinKey(left.outputs().getFirst(), right.outputs().getFirst(), false);
    return new Join(
        id,
        JoinType.INNER,
        left,
        right,
        List.of(key),
        Constant.TRUE,
        outputs,
        null,
        List.of(),
        Join.NO_MEMORY_LIMIT);
  }
}
