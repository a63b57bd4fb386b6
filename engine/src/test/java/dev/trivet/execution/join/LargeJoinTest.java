package dev.trivet.execution.join;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BatchBuilder;
import dev.trivet.columnar.BatchSink;
import dev.trivet.columnar.BatchSplitter;
import dev.trivet.columnar.ByteStringVector;
import dev.trivet.columnar.Bytes;
import dev.trivet.columnar.BytesVectorBuilder;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.Dictionary;
import dev.trivet.columnar.DictionaryVector;
import dev.trivet.columnar.Domain;
import dev.trivet.columnar.Field;
import dev.trivet.columnar.KeyHasher;
import dev.trivet.columnar.LongVector;
import dev.trivet.columnar.LongVectorBuilder;
import dev.trivet.columnar.Vector;
import dev.trivet.execution.ExecutionContext;
import dev.trivet.execution.MemoryPool;
import dev.trivet.execution.TemporarySpace;
import dev.trivet.execution.TestOperatorContext;
import dev.trivet.io.IoAccount;
import dev.trivet.io.Sizing;
import dev.trivet.io.cpu.CpuScheduler;
import dev.trivet.io.disk.Disk;
import dev.trivet.plan.Column;
import dev.trivet.plan.Expression.Constant;
import dev.trivet.plan.JoinType;
import dev.trivet.plan.PlanNode.Join;
import dev.trivet.plan.PlanNode.JoinKey;
import dev.trivet.plan.PlanNode.Values;
import dev.trivet.plan.RuntimeChoices;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Joins tables of several partitions and pages, for every kind of directory and key. */
class LargeJoinTest {
  private static final int ROW_COUNT = 270_000;
  private static final long NULL_KEY = -1;

  /** The build row's key, from its index. */
  enum KeyDistribution {
    GAPLESS,
    DENSE,
    FEW_DUPLICATES,
    RANDOM_DUPLICATES,
    MANY_DUPLICATES,
    RUNS,
    SPARSE_WITH_NULLS,
    CLUSTERED_WITH_OUTLIER,
    HOT_KEY_AND_NULLS;

    long getKey(long row) {
      long random = KeyHasher.mix(row) >>> 24;
      return switch (this) {
        case GAPLESS -> row * 7 % ROW_COUNT + row / ROW_COUNT * ROW_COUNT;
        case DENSE -> row * 5;
        case FEW_DUPLICATES -> row - row % 50 / 49;
        case RANDOM_DUPLICATES -> random % ROW_COUNT;
        case MANY_DUPLICATES -> random % (ROW_COUNT / 4);
        // Rows after the build side's repeat its keys.
        case SPARSE_WITH_NULLS ->
            row % 9 == 0 ? NULL_KEY : row > ROW_COUNT * 5 / 4 ? getKey(row / 8) : random;
        case RUNS -> row / 4 * 1000;
        case CLUSTERED_WITH_OUTLIER -> row == 0 ? 1L << 40 : row;
        case HOT_KEY_AND_NULLS -> row % 7 == 0 ? NULL_KEY : row < ROW_COUNT / 2 + 3 ? 5 : random;
      };
    }
  }

  static Stream<Object[]> listCases() {
    return Stream.of(KeyDistribution.values())
        .flatMap(
            keys ->
                Stream.of(DataType.BIGINT, DataType.TEXT).map(type -> new Object[] {keys, type}));
  }

  @ParameterizedTest
  @MethodSource("listCases")
  void fullJoinMatchesAHashMap(KeyDistribution keys, DataType keyType) {
    long expected = computeExpectedChecksum(keys);
    for (int laneCount : new int[] {1, 3}) {
      for (long grantBytes : new long[] {1 << 30, 2 << 20}) {
        TestOperatorContext context = new TestOperatorContext(1000, grantBytes);
        assertThat(runJoin(keys, keyType, laneCount, context)).isEqualTo(expected);
        context.assertReleased();
      }
    }
  }

  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void cancellationDuringAnEvictionStopsEveryLane() {
    List<BatchSink> builders =
        JoinBuilder.create(
            createSpec(DataType.BIGINT),
            new TestOperatorContext(1000, 0),
            2 * HybridBuild.PARTITION_COUNT,
            _ -> {});
    Thread.currentThread().interrupt();
    // Each lane fails in the next eviction; no later one corrects the bytes of the last.
    for (BatchSink builder : builders) {
      assertThatThrownBy(() -> pushRows(KeyDistribution.DENSE, DataType.BIGINT, 0, 1000, builder))
          .hasMessage("canceling statement");
    }
  }

  @ParameterizedTest
  @CsvSource({"1000, 48000000, false", "1000, 2000000, true", "100000, 48000000, true"})
  void onlyATableWithinItsSpillBuffersAndItsGrantUsesTheHeadroomOfAFullPool(
      int rowCount, long grantBytes, boolean expectsSpill) {
    MemoryPool pool = new MemoryPool(48_000_000);
    MemoryPool grant = pool.createGrant(grantBytes);
    // This much makes the query too large to borrow.
    grant.createReservation().resize(2_000_000);
    pool.createReservation().resize(MemoryPool.getSpillableBytes(48_000_000) - 2_000_000);
    CompletableFuture<BuildSide> build = new CompletableFuture<>();
    BatchSink builder =
        JoinBuilder.create(
                createSpec(DataType.BIGINT),
                new TestOperatorContext(1000, grant),
                1,
                build::complete)
            .getFirst();
    pushRows(KeyDistribution.DENSE, DataType.BIGINT, 0, rowCount, builder);
    assertThat(build.resultNow().hasSpilled()).isEqualTo(expectsSpill);
  }

  @Test
  void largeTableIsBuiltWithLittleMoreThanItsOwnMemory() {
    long wordCount = 1L << 29;
    assertThat(TableBuilder.getScratchBytes(wordCount, 16, Sizing.getTablePageBytes(48L << 30)))
        .isLessThan(wordCount * Long.BYTES / 8);
  }

  @Test
  void probeMatchesAreTrackedBeyondTheIntegerRange() {
    long firstRow = (1L << 31) - 2;
    boolean[] flags = {true, false, false, true};
    ProbeMatches matches = new ProbeMatches(firstRow + flags.length);
    matches.addFlags(firstRow, flags);
    assertThat(matches.getFlags(firstRow, flags.length)).isEqualTo(flags);
    assertThat(matches.getFlags(0, flags.length)).containsOnly(false);
  }

  @Test
  @Tag("external")
  void spilledHotKeyJoinsMoreProbeRowsThanTheIntegerRange(@TempDir Path directory) {
    MemoryPool pool = new MemoryPool(1 << 30);
    TemporarySpace space = new TemporarySpace(List.of(new Disk(directory)), pool);
    LongVector zeros = new LongVector(new long[2048], null);
    int laneCount = 4;
    long laneBatchCount = (1L << 31) / 2048 / laneCount + 1;
    ChecksumSink output = new ChecksumSink(KeyDistribution.DENSE, new AtomicLong());
    IoAccount account = new IoAccount();
    try (ExecutionContext context =
        new ExecutionContext(
            pool.createGrant(0),
            space,
            new CpuScheduler(laneCount),
            account,
            2048,
            RuntimeChoices.DEFAULT)) {
      TestLanes.runJoin(
          createSpec(DataType.BIGINT),
          context,
          laneCount,
          output,
          (builder, lane) ->
              pushRows(KeyDistribution.DENSE, DataType.BIGINT, 0, lane == 0 ? 1 : 0, builder),
          (prober, _) -> {
            for (long batch = 0; batch < laneBatchCount; batch++) {
              prober.accept(new Batch(2048, zeros, zeros));
            }
            prober.finish();
          });
      assertThat(account.getDiskBytes()).isPositive();
    }
    assertThat(output.checksum.get()).isEqualTo(hashPair(0, 0) * 2048 * laneBatchCount * laneCount);
  }

  /** The probe rows have the keys of the second half of the build rows, and as many after them. */
  private static long computeExpectedChecksum(KeyDistribution keys) {
    Map<Long, List<Long>> buildRows =
        LongStream.range(0, ROW_COUNT).boxed().collect(Collectors.groupingBy(keys::getKey));
    Map<Long, List<Long>> unmatchedRows = new HashMap<>(buildRows);
    buildRows.remove(NULL_KEY);
    long checksum = 0;
    for (long probeRow = ROW_COUNT / 2; probeRow < ROW_COUNT * 3 / 2; probeRow++) {
      long key = keys.getKey(probeRow);
      for (long buildRow : buildRows.getOrDefault(key, List.of(-1L))) {
        checksum += hashPair(probeRow, buildRow);
      }
      if (key != NULL_KEY) {
        unmatchedRows.remove(key);
      }
    }
    return checksum
        + unmatchedRows.values().stream()
            .flatMap(List::stream)
            .mapToLong(row -> hashPair(-1, row))
            .sum();
  }

  private static long hashPair(long probeRow, long buildRow) {
    return KeyHasher.mix(KeyHasher.mix(probeRow) + buildRow);
  }

  private static long runJoin(
      KeyDistribution keys, DataType keyType, int laneCount, TestOperatorContext context) {
    ChecksumSink output = new ChecksumSink(keys, new AtomicLong());
    int count = ROW_COUNT / laneCount;
    TestLanes.runJoin(
        createSpec(keyType),
        context,
        laneCount,
        output,
        (builder, lane) -> pushRows(keys, keyType, lane * count, count, builder),
        (prober, lane) -> pushRows(keys, keyType, lane * count + ROW_COUNT / 2, count, prober));
    return output.checksum.get();
  }

  private static JoinSpec createSpec(DataType keyType) {
    List<Column> left =
        List.of(new Column(0, "key", keyType), new Column(1, "row", DataType.BIGINT));
    List<Column> right =
        List.of(new Column(2, "key", keyType), new Column(3, "row", DataType.BIGINT));
    List<Field> fields =
        List.of(
            new Field(keyType, keyType.isLong() ? Domain.ofRange(true, 0, 1L << 40) : Domain.ANY),
            new Field(DataType.BIGINT, Domain.ofRange(false, 0, 2L * ROW_COUNT)));
    Join join =
        new Join(
            1,
            JoinType.FULL,
            new Values(left, List.of()),
            new Values(right, List.of()),
            List.of(new JoinKey(left.getFirst(), right.getFirst(), false)),
            Constant.TRUE,
            List.of(left.getLast(), right.getLast(), right.getFirst()),
            null,
            List.of(),
            Join.NO_MEMORY_LIMIT);
    return new JoinSpec(join, fields, fields);
  }

  private static void pushRows(
      KeyDistribution keys, DataType keyType, int start, int count, BatchSink sink) {
    BatchBuilder batch = new BatchBuilder(List.of(keyType, DataType.BIGINT));
    for (int row = start; row < start + count; row++) {
      long key = keys.getKey(row);
      if (key == NULL_KEY) {
        batch.getColumn(0).appendNull();
      } else if (batch.getColumn(0) instanceof BytesVectorBuilder strings) {
        strings.append(formatKey(key));
      } else {
        ((LongVectorBuilder) batch.getColumn(0)).append(key);
      }
      ((LongVectorBuilder) batch.getColumn(1)).append(row);
      batch.endRow();
      if (batch.isFull(1000) || row == start + count - 1) {
        if (keyType.isLong() || row / 3000 % 2 == 0) {
          sink.accept(batch.build());
        } else {
          pushWithDictionary(batch.build(), sink);
        }
        batch.clear();
      }
    }
    sink.finish();
  }

  /** Pushes two batches that share a dictionary of the distinct keys. */
  private static void pushWithDictionary(Batch batch, BatchSink sink) {
    ByteStringVector keys = (ByteStringVector) batch.getColumn(0);
    Map<Bytes, Integer> entries = new LinkedHashMap<>();
    long[] codes = new long[batch.rowCount()];
    Arrays.setAll(
        codes,
        row ->
            keys.isNull(row)
                ? 0
                : entries.computeIfAbsent(new Bytes(keys.copyValue(row)), _ -> entries.size()));
    Dictionary dictionary = Dictionary.of(List.copyOf(entries.keySet()));
    Batch encoded =
        new Batch(
            codes.length,
            new DictionaryVector(codes, dictionary, keys.nulls()),
            batch.getColumn(1));
    new BatchSplitter(500, sink).accept(encoded);
  }

  /** The lengths cover each way in which strings are stored, hashed and compared. */
  private static byte[] formatKey(long key) {
    int paddingLength = (int) (key % 97 == 0 ? 235 + key % 25 : key % 23);
    return Bytes.of("-".repeat(paddingLength) + key).data();
  }

  /** Receives the probe row's index, and the build row's index and key. */
  private record ChecksumSink(KeyDistribution keys, AtomicLong checksum) implements BatchSink {
    @Override
    public void accept(Batch batch) {
      long sum = 0;
      for (int row = 0; row < batch.rowCount(); row++) {
        long buildRow = readLong(batch.getColumn(1), row);
        long key = buildRow < 0 ? NULL_KEY : keys.getKey(buildRow);
        boolean hasKey =
            (batch.getColumn(2) instanceof ByteStringVector strings && !strings.isNull(row))
                ? Arrays.equals(strings.copyValue(row), formatKey(key))
                : readLong(batch.getColumn(2), row) == key;
        sum += hasKey ? hashPair(readLong(batch.getColumn(0), row), buildRow) : 1;
      }
      checksum.addAndGet(sum);
    }

    @Override
    public void finish() {}

    private static long readLong(Vector column, int row) {
      return column.isNull(row) ? -1 : ((LongVector) column).values()[row];
    }
  }
}
