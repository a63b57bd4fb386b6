package dev.trivet.benchmark.parts;

import dev.trivet.benchmark.Jdbc;
import dev.trivet.benchmark.oracle.PartialResult;
import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BytesVectorBuilder;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.LongVector;
import dev.trivet.columnar.Vector;
import dev.trivet.loader.FileLoader;
import dev.trivet.loader.FileOptions;
import dev.trivet.loader.LoadRequest;
import dev.trivet.loader.SqlUrl;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Base64;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/** The oracle's partial results in the cluster, in Base64. Each has a checksum of its own. */
record ResultTable(String url) {
  static final String CREATE_TABLE =
      "CREATE TABLE benchmark_results (part_index INTEGER, chunk_index INTEGER, chunk TEXT)"
          + " DISTRIBUTED BY (part_index)";

  private static final int CHUNK_BYTES = Batch.MAX_STRING_BYTES / 2;

  /** Returns false if {@code label} is already committed. */
  boolean storeResult(int partIndex, PartialResult result, String label) throws IOException {
    byte[] text = Base64.getEncoder().encode(result.encodeBytes());
    Queue<Batch> batches = new ConcurrentLinkedQueue<>();
    for (int start = 0; start < text.length; start += CHUNK_BYTES) {
      BytesVectorBuilder chunk = new BytesVectorBuilder();
      chunk.append(text, start, Math.min(text.length, start + CHUNK_BYTES));
      batches.add(
          new Batch(1, createVector(partIndex), createVector(start / CHUNK_BYTES), chunk.build()));
    }
    return !FileLoader.loadBatches(
            new LoadRequest(
                url, "benchmark_results", List.of(), label, false, FileOptions.DEFAULT, 1),
            List.of(DataType.INTEGER, DataType.INTEGER, DataType.TEXT),
            List.of(() -> batches::poll))
        .alreadyCommitted();
  }

  PartialResult mergeResults(int partCount) throws IOException, SQLException {
    PartialResult total = new PartialResult();
    try (Connection connection = Jdbc.disableResultCache(SqlUrl.parse(url).connect())) {
      for (int index = 0; index < partCount; index++) {
        String sql =
            "SELECT chunk FROM benchmark_results WHERE part_index = %d ORDER BY chunk_index"
                .formatted(index);
        String text = String.join("", Jdbc.queryStrings(connection, sql));
        try {
          total.addResult(PartialResult.decodeBytes(Base64.getDecoder().decode(text)));
        } catch (IOException | IllegalArgumentException error) {
          throw new IOException(
              "part_index " + index + " of benchmark_results is missing or damaged: " + error,
              error);
        }
      }
    }
    return total;
  }

  private static Vector createVector(long value) {
    return new LongVector(new long[] {value}, null);
  }
}
