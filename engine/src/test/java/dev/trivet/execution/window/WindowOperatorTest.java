package dev.trivet.execution.window;

import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.columnar.DataType;
import dev.trivet.execution.OperatorDriver;
import dev.trivet.execution.TestOperatorContext;
import dev.trivet.plan.Column;
import dev.trivet.plan.Expression.Constant;
import dev.trivet.plan.PlanNode;
import dev.trivet.plan.SortKey;
import dev.trivet.plan.WindowCall;
import dev.trivet.plan.WindowCall.Bound;
import dev.trivet.plan.WindowCall.BoundKind;
import dev.trivet.plan.WindowCall.Frame;
import dev.trivet.plan.WindowCall.FrameUnit;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Compares every function, on random frames, with a model that scans the partition for each row.
 */
class WindowOperatorTest {
  private static final Column PARTITION = new Column(0, "partition", DataType.TEXT);
  private static final Column KEY = new Column(1, "key", DataType.INTEGER);
  private static final Column VALUE = new Column(2, "value", DataType.INTEGER);
  private static final Column TEXT = new Column(3, "text", DataType.TEXT);
  private static final Column THREE = new Column(4, "three", DataType.INTEGER);
  private static final List<Column> COLUMNS = List.of(PARTITION, KEY, VALUE, TEXT, THREE);

  /** A NULL key's distance from every other key, in the model. */
  private static final long NULL_DISTANCE = 1000;

  @ParameterizedTest
  @CsvSource({"1, 0", "3, 0", "4, 100000000", "16, 3000", "2048, 100000000"})
  void matchesModel(int batchRowCount, long memoryBytes) {
    Random random = new Random(batchRowCount);
    for (int trial = 0; trial < 100; trial++) {
      SortKey key = new SortKey(KEY, random.nextBoolean(), random.nextBoolean());
      Frame frame = createFrame(random);
      PlanNode.Window node =
          new PlanNode.Window(
              OperatorDriver.createInput(COLUMNS),
              List.of(PARTITION),
              List.of(key),
              createCalls(frame));
      List<List<Object>> rows = createRows(random);
      TestOperatorContext context = new TestOperatorContext(batchRowCount, memoryBytes);

      List<List<Object>> output =
          OperatorDriver.run(
              node,
              rows,
              context,
              sink ->
                  WindowOperator.create(
                      node, OperatorDriver.createUnboundedFields(COLUMNS), context, sink));

      assertThat(output)
          .map(row -> row.subList(0, COLUMNS.size()))
          .containsExactlyInAnyOrderElementsOf(rows);
      // The order of peers is unspecified, so the model follows the operator's.
      for (List<List<Object>> partition :
          output.stream().collect(groupingBy(row -> String.valueOf(row.getFirst()))).values()) {
        checkPartition(partition, key, frame);
      }
    }
  }

  private static void checkPartition(List<List<Object>> rows, SortKey key, Frame frame) {
    List<Long> keys =
        rows.stream().map(row -> getSortValue((Long) row.get(KEY.id()), key)).toList();
    assertThat(keys).isSorted();
    List<Long> distinctKeys = keys.stream().distinct().toList();
    List<Long> coordinates =
        switch (frame.unit()) {
          case ROWS -> IntStream.range(0, rows.size()).mapToObj(Long::valueOf).toList();
          case RANGE -> keys;
          case GROUPS -> keys.stream().map(value -> (long) distinctKeys.indexOf(value)).toList();
        };
    for (int i = 0; i < rows.size(); i++) {
      // NULL plus an offset is NULL, so such a bound falls on the row's peers.
      long offsetFactor =
          frame.unit() == FrameUnit.RANGE && rows.get(i).get(KEY.id()) == null ? 0 : 1;
      long low = coordinates.get(i) + getDistance(frame.start(), offsetFactor);
      long high = coordinates.get(i) + getDistance(frame.end(), offsetFactor);
      List<List<Object>> frameRows =
          IntStream.range(0, rows.size())
              .filter(j -> coordinates.get(j) >= low && coordinates.get(j) <= high)
              .mapToObj(rows::get)
              .toList();
      List<Object> expected = new ArrayList<>(rows.get(i).subList(0, COLUMNS.size()));
      expected.addAll(computeRankings(keys, i));
      expected.addAll(
          Arrays.asList(
              getValue(rows, i - 1),
              i + 3 < rows.size() ? getValue(rows, i + 3) : rows.get(i).get(KEY.id())));
      expected.addAll(computeFrameResults(frameRows));
      assertThat(rows.get(i)).as("%s %s", key, frame).isEqualTo(expected);
    }
  }

  private static List<Object> computeRankings(List<Long> keys, int index) {
    int size = keys.size();
    int firstPeer = keys.indexOf(keys.get(index));
    List<Long> tiles = IntStream.range(0, size).mapToObj(row -> row % 3 + 1L).sorted().toList();
    return List.of(
        index + 1L,
        firstPeer + 1L,
        keys.stream().limit(index + 1).distinct().count(),
        size == 1 ? 0.0 : firstPeer / (size - 1.0),
        (keys.lastIndexOf(keys.get(index)) + 1.0) / size,
        tiles.get(index));
  }

  private static List<Object> computeFrameResults(List<List<Object>> rows) {
    List<Long> values =
        rows.stream().map(row -> (Long) row.get(VALUE.id())).filter(Objects::nonNull).toList();
    return Arrays.asList(
        getValue(rows, 0),
        getValue(rows, rows.size() - 1),
        getValue(rows, 2),
        (long) values.size(),
        values.stream().reduce(Long::sum).orElse(null),
        values.isEmpty() ? null : Collections.max(values),
        rows.stream()
            .map(row -> (String) row.get(TEXT.id()))
            .reduce((left, right) -> left + right + right)
            .orElse(null));
  }

  private static List<WindowCall> createCalls(Frame frame) {
    List<WindowCall> calls = new ArrayList<>();
    for (String function :
        List.of("row_number", "rank", "dense_rank", "percent_rank", "cume_dist")) {
      addCall(calls, frame, function);
    }
    addCall(calls, frame, "ntile", THREE);
    addCall(calls, frame, "lag", VALUE);
    addCall(calls, frame, "lead", VALUE, THREE, KEY);
    addCall(calls, frame, "first_value", VALUE);
    addCall(calls, frame, "last_value", VALUE);
    addCall(calls, frame, "nth_value", VALUE, THREE);
    for (String function : List.of("count", "sum", "max")) {
      addCall(calls, frame, function, VALUE);
    }
    addCall(calls, frame, "string_agg", TEXT, TEXT);
    return calls;
  }

  private static void addCall(
      List<WindowCall> calls, Frame frame, String function, Column... arguments) {
    DataType type =
        WindowFunctions.resolve(function, Column.getTypes(List.of(arguments))).resultType();
    calls.add(
        new WindowCall(
            new Column(COLUMNS.size() + calls.size(), function, type),
            function,
            List.of(arguments),
            null,
            frame));
  }

  private static Frame createFrame(Random random) {
    int start = random.nextInt(4);
    int end = random.nextInt(Math.max(start, 1), 5);
    return new Frame(
        FrameUnit.values()[random.nextInt(3)],
        createBound(start, random),
        createBound(end, random));
  }

  private static Bound createBound(int kindIndex, Random random) {
    return new Bound(
        BoundKind.values()[kindIndex],
        kindIndex % 2 == 1 ? Constant.ofLong(DataType.BIGINT, random.nextInt(9)) : null);
  }

  private static List<List<Object>> createRows(Random random) {
    List<List<Object>> rows = new ArrayList<>();
    for (int i = random.nextInt(70); i > 0; i--) {
      rows.add(
          Arrays.asList(
              random.nextInt(6) == 0 ? null : "p" + random.nextInt(2),
              random.nextInt(6) == 0 ? null : random.nextLong(20),
              random.nextInt(4) == 0 ? null : random.nextLong(-50, 50),
              Character.toString('a' + random.nextInt(26)),
              3L));
    }
    return rows;
  }

  private static long getSortValue(Long value, SortKey key) {
    if (value == null) {
      return key.nullsFirst() ? -NULL_DISTANCE : NULL_DISTANCE;
    }
    return key.descending() ? -value : value;
  }

  private static long getDistance(Bound bound, long offsetFactor) {
    return switch (bound.kind()) {
      case UNBOUNDED_PRECEDING -> Integer.MIN_VALUE;
      case PRECEDING -> -bound.offset().longValue() * offsetFactor;
      case CURRENT_ROW -> 0;
      case FOLLOWING -> bound.offset().longValue() * offsetFactor;
      case UNBOUNDED_FOLLOWING -> Integer.MAX_VALUE;
    };
  }

  private static Object getValue(List<List<Object>> rows, int index) {
    return index >= 0 && index < rows.size() ? rows.get(index).get(VALUE.id()) : null;
  }
}
