package dev.trivet.execution.window;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.columnar.DataType;
import dev.trivet.execution.OperatorDriver;
import dev.trivet.execution.TestOperatorContext;
import dev.trivet.plan.Column;
import dev.trivet.plan.PlanNode;
import dev.trivet.plan.RankLimit;
import dev.trivet.plan.SortKey;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class RankFilterOperatorTest {
  private static final Column PART = new Column(0, "part", DataType.BIGINT);
  private static final Column VALUE = new Column(1, "value", DataType.TEXT);
  private static final List<Column> COLUMNS = List.of(PART, VALUE);

  @ParameterizedTest
  @EnumSource(RankLimit.Function.class)
  void keepsExactlyTheRowsWithinTheLimit(RankLimit.Function function) {
    Random random = new Random(1);
    for (int trial = 0; trial < 60; trial++) {
      int valueCount = 1 + random.nextInt(200);
      List<List<Object>> rows =
          Stream.generate(
                  () -> List.<Object>of(random.nextLong(9), "value-" + random.nextInt(valueCount)))
              .limit(random.nextInt(400))
              .toList();
      RankLimit limit = new RankLimit(function, 1 + trial % 3 * random.nextInt(20));
      int batchRowCount = 1 + random.nextInt(30);
      List<List<Object>> expected = selectRows(rows, limit);
      assertThat(filterRows(rows, limit, batchRowCount, 1 << 30))
          .containsExactlyInAnyOrderElementsOf(expected);
      assertThat(selectRows(filterRows(rows, limit, batchRowCount, 8000), limit))
          .containsExactlyInAnyOrderElementsOf(expected);
    }
  }

  @Test
  void dropsTheRowsOfAHotPartitionAmongDistinctOnes() {
    List<List<Object>> rows =
        LongStream.range(0, 200_000)
            .mapToObj(row -> List.<Object>of(row % 100 == 0 ? -1L : row, "value"))
            .toList();
    assertThat(filterRows(rows, new RankLimit(RankLimit.Function.ROW_NUMBER, 1), 2048, 1 << 30))
        .filteredOn(row -> row.getFirst().equals(-1L))
        .hasSizeLessThan(30);
  }

  private static List<List<Object>> selectRows(List<List<Object>> rows, RankLimit limit) {
    List<List<Object>> selected = new ArrayList<>();
    for (List<Object> row : rows) {
      Stream<List<Object>> preceding =
          rows.stream()
              .filter(
                  other ->
                      other.getFirst().equals(row.getFirst())
                          && ((String) other.getLast()).compareTo((String) row.getLast()) < 0);
      long precedingCount =
          switch (limit.function()) {
            case ROW_NUMBER -> preceding.count() + Collections.frequency(selected, row);
            case RANK -> preceding.count();
            case DENSE_RANK -> preceding.distinct().count();
          };
      if (precedingCount < limit.maxRank()) {
        selected.add(row);
      }
    }
    return selected;
  }

  private static List<List<Object>> filterRows(
      List<List<Object>> rows, RankLimit limit, int batchRowCount, long memoryBytes) {
    PlanNode.RankFilter node =
        new PlanNode.RankFilter(
            OperatorDriver.createInput(COLUMNS),
            List.of(PART),
            List.of(new SortKey(VALUE, false, false)),
            limit);
    TestOperatorContext context = new TestOperatorContext(batchRowCount, memoryBytes);
    return OperatorDriver.run(
        node,
        rows,
        context,
        sink ->
            RankFilterOperator.createPartial(
                node, OperatorDriver.createUnboundedFields(COLUMNS), context, sink));
  }
}
