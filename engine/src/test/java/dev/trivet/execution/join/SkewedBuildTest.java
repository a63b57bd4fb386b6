package dev.trivet.execution.join;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BatchSink;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.Domain;
import dev.trivet.columnar.Field;
import dev.trivet.columnar.LongVector;
import dev.trivet.columnar.Vector;
import dev.trivet.execution.TestOperatorContext;
import dev.trivet.plan.Column;
import dev.trivet.plan.Expression.Constant;
import dev.trivet.plan.JoinType;
import dev.trivet.plan.PlanNode.Join;
import dev.trivet.plan.PlanNode.JoinKey;
import dev.trivet.plan.PlanNode.Values;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Builds a table of 200 MB, with one outlier beside its keys, in a heap that cannot hold two. */
class SkewedBuildTest {
  private static final int ROW_COUNT = 3_000_000;
  private static final int PAYLOAD_COLUMN_COUNT = 7;
  private static final int BATCH_ROW_COUNT = 1000;
  private static final long OUTLIER = ROW_COUNT / 4;

  @ParameterizedTest
  @CsvSource({"1, 1000", "3, 1000", "3, 1"})
  void tableNeverExistsTwice(int laneCount, int keyCount) throws IOException, InterruptedException {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx300m",
                "-XX:+UseG1GC",
                "-XX:+ExitOnOutOfMemoryError",
                "-cp",
                System.getProperty("java.class.path"),
                SkewedBuildTest.class.getName(),
                String.valueOf(laneCount),
                String.valueOf(keyCount))
            .redirectErrorStream(true)
            .start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);

    assertThat(process.waitFor()).as(output).isZero();
  }

  /** Takes the lane count and the number of frequent keys, and fails unless all rows match. */
  static void main(String[] arguments) {
    int laneCount = Integer.parseInt(arguments[0]);
    int keyCount = Integer.parseInt(arguments[1]);
    PayloadSum sum = new PayloadSum(new AtomicLong());
    TestLanes.runJoin(
        createSpec(),
        new TestOperatorContext(BATCH_ROW_COUNT, 1 << 30),
        laneCount,
        sum,
        (builder, lane) -> {
          int step = laneCount * BATCH_ROW_COUNT;
          for (int start = lane * BATCH_ROW_COUNT; start < ROW_COUNT; start += step) {
            builder.accept(createBuildRows(start, keyCount));
          }
          builder.finish();
        },
        (prober, lane) -> {
          if (lane == 0) {
            prober.accept(
                new Batch(keyCount, new LongVector(LongStream.range(0, keyCount).toArray(), null)));
          }
          prober.finish();
        });
    assertThat(sum.total.get()).isEqualTo(LongStream.range(0, ROW_COUNT).sum());
  }

  /** Each payload column holds the row's index. Row 0 has the outlier. */
  private static Batch createBuildRows(int start, int keyCount) {
    long[] rows = LongStream.range(start, start + BATCH_ROW_COUNT).toArray();
    Vector[] columns = new Vector[1 + PAYLOAD_COLUMN_COUNT];
    Arrays.fill(columns, new LongVector(rows, null));
    columns[0] =
        new LongVector(
            Arrays.stream(rows).map(row -> row == 0 ? OUTLIER : row % keyCount).toArray(), null);
    return new Batch(BATCH_ROW_COUNT, columns);
  }

  private static JoinSpec createSpec() {
    Column probeKey = new Column(0, "key", DataType.BIGINT);
    List<Column> build =
        IntStream.rangeClosed(0, PAYLOAD_COLUMN_COUNT)
            .mapToObj(index -> new Column(1 + index, "column_" + index, DataType.BIGINT))
            .toList();
    Field keyField = new Field(DataType.BIGINT, Domain.ofRange(false, 0, OUTLIER));
    List<Field> buildFields = new ArrayList<>(List.of(keyField));
    buildFields.addAll(
        Collections.nCopies(
            PAYLOAD_COLUMN_COUNT, new Field(DataType.BIGINT, Domain.ANY.withNullable(false))));
    Join join =
        new Join(
            1,
            JoinType.INNER,
            new Values(List.of(probeKey), List.of()),
            new Values(build, List.of()),
            List.of(new JoinKey(probeKey, build.getFirst(), false)),
            Constant.TRUE,
            build.subList(1, build.size()),
            null,
            List.of(),
            Join.NO_MEMORY_LIMIT);
    return new JoinSpec(join, List.of(keyField), buildFields);
  }

  private record PayloadSum(AtomicLong total) implements BatchSink {
    @Override
    public void accept(Batch batch) {
      long[] values = ((LongVector) batch.getColumn(PAYLOAD_COLUMN_COUNT - 1)).values();
      total.addAndGet(Arrays.stream(values, 0, batch.rowCount()).sum());
    }

    @Override
    public void finish() {}
  }
}
