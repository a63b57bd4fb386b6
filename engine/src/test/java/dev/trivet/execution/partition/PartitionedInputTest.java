package dev.trivet.execution.partition;

import static org.assertj.core.api.Assertions.assertThat;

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
import dev.trivet.execution.MemoryReservation;
import dev.trivet.execution.TestOperatorContext;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Every row arrives once and in its lane's order, either by fallback or in its key's partition. */
class PartitionedInputTest {
  private static final List<Field> FIELDS =
      List.of(
          new Field(DataType.BIGINT, Domain.ofRange(true, 0, 1 << 20)),
          new Field(DataType.TEXT, Domain.ANY));

  @ParameterizedTest
  @CsvSource({
    // Ranges of partitions, and subpartitions.
    "1, 64, 20000, 5000, 100000000, 10",
    "3, 64, 20000, 5000, 100000000, 10",
    "3, 2, 30000, 20000, 100000000, 1000",
    // Few rows, few keys, and too little memory.
    "3, 64, 900, 900, 100000000, 0",
    "3, 64, 20000, 100, 100000000, 0",
    "1, 64, 20000, 5000, 150000, 0",
    "3, 64, 20000, 5000, 250000, 0",
    "3, 64, 20000, 5000, 0, 0",
    // The input ends after, or while, the abandoned buffers are drained.
    "3, 64, 150000, 2500, 100000000, 0",
    "3, 64, 150000, 5700, 100000000, 0"
  })
  void deliversEachRowOnce(
      int laneCount,
      int batchRowCount,
      int rowCount,
      int keyCount,
      long memoryBytes,
      int minPartitionCount) {
    TestOperatorContext context = new TestOperatorContext(batchRowCount, memoryBytes);
    PartitionedInput input = new PartitionedInput(FIELDS, new int[] {0}, 64, laneCount, context);
    List<Collector> fallbacks = createCollectors(laneCount, keyCount);
    List<Collector> operators = createCollectors(laneCount, keyCount);
    IntConsumer writeLane =
        lane ->
            writeRows(
                IntStream.range(0, rowCount).filter(row -> row % laneCount == lane).toArray(),
                keyCount,
                batchRowCount,
                input.openWriter(fallbacks.get(lane)));
    // Lane 0 has finished before another one can abandon buffering.
    writeLane.accept(0);
    runLanes(1, laneCount, writeLane);
    runLanes(0, laneCount, lane -> input.readPartitions(operators.get(lane)));

    List<Collector> receivers = minPartitionCount == 0 ? fallbacks : operators;
    assertThat(receivers.stream().flatMap(receiver -> receiver.rows.stream()).sorted().toList())
        .isEqualTo(IntStream.range(0, rowCount).boxed().toList());
    assertThat(minPartitionCount == 0 ? operators : fallbacks)
        .allMatch(collector -> collector.rows.isEmpty());
    assertThat(fallbacks).allMatch(fallback -> fallback.isFinished);
    List<Set<Long>> partitions =
        operators.stream().flatMap(operator -> operator.partitions.stream()).toList();
    assertThat(partitions).hasSizeGreaterThanOrEqualTo(minPartitionCount);
    assertThat(partitions.stream().mapToInt(Set::size).sum())
        .isEqualTo(minPartitionCount == 0 ? 0 : keyCount);
    context.assertReleased();
  }

  @Test
  void anOverflowingBufferLeavesMemoryForTheFallback() {
    int batchRowCount = 512;
    int rowCount = 400_000;
    long memoryBytes = 4_000_000;
    TestOperatorContext context = new TestOperatorContext(batchRowCount, memoryBytes);
    Collector collector = new Collector(1, rowCount);
    BatchSink fallback =
        new BatchSink() {
          @Override
          public void accept(Batch batch) {
            try (MemoryReservation table = context.createReservation()) {
              assertThat(table.tryResize(memoryBytes / 3)).isTrue();
            }
            collector.accept(batch);
          }

          @Override
          public void finish() {}
        };

    writeRows(
        IntStream.range(0, rowCount).toArray(),
        rowCount,
        batchRowCount,
        new PartitionedInput(FIELDS, new int[] {0}, 64, 1, context).openWriter(fallback));

    assertThat(collector.rows).hasSize(rowCount);
    assertThat(new HashSet<>(collector.rows)).hasSize(rowCount);
    context.assertReleased();
  }

  /** Bug 1281. The first buffer exceeds the optional memory, and the second finds few keys. */
  @ParameterizedTest
  @CsvSource({"400000, 20000, 1, 8000000", "400000, 8000, 64, 100000000"})
  void anAbandonedBufferIsDrainedInBoundedSteps(
      int rowCount, int keyCount, int groupBytes, long memoryBytes) {
    int batchRowCount = 64;
    TestOperatorContext context = new TestOperatorContext(batchRowCount, memoryBytes);
    Collector fallback = new Collector(1, keyCount);
    BatchSink writer =
        new PartitionedInput(FIELDS, new int[] {0}, groupBytes, 1, context).openWriter(fallback);
    List<Integer> stepRowCounts = new ArrayList<>();

    writeRows(
        IntStream.range(0, rowCount).toArray(),
        keyCount,
        batchRowCount,
        new BatchSink() {
          @Override
          public void accept(Batch batch) {
            int previousRowCount = fallback.rows.size();
            writer.accept(batch);
            stepRowCounts.add(fallback.rows.size() - previousRowCount);
          }

          @Override
          public void finish() {
            assertThat(fallback.rows).as("rows before the end of the input").hasSize(rowCount);
            writer.finish();
          }
        });

    int runRowCount = RunBuilder.RUN_BATCH_COUNT * batchRowCount;
    assertThat(stepRowCounts.subList(0, 50 * RunBuilder.RUN_BATCH_COUNT)).containsOnly(0);
    assertThat(Collections.max(stepRowCounts))
        .isLessThanOrEqualTo((PartitionedInput.DRAINED_RUNS_PER_NEW_RUN + 1) * runRowCount);
    assertThat(new HashSet<>(fallback.rows)).hasSize(rowCount);
    context.assertReleased();
  }

  private static List<Collector> createCollectors(int laneCount, int keyCount) {
    return Stream.generate(() -> new Collector(laneCount, keyCount)).limit(laneCount).toList();
  }

  private static void runLanes(int firstLane, int laneCount, IntConsumer action) {
    IntStream.range(firstLane, laneCount)
        .mapToObj(lane -> CompletableFuture.runAsync(() -> action.accept(lane)))
        .toList()
        .forEach(CompletableFuture::join);
  }

  /** A row's key is its number modulo {@code keyCount}, with NULL in place of 0. */
  private static void writeRows(int[] rows, int keyCount, int batchRowCount, BatchSink writer) {
    BatchBuilder builder = new BatchBuilder(Field.getTypes(FIELDS));
    for (int row : rows) {
      if (row % keyCount == 0) {
        builder.getColumn(0).appendNull();
      } else {
        ((LongVectorBuilder) builder.getColumn(0)).append(row % keyCount);
      }
      ((BytesVectorBuilder) builder.getColumn(1)).append(Bytes.of(Integer.toString(row)).data());
      builder.endRow();
      if (builder.isFull(batchRowCount) || row == rows[rows.length - 1]) {
        writer.accept(builder.build());
        builder.clear();
      }
    }
    writer.finish();
  }

  private static final class Collector implements PartitionSink {
    final List<Integer> rows = new ArrayList<>();
    final List<Set<Long>> partitions = new ArrayList<>();
    boolean isFinished;
    private final int laneCount;
    private final int keyCount;
    private final Set<Long> keys = new HashSet<>();
    private final Map<Long, Integer> lastRowsByKeyAndLane = new HashMap<>();

    Collector(int laneCount, int keyCount) {
      this.laneCount = laneCount;
      this.keyCount = keyCount;
    }

    @Override
    public void accept(Batch batch) {
      LongVector keyColumn = (LongVector) batch.getColumn(0);
      ByteStringVector rowNumbers = (ByteStringVector) batch.getColumn(1);
      for (int index = 0; index < batch.rowCount(); index++) {
        int row = Integer.parseInt(new Bytes(rowNumbers.copyValue(index)).toString());
        long key = keyColumn.isNull(index) ? 0 : keyColumn.values()[index];
        assertThat(key).isEqualTo(row % keyCount);
        assertThat(lastRowsByKeyAndLane.merge(key * laneCount + row % laneCount, row, Math::max))
            .isEqualTo(row);
        keys.add(key);
        rows.add(row);
      }
    }

    @Override
    public void endPartition() {
      partitions.add(Set.copyOf(keys));
      keys.clear();
    }

    @Override
    public void finish() {
      isFinished = true;
    }
  }
}
