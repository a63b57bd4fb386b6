package dev.trivet.execution.join;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BatchBuilder;
import dev.trivet.columnar.BatchSink;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.Domain;
import dev.trivet.columnar.Field;
import dev.trivet.columnar.KeyHasher;
import dev.trivet.columnar.LongVector;
import dev.trivet.columnar.LongVectorBuilder;
import dev.trivet.columnar.Vector;
import dev.trivet.execution.TestOperatorContext;
import dev.trivet.io.WorkMeter;
import dev.trivet.plan.Column;
import dev.trivet.plan.Expression.Call;
import dev.trivet.plan.Expression.Constant;
import dev.trivet.plan.JoinType;
import dev.trivet.plan.PlanNode.Join;
import dev.trivet.plan.PlanNode.JoinKey;
import dev.trivet.plan.PlanNode.Values;
import dev.trivet.plan.RuntimeChoices;
import dev.trivet.plan.RuntimeChoices.Choice;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Compares joins without strings with a hash map, for every kind of table and width of payload. */
class LookupJoinTest {
  private static final long NULL = Long.MIN_VALUE;
  private static final int LARGE_ROW_COUNT = 140_000;

  /** A key is split into two columns, as a quotient and a remainder. */
  private static final int KEY_RADIX = 1000;

  private static final List<Column> LEFT = createColumns(0);
  private static final List<Column> RIGHT = createColumns(3);
  private static final Column MARK = new Column(6, "mark", DataType.BOOLEAN);
  private static final List<JoinType> JOIN_TYPES =
      List.of(JoinType.INNER, JoinType.LEFT, JoinType.SEMI, JoinType.ANTI, JoinType.MARK);

  enum KeyDistribution {
    GAPLESS(SlotFunction.Direct.class, Choice.ARRAY_TABLES),
    DENSE_WITH_NULLS(SlotFunction.Direct.class, Choice.ARRAY_TABLES),
    ONE_DUPLICATE(SlotFunction.Direct.class, null),
    EVERY_EIGHTH(SlotFunction.Direct.class, Choice.COMPACT_TABLES),
    SORTED_BUCKET(SlotFunction.Scaled.class, Choice.COMPACT_TABLES),
    SHUFFLED_BUCKET(SlotFunction.Scaled.class, Choice.COMPACT_TABLES),
    SPARSE_WITH_ONE_DUPLICATE(SlotFunction.Scaled.class, null),
    SORTED_WITH_CLUSTER(SlotFunction.Hashed.class, null),
    RANDOM_WITH_OUTLIER(SlotFunction.Hashed.class, null);

    /** The slot function of a {@link JoinTable} with many rows. */
    final Class<?> expectedFunction;

    /** The form of a table with many rows and a payload of two bytes, if it has cells. */
    final Choice expectedChoice;

    KeyDistribution(Class<?> expectedFunction, Choice expectedChoice) {
      this.expectedFunction = expectedFunction;
      this.expectedChoice = expectedChoice;
    }

    long getKey(long row, int rowCount) {
      return switch (this) {
        case GAPLESS -> 5 + row;
        case DENSE_WITH_NULLS -> row % 11 == 0 ? NULL : 5000 + row + row / 7;
        case ONE_DUPLICATE -> row == rowCount * 2L / 3 ? 3 : row;
        case EVERY_EIGHTH -> row * 8;
        case SORTED_BUCKET -> row * 240 + (row % 16 == 0 ? 239 : 0);
        case SHUFFLED_BUCKET -> KeyHasher.mix(row) >>> 20;
        case SPARSE_WITH_ONE_DUPLICATE -> KeyHasher.mix(row == rowCount * 2L / 3 ? 3 : row) >>> 20;
        case SORTED_WITH_CLUSTER -> row / 100 == 9 ? 900 * 4096 + row : row * 4096;
        case RANDOM_WITH_OUTLIER -> row == 0 ? 1L << 44 : KeyHasher.mix(row) >>> 24;
      };
    }
  }

  private record Row(long key, long value) {}

  private record Scenario(JoinType type, boolean hasResidual, int valueBits, List<Row> right) {}

  @ParameterizedTest
  @EnumSource
  void smallTablesMatchAHashMap(KeyDistribution keys) {
    Random random = new Random(keys.ordinal());
    for (int valueBits = 0; valueBits < Long.SIZE - 1; valueBits++) {
      List<Row> right = createBuildRows(keys, random.nextInt(1 << random.nextInt(11)), valueBits);
      List<Row> left = createProbeRows(right, valueBits, random);
      for (JoinType type : JOIN_TYPES) {
        verifyJoin(
            new Scenario(type, random.nextInt(3) == 0, valueBits, right),
            left,
            createContext(1 + random.nextInt(300), 1 << 30, random.nextInt(4) - 1),
            1 + random.nextInt(2));
      }
    }
  }

  @ParameterizedTest
  @EnumSource
  void tablesOfSeveralPagesMatchAHashMapWithAndWithoutSpills(KeyDistribution keys) {
    Random random = new Random(keys.ordinal());
    for (int trial = 0; trial < 7; trial++) {
      int valueBits = 12 + 9 * (trial % 6);
      List<Row> right = createBuildRows(keys, LARGE_ROW_COUNT, valueBits);
      verifyJoin(
          new Scenario(JOIN_TYPES.get(trial % 3), trial == 0, valueBits, right),
          createProbeRows(right, valueBits, random),
          createContext(1000, trial == 3 ? 1 << 20 : 1 << 30, trial - 4),
          3);
    }
  }

  @ParameterizedTest
  @EnumSource
  void choosesTheTableByItsKeys(KeyDistribution keys) {
    List<Row> right = createBuildRows(keys, LARGE_ROW_COUNT, 12);
    WorkMeter meter = new WorkMeter();

    BuildTable table = meter.callTask(() -> buildTable(right, 0));
    JoinTable generalTable = (JoinTable) buildTable(right, 2);

    assertThat(meter.getFlags())
        .isEqualTo(keys.expectedChoice == null ? 0 : keys.expectedChoice.getFlag());
    assertThat(generalTable.directory.slotFunction).isInstanceOf(keys.expectedFunction);
    assertThat(table.getRetainedBytes()).isLessThanOrEqualTo(generalTable.getRetainedBytes());
    assertThat(table.hasUniqueCodes())
        .isEqualTo(generalTable.hasUniqueCodes())
        .isEqualTo(!keys.name().endsWith("DUPLICATE"));
  }

  @Test
  void searchOfAFullDirectoryEntryEnds() {
    List<Row> right = new ArrayList<>();
    LongStream.range(1, 500).forEach(row -> right.add(new Row(row << 20, row)));
    LongStream.range(0, Integer.SIZE).forEach(row -> right.add(new Row(2 * row, row)));
    List<Row> left = LongStream.range(0, 99).mapToObj(key -> new Row(key, key)).toList();

    assertThat(buildTable(right, 0)).isInstanceOf(CellTable.class);
    verifyJoin(
        new Scenario(JoinType.LEFT, false, 12, right), left, createContext(99, 1 << 30, 0), 1);
  }

  private static BuildTable buildTable(List<Row> right, int disabledCount) {
    CompletableFuture<BuildSide> build = new CompletableFuture<>();
    JoinSpec spec = createSpec(new Scenario(JoinType.INNER, false, 12, right));
    TestOperatorContext context = createContext(1000, 1 << 30, disabledCount);
    pushRows(right, context, JoinBuilder.create(spec, context, 1, build::complete).getFirst());
    return build.join().getTable();
  }

  /** A {@code disabledCount} of 1 disables arrays, and one of 2 also compact tables. */
  private static TestOperatorContext createContext(
      int batchRowCount, long grantBytes, int disabledCount) {
    TestOperatorContext context = new TestOperatorContext(batchRowCount, grantBytes);
    List<Choice> disabled =
        List.of(Choice.ARRAY_TABLES, Choice.COMPACT_TABLES).subList(0, Math.max(0, disabledCount));
    context.setChoices(new RuntimeChoices(Set.copyOf(disabled), Set.of()));
    return context;
  }

  private static void verifyJoin(
      Scenario scenario, List<Row> left, TestOperatorContext context, int laneCount) {
    ChecksumSink output = new ChecksumSink(new AtomicLong());
    TestLanes.runJoin(
        createSpec(scenario),
        context,
        laneCount,
        output,
        (builder, lane) -> pushRows(selectShare(scenario.right, lane, laneCount), context, builder),
        (prober, lane) -> pushRows(selectShare(left, lane, laneCount), context, prober));
    assertThat(output.checksum.get())
        .as("%s join with %d value bits", scenario.type, scenario.valueBits)
        .isEqualTo(computeExpectedChecksum(scenario, left));
    context.assertReleased();
  }

  private static List<Row> selectShare(List<Row> rows, int lane, int laneCount) {
    return rows.subList(rows.size() * lane / laneCount, rows.size() * (lane + 1) / laneCount);
  }

  private static long computeExpectedChecksum(Scenario scenario, List<Row> left) {
    Map<Long, List<Row>> rowsByKey =
        scenario.right.stream().collect(Collectors.groupingBy(Row::key));
    rowsByKey.remove(NULL);
    long checksum = 0;
    for (Row row : left) {
      int matchCount = 0;
      long pairChecksum = 0;
      for (Row match : rowsByKey.getOrDefault(row.key, List.of())) {
        if (!scenario.hasResidual || row.value < match.value) {
          matchCount++;
          pairChecksum += hashValues(row.value, match.value);
        }
      }
      checksum +=
          switch (scenario.type) {
            case LEFT -> matchCount > 0 ? pairChecksum : hashValues(row.value, NULL);
            case SEMI -> matchCount > 0 ? hashValues(row.value) : 0;
            case ANTI -> matchCount > 0 ? 0 : hashValues(row.value);
            case MARK -> hashValues(row.value, Math.min(1, matchCount));
            default -> pairChecksum;
          };
    }
    return checksum;
  }

  private static long hashValues(long... values) {
    long hash = 1;
    for (long value : values) {
      hash = KeyHasher.mix(hash + value);
    }
    return hash;
  }

  private static List<Row> createBuildRows(KeyDistribution keys, int rowCount, int valueBits) {
    return IntStream.range(0, rowCount)
        .mapToObj(
            row ->
                new Row(
                    keys.getKey(row, rowCount),
                    row % 13 == 5 ? NULL : KeyHasher.mix(~row) & ((1L << valueBits) - 1)))
        .toList();
  }

  /** Returns runs of equal keys, then keys that all match, and then shuffled keys. */
  private static List<Row> createProbeRows(List<Row> right, int valueBits, Random random) {
    List<Long> keys = new ArrayList<>(List.of(NULL, -1L, 0L, Long.MAX_VALUE, NULL + 1));
    List<Long> matchingKeys = right.stream().map(Row::key).filter(key -> key != NULL).toList();
    for (int i = matchingKeys.size() - 1; i >= 0; i -= 1 + matchingKeys.size() / 5000) {
      keys.add(matchingKeys.get(i) + random.nextInt(-1, 2));
    }
    List<Long> sequence = new ArrayList<>();
    keys.forEach(key -> sequence.addAll(Collections.nCopies(1 + random.nextInt(8), key)));
    sequence.addAll(matchingKeys);
    Collections.shuffle(keys, random);
    sequence.addAll(keys);
    return sequence.stream().map(key -> new Row(key, random.nextLong(1L << valueBits))).toList();
  }

  private static JoinSpec createSpec(Scenario scenario) {
    List<Column> values = List.of(LEFT.getLast(), RIGHT.getLast());
    Join join =
        new Join(
            1,
            scenario.type,
            new Values(LEFT, List.of()),
            new Values(RIGHT, List.of()),
            List.of(
                new JoinKey(LEFT.get(0), RIGHT.get(0), false),
                new JoinKey(LEFT.get(1), RIGHT.get(1), false)),
            scenario.hasResidual
                ? new Call("<", List.copyOf(values), DataType.BOOLEAN)
                : Constant.TRUE,
            switch (scenario.type) {
              case SEMI, ANTI -> List.of(LEFT.getLast());
              case MARK -> List.of(LEFT.getLast(), MARK);
              default -> values;
            },
            MARK,
            List.of(),
            Join.NO_MEMORY_LIMIT);
    long maxKey = scenario.right.stream().mapToLong(Row::key).reduce(0, Math::max);
    Field unbounded = new Field(DataType.BIGINT, Domain.ANY);
    return new JoinSpec(
        join,
        List.of(unbounded, unbounded, unbounded),
        List.of(
            createField(maxKey / KEY_RADIX),
            createField(KEY_RADIX - 1),
            createField((1L << scenario.valueBits) - 1)));
  }

  private static Field createField(long maximum) {
    return new Field(DataType.BIGINT, Domain.ofRange(true, 0, maximum));
  }

  private static List<Column> createColumns(int firstId) {
    return List.of(
        new Column(firstId, "quotient", DataType.BIGINT),
        new Column(firstId + 1, "remainder", DataType.BIGINT),
        new Column(firstId + 2, "value", DataType.BIGINT));
  }

  private static void pushRows(List<Row> rows, TestOperatorContext context, BatchSink sink) {
    BatchBuilder batch = new BatchBuilder(Column.getTypes(LEFT));
    for (int i = 0; i < rows.size(); i++) {
      long key = rows.get(i).key;
      appendValue(batch, 0, key == NULL ? 0 : key / KEY_RADIX);
      appendValue(batch, 1, key == NULL ? NULL : key % KEY_RADIX);
      appendValue(batch, 2, rows.get(i).value);
      batch.endRow();
      if (batch.isFull(context.getBatchRowCount()) || i == rows.size() - 1) {
        sink.accept(batch.build());
        batch.clear();
      }
    }
    sink.finish();
  }

  private static void appendValue(BatchBuilder batch, int column, long value) {
    if (value == NULL) {
      batch.getColumn(column).appendNull();
    } else {
      ((LongVectorBuilder) batch.getColumn(column)).append(value);
    }
  }

  private record ChecksumSink(AtomicLong checksum) implements BatchSink {
    @Override
    public void accept(Batch batch) {
      long[] values = new long[batch.columns().length];
      long sum = 0;
      for (int row = 0; row < batch.rowCount(); row++) {
        for (int i = 0; i < values.length; i++) {
          Vector column = batch.getColumn(i);
          values[i] = column.isNull(row) ? NULL : ((LongVector) column).values()[row];
        }
        sum += hashValues(values);
      }
      checksum.addAndGet(sum);
    }

    @Override
    public void finish() {}
  }
}
