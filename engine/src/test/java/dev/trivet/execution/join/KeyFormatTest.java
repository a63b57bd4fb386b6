package dev.trivet.execution.join;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.Bytes;
import dev.trivet.columnar.BytesVector;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.Domain;
import dev.trivet.columnar.Field;
import dev.trivet.columnar.LongVector;
import dev.trivet.plan.Column;
import dev.trivet.plan.Expression.Constant;
import dev.trivet.plan.JoinType;
import dev.trivet.plan.PlanNode;
import dev.trivet.plan.PlanNode.Join;
import dev.trivet.plan.PlanNode.JoinKey;
import dev.trivet.plan.PlanNode.Values;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class KeyFormatTest {
  @Test
  void keyThatChangesLeastBecomesMostSignificantAlsoIfItIsNull() {
    DataType wideDecimal = DataType.decimal(38, 0);
    List<Column> columns =
        List.of(new Column(0, "amount", wideDecimal), new Column(1, "id", DataType.BIGINT));
    KeyFormat format =
        new KeyFormat(
            columns.stream().map(column -> new JoinKey(column, column, false)).toList(),
            List.of(
                new Field(wideDecimal, Domain.ofValues(true, List.of(new Bytes(new byte[] {1})))),
                new Field(DataType.BIGINT, Domain.ofRange(false, 0, 9))),
            new boolean[2],
            KeyFormat.MAX_CODE_BITS);
    Batch batch =
        new Batch(
            2,
            new BytesVector(new byte[0], new int[3], new boolean[] {true, true}),
            new LongVector(new long[] {1, 2}, null));
    assertThat(format.orderExactKeys(batch, new int[] {0, 1})).containsExactly(1, 0);
  }

  @Test
  void ascendingKeyBecomesMostSignificantAlthoughItChangesMost() {
    List<Column> columns =
        List.of(new Column(0, "order_id", DataType.BIGINT), new Column(1, "line", DataType.BIGINT));
    KeyFormat format =
        new KeyFormat(
            columns.stream().map(column -> new JoinKey(column, column, false)).toList(),
            Collections.nCopies(2, new Field(DataType.BIGINT, Domain.ofRange(false, 0, 9))),
            new boolean[2],
            KeyFormat.MAX_CODE_BITS);
    Batch batch =
        new Batch(
            4,
            new LongVector(new long[] {1, 3, 5, 8}, null),
            new LongVector(new long[] {2, 1, 1, 3}, null));

    assertThat(format.orderExactKeys(batch, new int[] {0, 1})).containsExactly(1, 0);
  }

  @Test
  void attributeOfADateBecomesMostSignificantAlthoughItChangesMost() {
    Column date = new Column(0, "date", DataType.DATE);
    Column store = new Column(1, "store", DataType.BIGINT);
    Column calendarDate = new Column(2, "date", DataType.DATE);
    Column week = new Column(3, "week", DataType.BIGINT);
    Column buildWeek = new Column(4, "week", DataType.BIGINT);
    Column buildStore = new Column(5, "store", DataType.BIGINT);
    Join probe =
        createJoin(
            new Values(List.of(date, store), List.of()),
            List.of(calendarDate, week),
            List.of(new JoinKey(date, calendarDate, false)),
            List.of(week, store));
    Join join =
        createJoin(
            probe,
            List.of(buildWeek, buildStore),
            List.of(new JoinKey(week, buildWeek, false), new JoinKey(store, buildStore, false)),
            List.of(store));
    List<Field> fields =
        Collections.nCopies(2, new Field(DataType.BIGINT, Domain.ofRange(false, 0, 9)));
    Batch batch =
        new Batch(2, new LongVector(new long[] {1, 2}, null), new LongVector(new long[2], null));
    assertThat(new JoinSpec(join, fields, fields).keyFormat.orderExactKeys(batch, new int[] {0, 1}))
        .containsExactly(1, 0);
  }

  private static Join createJoin(
      PlanNode left, List<Column> rightColumns, List<JoinKey> keys, List<Column> outputs) {
    return new Join(
        1,
        JoinType.INNER,
        left,
        new Values(rightColumns, List.of()),
        keys,
        Constant.TRUE,
        outputs,
        null,
        List.of(),
        Join.NO_MEMORY_LIMIT);
  }
}
