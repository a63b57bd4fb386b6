package dev.trivet.execution.aggregation;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.Bytes;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.Domain;
import dev.trivet.columnar.Field;
import dev.trivet.columnar.LongVector;
import dev.trivet.execution.MemoryPool;
import dev.trivet.execution.OperatorDriver;
import dev.trivet.execution.TestOperatorContext;
import dev.trivet.plan.AggregateCall;
import dev.trivet.plan.Column;
import dev.trivet.plan.ColumnAllocator;
import dev.trivet.plan.PlanNode;
import dev.trivet.plan.SortKey;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Grouping, flushing and spilling, against a model in Java collections. */
class AggregationOperatorTest {
  private final ColumnAllocator allocator = new ColumnAllocator();
  private final Column narrow = allocator.allocate("narrow", DataType.INTEGER);
  private final Column medium = allocator.allocate("medium", DataType.INTEGER);
  private final Column wide = allocator.allocate("wide", DataType.BIGINT);
  private final Column listed = allocator.allocate("listed", DataType.TEXT);
  private final Column text = allocator.allocate("text", DataType.TEXT);
  private final Column flag = allocator.allocate("flag", DataType.BOOLEAN);
  private final List<Column> columns = List.of(narrow, medium, wide, listed, text, flag);
  private final List<Field> fields =
      List.of(
          new Field(DataType.INTEGER, Domain.ofRange(true, -3, 3)),
          new Field(DataType.INTEGER, Domain.ofRange(true, 0, 100_000)),
          new Field(DataType.BIGINT, Domain.ANY),
          new Field(DataType.TEXT, Domain.ofValues(true, List.of(Bytes.of("a"), Bytes.of("b")))),
          new Field(DataType.TEXT, Domain.ANY),
          new Field(DataType.BOOLEAN, Domain.ofRange(true, 0, 1)));
  private final List<AggregateCall> calls =
      List.of(
          createCall("count", null),
          createCall("count", flag, text),
          createCall("sum", null, wide),
          createCall("sum", flag, narrow),
          createCall("min", null, wide),
          createCall("max", null, text));

  @ParameterizedTest
  @CsvSource({"1, 0", "2, 3000", "5, 100000000", "100, 30000", "2048, 100000000"})
  void matchesModelInOneAndTwoSteps(int batchRowCount, long memoryBytes) {
    Random random = new Random(batchRowCount);
    for (int trial = 0; trial < 25; trial++) {
      List<List<Object>> rows = createRows(random, random.nextInt(1, 600));
      List<Column> keys = columns.stream().filter(_ -> random.nextInt(3) == 0).toList();
      TestOperatorContext context = new TestOperatorContext(batchRowCount, memoryBytes);
      List<List<Object>> expected = computeExpected(rows, keys);

      assertSameRows(aggregate(createNode(keys, calls, false), fields, rows, context), expected);
      assertSameRows(aggregateInTwoSteps(keys, rows, context), expected);
    }
  }

  @Test
  void growsFromHashTableIntoDirectArray() {
    List<List<Object>> rows = createRows(new Random(1), 60_000);
    for (int i = 0; i < rows.size(); i++) {
      rows.get(i).set(medium.id(), i * 7L % 40_000);
    }
    TestOperatorContext context = new TestOperatorContext(2048, 100_000_000);

    assertSameRows(
        aggregate(createNode(List.of(medium), calls, false), fields, rows, context),
        computeExpected(rows, List.of(medium)));
    assertThat(context.getSpillFileCount()).isZero();
  }

  @ParameterizedTest
  @CsvSource({"100000000, false", "400000, true"})
  void partitionedTableMatchesModel(long memoryBytes, boolean spills) {
    Random random = new Random(3);
    List<List<Object>> rows = createRows(random, 20_000);
    rows.forEach(row -> row.set(medium.id(), random.nextLong(1000)));
    for (List<Column> keys : List.of(List.of(narrow, medium), List.of(medium, text))) {
      // With batches of 8 rows, the table is partitioned at 512 groups.
      TestOperatorContext context = new TestOperatorContext(8, memoryBytes);

      assertSameRows(
          aggregate(createNode(keys, calls, false), fields, rows, context),
          computeExpected(rows, keys));
      assertThat(context.getSpillFileCount() > 0).isEqualTo(spills);
    }
  }

  /** With batches of 2 rows, the first table has 1,024 groups. */
  @ParameterizedTest
  @CsvSource({"100000000, false", "1500000, true", "600000, true"})
  void groupsBeyondTheFirstTableMatchModel(long memoryBytes, boolean spills) {
    Random random = new Random(4);
    List<List<Object>> rows = createRows(random, 20_000);
    rows.forEach(row -> row.set(medium.id(), random.nextLong(5000)));
    TestOperatorContext context = new TestOperatorContext(2, memoryBytes);
    assertSameRows(
        aggregate(createNode(List.of(medium), calls, false), fields, rows, context),
        computeExpected(rows, List.of(medium)));
    assertThat(context.getSpillFileCount() > 0).isEqualTo(spills);
  }

  /** The table reaches its limit before or after it is partitioned, at 512 keys of 100 bytes. */
  @ParameterizedTest
  @CsvSource({"20000, true", "100000, false"})
  void keysBeyondTheLargestArrayMatchModel(long maxStringBytes, boolean spills) {
    Random random = new Random(5);
    List<List<Object>> rows = createRows(random, 10_000);
    rows.forEach(row -> row.set(text.id(), "%0100d".formatted(random.nextInt(5000))));
    List<Column> keys = List.of(text);
    TestOperatorContext context = new TestOperatorContext(8, 1L << 35);
    context.setMaxBufferStringBytes(maxStringBytes);
    List<List<Object>> expected = computeExpected(rows, keys);

    assertSameRows(aggregate(createNode(keys, calls, false), fields, rows, context), expected);
    assertThat(context.getSpillFileCount() > 0).isEqualTo(spills);
    assertSameRows(aggregateInTwoSteps(keys, rows, context), expected);
  }

  /** With batches of 128 rows, the table is full at 3,968 groups. */
  @ParameterizedTest
  @CsvSource({
    // Clustered keys, random keys with and without memory for partitions, and unique keys.
    "8, 1, 100000000, 8000",
    "1, 6000, 100000000, 10500",
    "1, 6000, 1200000, 60000",
    "1, 1, 100000000, 60000"
  })
  void partialStepAdaptsToItsKeys(int runLength, int keyCount, long memoryBytes, int maxRowCount) {
    Random random = new Random(6);
    List<List<Object>> rows = createRows(random, 60_000);
    for (int row = 0; row < rows.size(); row++) {
      rows.get(row).set(medium.id(), keyCount == 1 ? row / runLength : random.nextLong(keyCount));
    }
    List<Column> keys = List.of(medium);
    TestOperatorContext context = new TestOperatorContext(128, memoryBytes);

    assertSameRows(aggregateInTwoSteps(keys, rows, context), computeExpected(rows, keys));
    assertThat(aggregate(createNode(keys, List.of(), true), fields, rows, context))
        .hasSizeLessThanOrEqualTo(maxRowCount);
  }

  /** All groups fit while they are small, but their final sketches take 4 MB. */
  @Test
  void sketchesThatOutgrowThePoolSpill() {
    List<Column> input = List.of(medium, wide);
    List<List<Object>> rows =
        LongStream.range(0, 300_000).mapToObj(row -> List.<Object>of(row % 1000, row)).toList();
    PlanNode.Aggregate node =
        new PlanNode.Aggregate(
            OperatorDriver.createInput(input),
            List.of(medium),
            List.of(createCall("approx_count_distinct", null, wide)),
            false);
    List<Field> inputFields = OperatorDriver.createUnboundedFields(input);

    assertSameRows(
        aggregate(
            node,
            inputFields,
            rows,
            new TestOperatorContext(512, new MemoryPool(3_000_000).createGrant(2_400_000))),
        aggregate(node, inputFields, rows, new TestOperatorContext(512, 100_000_000)));
  }

  /** No single batch can overflow a state, but their sum does. */
  @Test
  void sumOverflowsAfterManyBatches() {
    List<Column> input = List.of(wide);
    PlanNode.Aggregate node =
        new PlanNode.Aggregate(
            OperatorDriver.createInput(input),
            List.of(),
            List.of(createCall("sum", null, wide)),
            false);

    assertThat(
            aggregate(
                node,
                OperatorDriver.createUnboundedFields(input),
                Collections.nCopies(1000, List.of(1L << 55)),
                new TestOperatorContext(4, 1 << 20)))
        .containsExactly(List.of(BigDecimal.valueOf(1L << 55).multiply(BigDecimal.valueOf(1000))));
  }

  @Test
  void partialStepCombinesAHotKeyAmongDistinctOnes() {
    List<Column> keys = List.of(wide);
    List<List<Object>> rows =
        LongStream.range(0, 200_000)
            .mapToObj(row -> List.<Object>of(row % 100 == 0 ? -1L : row))
            .toList();
    PlanNode.Aggregate node =
        new PlanNode.Aggregate(OperatorDriver.createInput(keys), keys, List.of(), true);
    assertThat(
            aggregate(
                node,
                OperatorDriver.createUnboundedFields(keys),
                rows,
                new TestOperatorContext(2048, 1 << 30)))
        .filteredOn(row -> row.getFirst().equals(-1L))
        .hasSizeLessThan(30);
  }

  @Test
  void spillsRecursivelyWithOrderedAggregates() {
    List<List<Object>> rows = createRows(new Random(2), 3000);
    AggregateCall concatenation =
        new AggregateCall(
            allocator.allocate("texts", DataType.TEXT),
            "string_agg",
            List.of(text, text),
            false,
            null,
            List.of(new SortKey(text, false, false)));
    List<List<Object>> expected = new ArrayList<>();
    rows.stream()
        .collect(groupingBy(row -> Arrays.asList(row.get(medium.id()))))
        .forEach(
            (key, group) -> {
              List<String> texts = getValues(group, text, String.class).sorted().toList();
              String repeated = texts.stream().map(value -> value.repeat(2)).collect(joining());
              expected.add(
                  Arrays.asList(
                      key.getFirst(),
                      texts.isEmpty() ? null : repeated.substring(texts.getFirst().length())));
            });
    TestOperatorContext context = new TestOperatorContext(8, 1000);

    assertSameRows(
        aggregate(
            createNode(List.of(medium), List.of(concatenation), false), fields, rows, context),
        expected);
    assertThat(context.getSpillFileCount()).isGreaterThan(20);
  }

  @Test
  void groupsEqualValuesOfDifferentFormAndEmitsTheFirst() {
    List<Column> keys =
        List.of(
            allocator.allocate("float", DataType.DOUBLE),
            allocator.allocate("numeric", DataType.NUMERIC));
    PlanNode.Aggregate node =
        new PlanNode.Aggregate(
            OperatorDriver.createInput(keys), keys, List.of(createCall("count", null)), false);
    List<List<Object>> rows =
        List.of(List.of(-0.0, new BigDecimal("1.50")), List.of(0.0, new BigDecimal("1.5")));

    assertThat(
            aggregate(
                node,
                OperatorDriver.createUnboundedFields(keys),
                rows,
                new TestOperatorContext(1, 0)))
        .containsExactly(List.of(-0.0, new BigDecimal("1.50"), 2L));
  }

  @Test
  void emptyInputGivesOneRowOnlyWithoutKeys() {
    TestOperatorContext context = new TestOperatorContext(4, 0);

    assertThat(aggregate(createNode(List.of(), calls, false), fields, List.of(), context))
        .containsExactly(Arrays.asList(0L, 0L, null, null, null, null));
    assertThat(aggregate(createNode(List.of(narrow), calls, false), fields, List.of(), context))
        .isEmpty();
    assertThat(aggregate(createNode(List.of(), calls, true), fields, List.of(), context)).isEmpty();
  }

  @Test
  void distinguishesKeysWhoseTagsCollide() {
    GroupTable table = new GroupTable(List.of(fields.get(wide.id())), 2);
    table.grow(128);
    Batch keys =
        new Batch(
            100, new LongVector(LongStream.range(0, 100).map(key -> key % 50).toArray(), null));

    int[] groups = Arrays.copyOf(table.findOrAdd(keys), 100);

    assertThat(table.getGroupCount()).isEqualTo(50);
    long[] groupKeys = ((LongVector) table.getKeys(0, 50).getColumn(0)).values();
    assertThat(Arrays.stream(groups).mapToLong(group -> groupKeys[group]).toArray())
        .isEqualTo(((LongVector) keys.getColumn(0)).values());
    assertThat(table.find(new Batch(2, new LongVector(new long[] {49, 50}, null))))
        .startsWith(groups[49], GroupIndex.ABSENT);
  }

  private AggregateCall createCall(String function, Column filter, Column... arguments) {
    Signature signature = AggregateFunctions.resolve(function, Column.getTypes(List.of(arguments)));
    return new AggregateCall(
        allocator.allocate(function, signature.resultType()),
        function,
        List.of(arguments),
        false,
        filter,
        List.of());
  }

  private PlanNode.Aggregate createNode(
      List<Column> keys, List<AggregateCall> nodeCalls, boolean partial) {
    return new PlanNode.Aggregate(OperatorDriver.createInput(columns), keys, nodeCalls, partial);
  }

  private List<List<Object>> aggregateInTwoSteps(
      List<Column> keys, List<List<Object>> rows, TestOperatorContext context) {
    List<Decomposition> steps =
        calls.stream()
            .map(call -> AggregateFunctions.decompose(call, allocator).orElseThrow())
            .toList();
    PlanNode.Aggregate partial =
        createNode(
            keys, steps.stream().flatMap(step -> step.partialCalls().stream()).toList(), true);
    PlanNode.Aggregate merge =
        new PlanNode.Aggregate(
            partial,
            keys,
            steps.stream().flatMap(step -> step.finalCalls().stream()).toList(),
            false);
    return aggregate(
        merge,
        OperatorDriver.createUnboundedFields(partial.outputs()),
        aggregate(partial, fields, rows, context),
        context);
  }

  private static List<List<Object>> aggregate(
      PlanNode.Aggregate node,
      List<Field> inputFields,
      List<List<Object>> rows,
      TestOperatorContext context) {
    return OperatorDriver.run(
        node, rows, context, sink -> AggregationOperator.create(node, inputFields, context, sink));
  }

  private static List<List<Object>> createRows(Random random, int count) {
    List<List<Object>> rows = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      List<Object> row =
          Arrays.asList(
              random.nextLong(-3, 4),
              random.nextLong(200) * 500,
              new Random(random.nextInt(30)).nextLong(),
              random.nextBoolean() ? "a" : "b",
              "x".repeat(random.nextInt(12)),
              random.nextLong(2));
      row.replaceAll(value -> random.nextInt(8) == 0 ? null : value);
      rows.add(row);
    }
    return rows;
  }

  private List<List<Object>> computeExpected(List<List<Object>> rows, List<Column> keys) {
    List<List<Object>> expected = new ArrayList<>();
    rows.stream()
        .collect(groupingBy(row -> keys.stream().map(key -> row.get(key.id())).toList()))
        .forEach(
            (key, group) -> {
              List<List<Object>> flagged =
                  group.stream().filter(row -> Objects.equals(row.get(flag.id()), 1L)).toList();
              List<Object> result = new ArrayList<>(key);
              result.add((long) group.size());
              result.add(getValues(flagged, text, String.class).count());
              result.add(
                  getValues(group, wide, Long.class)
                      .map(BigDecimal::valueOf)
                      .reduce(BigDecimal::add)
                      .orElse(null));
              result.add(getValues(flagged, narrow, Long.class).reduce(Long::sum).orElse(null));
              result.add(getValues(group, wide, Long.class).min(Long::compare).orElse(null));
              result.add(getValues(group, text, String.class).max(String::compareTo).orElse(null));
              expected.add(result);
            });
    return expected;
  }

  private static <T> Stream<T> getValues(List<List<Object>> rows, Column column, Class<T> type) {
    return rows.stream().map(row -> type.cast(row.get(column.id()))).filter(Objects::nonNull);
  }

  /** The expected rows are distinct, so equal sizes and equal sets mean equal multisets. */
  private static void assertSameRows(List<List<Object>> actual, List<List<Object>> expected) {
    assertThat(actual).hasSameSizeAs(expected);
    assertThat(new HashSet<>(actual)).isEqualTo(new HashSet<>(expected));
  }
}
