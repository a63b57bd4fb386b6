package dev.trivet.execution.join;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BatchBuilder;
import dev.trivet.columnar.BatchSink;
import dev.trivet.columnar.ByteStringVector;
import dev.trivet.columnar.Bytes;
import dev.trivet.columnar.BytesVectorBuilder;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.Domain;
import dev.trivet.columnar.Field;
import dev.trivet.columnar.LongVector;
import dev.trivet.columnar.LongVectorBuilder;
import dev.trivet.columnar.Vector;
import dev.trivet.execution.TestOperatorContext;
import dev.trivet.io.WorkMeter;
import dev.trivet.plan.Column;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expression.Call;
import dev.trivet.plan.Expression.Constant;
import dev.trivet.plan.JoinType;
import dev.trivet.plan.PlanNode.Join;
import dev.trivet.plan.PlanNode.JoinKey;
import dev.trivet.plan.PlanNode.Values;
import dev.trivet.plan.RuntimeChoices.Choice;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Compares the hash join with a nested loop over rows of (key, number, text). */
class JoinOperatorTest {
  private static final List<DataType> TYPES =
      List.of(DataType.BIGINT, DataType.BIGINT, DataType.TEXT);
  private static final List<Column> LEFT = createColumns(0);
  private static final List<Column> RIGHT = createColumns(3);
  private static final Column MARK = new Column(6, "mark", DataType.BOOLEAN);

  private record Row(Long key, long number, String text) {}

  private record Scenario(
      JoinType type,
      List<Row> left,
      List<Row> right,
      Domain keyDomain,
      boolean nullSafe,
      boolean hasResidual) {}

  @ParameterizedTest
  @EnumSource(names = "SINGLE", mode = EnumSource.Mode.EXCLUDE)
  void matchesNestedLoop(JoinType type) {
    Random random = new Random(type.ordinal());
    for (int trial = 0; trial < 60; trial++) {
      int keyCount = 1 + random.nextInt(300);
      long stride = random.nextBoolean() ? 1 : 1_000_003;
      Scenario scenario =
          new Scenario(
              type,
              createRows(random, random.nextInt(3) * 40, keyCount + 5, stride),
              createRows(random, random.nextInt(4) * 25, keyCount, stride),
              random.nextInt(4) == 0 ? Domain.ANY : Domain.ofRange(true, 0, keyCount * stride),
              random.nextInt(5) == 0,
              random.nextBoolean());
      int batchRowCount = List.of(1, 2, 5, 10, 8192).get(random.nextInt(5));
      verify(
          scenario, new TestOperatorContext(batchRowCount, random.nextBoolean() ? 500 : 1 << 30));
    }
  }

  @ParameterizedTest
  @EnumSource(names = "SINGLE", mode = EnumSource.Mode.EXCLUDE)
  void spillsRecursivelyAndJoinsAHotKeyInPieces(JoinType type) {
    Random random = new Random(1);
    List<Row> right = createRows(random, 12_000, 20_000, 1);
    for (int i = 0; i < 4_000; i++) {
      right.add(new Row(7L, i % 10, "hot"));
    }
    List<Row> left = createRows(random, 150, 20_000, 1);
    left.addAll(List.of(new Row(7L, 3, "some"), new Row(7L, 9, "none")));
    TestOperatorContext context = new TestOperatorContext(256, 10_000);
    verify(new Scenario(type, left, right, Domain.ofRange(true, 0, 20_000), false, true), context);
    assertThat(context.getSpillFileCount()).isGreaterThan(2 * 2 * HybridBuild.PARTITION_COUNT);
  }

  @ParameterizedTest
  @EnumSource(names = {"INNER", "FULL", "ANTI"})
  void findsUniqueKeysThatShareSlots(JoinType type) {
    Random random = new Random(2);
    long maxKey = 1L << 40;
    List<Row> right =
        random
            .longs(0, maxKey)
            .distinct()
            .limit(5_000)
            .mapToObj(key -> new Row(key, 0, ""))
            .toList();
    List<Row> left = new ArrayList<>(right.subList(0, 600));
    random.longs(400, 0, maxKey).forEach(key -> left.add(new Row(key, 1, "absent")));
    verify(
        new Scenario(type, left, right, Domain.ofRange(true, 0, maxKey), false, false),
        new TestOperatorContext(256, 1 << 30));
  }

  @ParameterizedTest
  @EnumSource(names = {"INNER", "LEFT", "FULL"})
  void switchesToDictionariesAfterManyMatches(JoinType type) {
    Random random = new Random(4);
    for (String text : Arrays.asList("", null)) {
      List<Row> right = createRows(random, 60, 100, 1);
      right.add(new Row(7L, 9, text));
      List<Row> left = createRows(random, 2_000, 110, 1);
      Scenario scenario = new Scenario(type, left, right, Domain.ANY, false, false);
      TestOperatorContext context = new TestOperatorContext(64, 1 << 30);
      WorkMeter meter = new WorkMeter();

      meter.runTask(() -> verify(scenario, context));

      assertThat(meter.getFlags()).isEqualTo(Choice.PAYLOAD_DICTIONARIES.getFlag());
    }
  }

  @Test
  void spillsOnceBeyondItsPlannedMemoryAlthoughThePoolHasMore() {
    Random random = new Random(3);
    Scenario scenario =
        new Scenario(
            JoinType.FULL,
            createRows(random, 150, 20_000, 1),
            createRows(random, 12_000, 20_000, 1),
            Domain.ANY,
            false,
            false);
    TestOperatorContext context = new TestOperatorContext(256, 1 << 30);
    assertThat(run(scenario, context, 1000, 3).stream().sorted().toList())
        .isEqualTo(runNestedLoop(scenario).stream().sorted().toList());
    assertThat(context.getSpillFileCount()).isEqualTo(2 * HybridBuild.PARTITION_COUNT);
    context.assertReleased();
  }

  @Test
  void singleJoinFailsOnlyIfAProbeRowHasTwoMatches() {
    List<Row> right = List.of(new Row(1L, 0, "a"), new Row(2L, 0, "b"), new Row(2L, 0, "c"));
    List<Row> left = List.of(new Row(1L, 0, "x"), new Row(3L, 0, "y"));
    TestOperatorContext context = new TestOperatorContext(10, 1 << 20);
    verify(new Scenario(JoinType.SINGLE, left, right, Domain.ANY, false, false), context);
    assertThatThrownBy(
            () ->
                run(new Scenario(JoinType.SINGLE, right, right, Domain.ANY, false, false), context))
        .hasMessageContaining("more than one row");
  }

  private static void verify(Scenario scenario, TestOperatorContext context) {
    List<String> expected = runNestedLoop(scenario).stream().sorted().toList();
    for (int laneCount : new int[] {1, 3}) {
      assertThat(run(scenario, context, Join.NO_MEMORY_LIMIT, laneCount).stream().sorted().toList())
          .isEqualTo(expected);
      context.assertReleased();
    }
  }

  private static List<String> run(Scenario scenario, TestOperatorContext context) {
    return run(scenario, context, Join.NO_MEMORY_LIMIT, 1);
  }

  private static List<String> run(
      Scenario scenario, TestOperatorContext context, long maxResidentBytes, int laneCount) {
    Expression residual =
        scenario.hasResidual
            ? new Call("<", List.of(LEFT.get(1), RIGHT.get(1)), DataType.BOOLEAN)
            : Constant.TRUE;
    List<Column> outputs =
        switch (scenario.type) {
          case SEMI, ANTI -> LEFT;
          case RIGHT_SEMI, RIGHT_ANTI -> RIGHT;
          case MARK -> Stream.concat(LEFT.stream(), Stream.of(MARK)).toList();
          default -> Stream.concat(LEFT.stream(), RIGHT.stream()).toList();
        };
    Join join =
        new Join(
            1,
            scenario.type,
            new Values(LEFT, List.of()),
            new Values(RIGHT, List.of()),
            List.of(new JoinKey(LEFT.getFirst(), RIGHT.getFirst(), scenario.nullSafe)),
            residual,
            outputs,
            MARK,
            List.of(),
            maxResidentBytes);
    JoinSpec spec = new JoinSpec(join, createFields(Domain.ANY), createFields(scenario.keyDomain));
    List<String> rows = Collections.synchronizedList(new ArrayList<>());
    TestLanes.runJoin(
        spec,
        context,
        laneCount,
        collect(rows),
        (builder, lane) -> push(selectShare(scenario.right, lane, laneCount), context, builder),
        (prober, lane) -> push(selectShare(scenario.left, lane, laneCount), context, prober));
    return rows;
  }

  private static List<Row> selectShare(List<Row> rows, int lane, int laneCount) {
    return rows.subList(rows.size() * lane / laneCount, rows.size() * (lane + 1) / laneCount);
  }

  private static List<String> runNestedLoop(Scenario scenario) {
    JoinType type = scenario.type;
    List<String> rows = new ArrayList<>();
    boolean[] rightMatches = new boolean[scenario.right.size()];
    for (Row left : scenario.left) {
      boolean matched = false;
      for (int i = 0; i < rightMatches.length; i++) {
        Row right = scenario.right.get(i);
        if (Objects.equals(left.key, right.key)
            && (scenario.nullSafe || left.key != null)
            && (!scenario.hasResidual || left.number < right.number)) {
          matched = true;
          rightMatches[i] = true;
          switch (type) {
            case INNER, LEFT, RIGHT, FULL, SINGLE -> rows.add(format(left) + format(right));
            default -> {}
          }
        }
      }
      if (type == JoinType.MARK) {
        rows.add(format(left) + (matched ? "1|" : "0|"));
      } else if (type == (matched ? JoinType.SEMI : JoinType.ANTI)) {
        rows.add(format(left));
      } else if (!matched && type.keepsUnmatchedLeft()) {
        rows.add(format(left) + "null|null|null|");
      }
    }
    for (int i = 0; i < rightMatches.length; i++) {
      if (type == (rightMatches[i] ? JoinType.RIGHT_SEMI : JoinType.RIGHT_ANTI)) {
        rows.add(format(scenario.right.get(i)));
      } else if (!rightMatches[i] && type.keepsUnmatchedRight()) {
        rows.add("null|null|null|" + format(scenario.right.get(i)));
      }
    }
    return rows;
  }

  private static String format(Row row) {
    return row.key + "|" + row.number + "|" + row.text + "|";
  }

  private static BatchSink collect(List<String> rows) {
    return new BatchSink() {
      @Override
      public void accept(Batch batch) {
        for (int row = 0; row < batch.rowCount(); row++) {
          StringBuilder text = new StringBuilder();
          for (Vector column : batch.columns()) {
            text.append(readValue(column, row)).append('|');
          }
          rows.add(text.toString());
        }
      }

      @Override
      public void finish() {}
    };
  }

  private static Object readValue(Vector column, int row) {
    if (column.isNull(row)) {
      return null;
    }
    return column instanceof LongVector longs
        ? (Object) longs.values()[row]
        : new Bytes(((ByteStringVector) column).copyValue(row));
  }

  private static void push(List<Row> rows, TestOperatorContext context, BatchSink sink) {
    BatchBuilder batch = new BatchBuilder(TYPES);
    for (int i = 0; i < rows.size(); i++) {
      Row row = rows.get(i);
      if (row.key == null) {
        batch.getColumn(0).appendNull();
      } else {
        ((LongVectorBuilder) batch.getColumn(0)).append(row.key);
      }
      ((LongVectorBuilder) batch.getColumn(1)).append(row.number);
      if (row.text == null) {
        batch.getColumn(2).appendNull();
      } else {
        ((BytesVectorBuilder) batch.getColumn(2)).append(Bytes.of(row.text).data());
      }
      batch.endRow();
      if (batch.getRowCount() == context.getBatchRowCount() || i == rows.size() - 1) {
        sink.accept(batch.build());
        batch.clear();
      }
    }
    sink.finish();
  }

  private static List<Row> createRows(Random random, int rowCount, int keyCount, long stride) {
    List<Row> rows = new ArrayList<>();
    for (int i = 0; i < rowCount; i++) {
      Long key = random.nextInt(10) == 0 ? null : random.nextInt(keyCount) * stride;
      rows.add(new Row(key, random.nextInt(10), "row " + i));
    }
    return rows;
  }

  private static List<Field> createFields(Domain keyDomain) {
    return Arrays.asList(
        new Field(DataType.BIGINT, keyDomain),
        new Field(DataType.BIGINT, Domain.ofRange(false, 0, 9)),
        new Field(DataType.TEXT, Domain.ANY));
  }

  private static List<Column> createColumns(int firstId) {
    return List.of(
        new Column(firstId, "key", DataType.BIGINT),
        new Column(firstId + 1, "number", DataType.BIGINT),
        new Column(firstId + 2, "text", DataType.TEXT));
  }
}
