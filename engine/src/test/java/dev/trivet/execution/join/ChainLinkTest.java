package dev.trivet.execution.join;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BatchSink;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.Domain;
import dev.trivet.columnar.Field;
import dev.trivet.columnar.LongVector;
import dev.trivet.execution.LaneTeam;
import dev.trivet.execution.TestOperatorContext;
import dev.trivet.plan.Column;
import dev.trivet.plan.Expression.Constant;
import dev.trivet.plan.JoinType;
import dev.trivet.plan.PlanNode.Join;
import dev.trivet.plan.PlanNode.JoinKey;
import dev.trivet.plan.PlanNode.Values;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ChainLinkTest {
  private static final int KEY_COUNT = 30_000;

  @ParameterizedTest
  @CsvSource({"5, false, 6000", "5, true, 6000", "2, false, 0"})
  void nextJoinDropsTheUnmatchedRows(int divisor, boolean spills, int expectedDeferredCount) {
    List<Long> output = new ArrayList<>();
    AtomicInteger deferredCount = new AtomicInteger();
    TestOperatorContext context = new TestOperatorContext(1000, spills ? 100_000 : 1 << 30);
    BatchSink consumer = openProber(3, context, null, collectKeys(output));
    BatchSink producer =
        openProber(
            divisor,
            new TestOperatorContext(1000, 1 << 30),
            new ChainLink(0, 0.6, deferredCount::addAndGet),
            consumer);
    pushKeys(LongStream.range(0, KEY_COUNT), producer);
    assertThat(output.stream().sorted().toList())
        .isEqualTo(listKeys(divisor).filter(key -> key % 3 != 0).boxed().toList());
    assertThat(deferredCount).hasValue(expectedDeferredCount);
    assertThat(context.getSpillFileCount() > 0).isEqualTo(spills);
  }

  /** Returns the keys that are not multiples of {@code divisor}. */
  private static LongStream listKeys(int divisor) {
    return LongStream.range(0, KEY_COUNT).filter(key -> key % divisor != 0);
  }

  private static BatchSink openProber(
      int divisor, TestOperatorContext context, ChainLink link, BatchSink downstream) {
    Column left = new Column(0, "key", DataType.BIGINT);
    Column right = new Column(1, "key", DataType.BIGINT);
    Join join =
        new Join(
            1,
            JoinType.INNER,
            new Values(List.of(left), List.of()),
            new Values(List.of(right), List.of()),
            List.of(new JoinKey(left, right, false)),
            Constant.TRUE,
            List.of(left),
            null,
            List.of(),
            Join.NO_MEMORY_LIMIT);
    List<Field> fields = List.of(new Field(DataType.BIGINT, Domain.ofRange(false, 0, KEY_COUNT)));
    JoinSpec spec = new JoinSpec(join, fields, fields);
    CompletableFuture<BuildSide> build = new CompletableFuture<>();
    pushKeys(listKeys(divisor), JoinBuilder.create(spec, context, 1, build::complete).getFirst());
    return new ProbeGroup(spec, build.join(), context, new LaneTeam(1), link)
        .openProber(downstream);
  }

  private static void pushKeys(LongStream keys, BatchSink sink) {
    long[] values = keys.toArray();
    sink.accept(new Batch(values.length, new LongVector(values, null)));
    sink.finish();
  }

  private static BatchSink collectKeys(List<Long> output) {
    return new BatchSink() {
      @Override
      public void accept(Batch batch) {
        LongVector keys = (LongVector) batch.getColumn(0);
        for (int row = 0; row < batch.rowCount(); row++) {
          output.add(keys.isNull(row) ? -1 : keys.values()[row]);
        }
      }

      @Override
      public void finish() {}
    };
  }
}
