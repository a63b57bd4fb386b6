package dev.trivet.loader;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BatchReader;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.LongVector;
import dev.trivet.loader.DataFile.Split;
import dev.trivet.session.LoadTicket;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** A load that stages more than its ticket allows is sealed in parts, and is still atomic. */
class LoadPartsTest extends LoadTestBase {
  private static final int SPLIT_COUNT = 16;
  private static final int SPLIT_ROW_COUNT = 50_000;
  private static final String ALL_ROWS = "800000|319999600000";

  @Test
  void partsCommitTogetherUnderOneLabel() throws SQLException {
    client.execute("CREATE TABLE parts (id bigint)");
    assertThat(loadInParts("parts", _ -> client.assertRows("SELECT count(*) FROM parts", "0")))
        .isTrue();
    client.assertRows("SELECT count(*), sum(id) FROM parts", ALL_ROWS);
    client.assertRows("SELECT load_count FROM system.tables WHERE table_name = 'parts'", "4");
    assertThat(loadAtOnce("parts")).isEqualTo(new LoadResult(0, 0, true));
  }

  @Test
  void failureInTheLastPartStoresNothing() throws SQLException {
    client.execute("CREATE TABLE failed_parts (id bigint)");
    assertThatThrownBy(
            () ->
                loadInParts("failed_parts", index -> assertThat(index).isLessThan(SPLIT_COUNT - 1)))
        .hasStackTraceContaining("to be less than");
    client.assertRows("SELECT count(*) FROM failed_parts", "0");
  }

  @Test
  void labelThatAnotherLoadCommitsMeanwhileSkipsAllParts() throws SQLException {
    client.execute("CREATE TABLE raced_parts (id bigint)");
    IntConsumer commitLabel =
        index -> {
          if (index == 1) {
            assertThat(loadAtOnce("raced_parts").rowCount()).isPositive();
          }
        };
    assertThat(loadInParts("raced_parts", commitLabel)).isFalse();
    client.assertRows("SELECT count(*), sum(id) FROM raced_parts", ALL_ROWS);
  }

  private LoadResult loadAtOnce(String table) {
    return FileLoader.loadBatches(
        createRequest(table), List.of(DataType.BIGINT), createOpeners(_ -> {}));
  }

  /** Returns whether the rows were stored. */
  private boolean loadInParts(String table, IntConsumer beforeSplit) throws SQLException {
    LoadRequest request = createRequest(table);
    List<Split> splits =
        createOpeners(beforeSplit).stream()
            .map(opener -> new Split(table, 0, 0, List.of(), opener))
            .toList();
    try (LoadSession session = new LoadSession(request)) {
      LoadTicket ticket = session.beginLoad().orElseThrow();
      SplitWriter.WrittenRows rows =
          SplitWriter.writeAll(
              new LoadTicket(
                  ticket.target(), ticket.workers(), ticket.token(), ticket.defaults(), 1),
              session.describeTable().hashScheme(),
              splits,
              request,
              session);
      session.recordChecksum(rows.checksum());
      if (rows.summary() != null) {
        session.finishLoad(requireNonNull(rows.summary()), Duration.ZERO);
      }
      return session.commitLoad() && rows.summary() != null;
    }
  }

  private LoadRequest createRequest(String table) {
    return new LoadRequest(
        cluster.getUrl(), table, List.of(), table, false, FileOptions.DEFAULT, 1);
  }

  private static List<Callable<BatchReader>> createOpeners(IntConsumer beforeSplit) {
    return IntStream.range(0, SPLIT_COUNT)
        .<Callable<BatchReader>>mapToObj(
            index ->
                () -> {
                  beforeSplit.accept(index);
                  long first = (long) index * SPLIT_ROW_COUNT;
                  long[] ids = LongStream.range(first, first + SPLIT_ROW_COUNT).toArray();
                  Queue<Batch> batches =
                      new ArrayDeque<>(List.of(new Batch(ids.length, new LongVector(ids, null))));
                  return batches::poll;
                })
        .toList();
  }
}
