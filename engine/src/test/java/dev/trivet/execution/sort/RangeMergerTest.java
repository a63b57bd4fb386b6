package dev.trivet.execution.sort;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BatchReader;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.LongVector;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.execution.ThreadScope;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RangeMergerTest {
  private static final List<DataType> TYPES = List.of(DataType.BIGINT, DataType.BIGINT);
  private static final RowOrder ORDER =
      new RowOrder(new RowOrder.Key(0, DataType.BIGINT, false, false));

  @Test
  void emitsEachRowOnceAndInOrder() {
    Random random = new Random(1);
    for (int trial = 0; trial < 200; trial++) {
      List<long[]> inputs =
          Stream.generate(
                  () ->
                      random
                          .longs(random.nextInt(300), 0, 1L << random.nextInt(12))
                          .sorted()
                          .toArray())
              .limit(random.nextInt(9))
              .toList();
      long offset = random.nextBoolean() ? 0 : random.nextInt(300);
      long limit = random.nextBoolean() ? Long.MAX_VALUE : random.nextInt(500);
      AtomicLong nextId = new AtomicLong();
      List<BatchReader> readers =
          inputs.stream().map(keys -> createReader(keys, 1 + random.nextInt(50), nextId)).toList();
      List<Batch> batches =
          mergeOnThreads(
              new RangeMerger(readers, TYPES, ORDER, offset, limit, 1 + random.nextInt(8)));
      assertThat(streamColumn(batches, 0).toArray())
          .isEqualTo(
              inputs.stream()
                  .flatMapToLong(Arrays::stream)
                  .sorted()
                  .skip(offset)
                  .limit(limit)
                  .toArray());
      assertThat(streamColumn(batches, 1)).doesNotHaveDuplicates();
    }
  }

  @Test
  void readsNoMoreAfterAReaderFails() {
    AtomicLong readCount = new AtomicLong();
    BatchReader failing =
        () -> {
          throw new TrivetException(
              SqlState.IO_ERROR, "read " + readCount.incrementAndGet() + " failed");
        };
    assertThatThrownBy(
            () -> mergeOnThreads(new RangeMerger(List.of(failing), TYPES, ORDER, 0, 9, 1)))
        .hasMessage("read 1 failed");
    assertThat(readCount).hasValue(1);
  }

  private static List<Batch> mergeOnThreads(RangeMerger merger) {
    List<Batch> result = new ArrayList<>();
    Runnable merge =
        () ->
            merger.mergeRanges(
                () -> {},
                batches ->
                    () -> {
                      result.addAll(batches);
                      return true;
                    });
    ThreadScope threads = new ThreadScope();
    threads.run(() -> Collections.nCopies(3, merge).forEach(threads::fork));
    return result;
  }

  private static LongStream streamColumn(List<Batch> batches, int column) {
    return batches.stream()
        .flatMapToLong(
            batch ->
                Arrays.stream(
                    ((LongVector) batch.getColumn(column)).values(), 0, batch.rowCount()));
  }

  /** Reuses its arrays, as real readers do. The second column is a unique identifier. */
  private static BatchReader createReader(long[] keys, int batchRowCount, AtomicLong nextId) {
    Iterator<Long> remaining = Arrays.stream(keys).iterator();
    long[] batchKeys = new long[batchRowCount];
    long[] ids = new long[batchRowCount];
    return () -> {
      int count = 0;
      for (; count < batchRowCount && remaining.hasNext(); count++) {
        batchKeys[count] = remaining.next();
        ids[count] = nextId.incrementAndGet();
      }
      return count == 0
          ? null
          : new Batch(count, new LongVector(batchKeys, null), new LongVector(ids, null));
    };
  }
}
