package dev.trivet.execution.aggregation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.LongVector;
import dev.trivet.execution.OperatorDriver;
import dev.trivet.plan.Column;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class PartitionBuffersTest {
  private static final int ROW_COUNT = 50_000;

  @Test
  void shrinkingPassesOnOnlyTheExcessAndLosesNoRow() {
    List<Long> passedValues = new ArrayList<>();
    PartitionBuffers buffers =
        new PartitionBuffers(
            OperatorDriver.createUnboundedFields(List.of(new Column(0, "key", DataType.BIGINT))),
            64,
            100,
            (batch, _) ->
                LongStream.of(((LongVector) batch.getColumn(0)).values())
                    .limit(batch.rowCount())
                    .forEach(passedValues::add));
    addValues(buffers, 0);
    long maxBytes = buffers.getRetainedBytes() * 9 / 10;
    buffers.shrinkTo(maxBytes);
    assertThat(buffers.getRetainedBytes()).isLessThanOrEqualTo(maxBytes);
    assertThat(passedValues.size()).isBetween(1, ROW_COUNT / 8);

    addValues(buffers, ROW_COUNT);
    buffers.drain(1);
    assertThat(passedValues.stream().sorted().toList())
        .isEqualTo(LongStream.range(0, 2 * ROW_COUNT).boxed().toList());
  }

  private static void addValues(PartitionBuffers buffers, long firstValue) {
    long[] values = LongStream.range(firstValue, firstValue + ROW_COUNT).toArray();
    buffers.add(new Batch(ROW_COUNT, new LongVector(values, null)), values);
  }
}
