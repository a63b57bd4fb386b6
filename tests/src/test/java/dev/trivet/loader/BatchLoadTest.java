package dev.trivet.loader;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BatchReader;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.LongVector;
import dev.trivet.pgwire.SqlClientTestBase;
import java.sql.SQLException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.Test;

class BatchLoadTest extends SqlClientTestBase {
  @Test
  void loadsEveryPartOnceUnderItsLabel() throws SQLException {
    client.execute("CREATE TABLE batch_rows (id bigint)");
    List<Callable<BatchReader>> parts = List.of(createPart(1, 2), createPart(3));
    assertThat(loadParts("batch_rows", parts)).isEqualTo(new LoadResult(3, 0, false));
    assertThat(loadParts("batch_rows", parts)).isEqualTo(new LoadResult(0, 0, true));
    client.assertRows("SELECT sum(id) FROM batch_rows", "6");
  }

  @Test
  void refusesBatchesOfOtherTypes() throws SQLException {
    client.execute("CREATE TABLE batch_texts (id text)");
    assertThatThrownBy(() -> loadParts("batch_texts", List.of(createPart(1))))
        .hasMessageContaining("the batches have the types [bigint]");
  }

  private LoadResult loadParts(String table, List<Callable<BatchReader>> parts) {
    return FileLoader.loadBatches(
        new LoadRequest(cluster.getUrl(), table, List.of(), table, false, FileOptions.DEFAULT, 2),
        List.of(DataType.BIGINT),
        parts);
  }

  private static Callable<BatchReader> createPart(long... values) {
    return () -> {
      Queue<Batch> batches =
          new ArrayDeque<>(List.of(new Batch(values.length, new LongVector(values, null))));
      return batches::poll;
    };
  }
}
