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
import dev.trivet.plan.PlanNode.JoinKey;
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
            KeyFormat.MAX_CODE_BITS);
    Batch batch =
        new Batch(
            2,
            new BytesVector(new byte[0], new int[3], new boolean[] {true, true}),
            new LongVector(new long[] {1, 2}, null));
    assertThat(format.orderExactKeys(batch, new int[] {0, 1})).containsExactly(1, 0);
  }
}
