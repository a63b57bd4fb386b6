package dev.trivet.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.cli.TrivetCommand;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.io.Futures;
import dev.trivet.io.external.StoreLocation;
import dev.trivet.node.QueryMessages.ExportOutput;
import dev.trivet.pgwire.SqlClient;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;

/** Exports queries, and injects faults into the workers' uploads. */
abstract class ExportFixture extends ModelFixture {
  static final int FILE_COUNT_INDEX = 1;
  static final int SIZE_INDEX = 2;

  @TempDir Path outputDirectory;

  StoreLocation locateDirectory(String name) {
    return new StoreLocation(outputDirectory.resolve(name).toString(), Map.of());
  }

  static String createCall(StoreLocation location, String query) {
    return "CALL trivet.export('%s', 'query=%s'%s)"
        .formatted(
            location,
            query.replace("'", "''"),
            location.options().entrySet().stream()
                .map(option -> ", '" + option.getKey() + "=" + option.getValue() + "'")
                .collect(Collectors.joining()));
  }

  static List<String> selectInDuckDb(String sql) throws SQLException {
    try (SqlClient client = new SqlClient(DriverManager.getConnection("jdbc:duckdb:"))) {
      return client.selectRows(sql);
    }
  }

  /** Returns one value of the row that an export returns. */
  static int parseCount(String counts, int index) {
    return Integer.parseInt(counts.split("\\|", -1)[index]);
  }

  /**
   * Asserts that {@code location} has only the files of the export that returned {@code counts}.
   */
  static void assertComplete(StoreLocation location, String counts) {
    List<String> names = location.openStore().listObjects("");
    assertThat(names).hasSize(1 + parseCount(counts, FILE_COUNT_INDEX)).startsWith("_SUCCESS");
    assertThat(names.stream().skip(1)).allMatch(name -> name.matches("part-[-\\d]+\\.parquet"));
  }

  String runCommand(int expectedStatus, String name, Object... arguments) {
    StringWriter output = new StringWriter();
    int status =
        TrivetCommand.createCommandLine()
            .setOut(new PrintWriter(output))
            .setErr(new PrintWriter(output))
            .execute(
                Stream.concat(Stream.of(name, "--url", cluster.getUrl()), Stream.of(arguments))
                    .map(Object::toString)
                    .toArray(String[]::new));
    assertThat(status).as(output.toString()).isEqualTo(expectedStatus);
    return output.toString();
  }

  /**
   * Has {@code nodeId} finish the files of its first request, runs {@code action}, and then fails
   * that request with {@code state}. Returns the ids of all attempts that upload.
   */
  Set<Long> failAfterFirstUpload(String nodeId, SqlState state, Runnable action) {
    Set<Long> attemptIds = ConcurrentHashMap.newKeySet();
    AtomicBoolean hasFailed = new AtomicBoolean();
    interceptUploads(
        (workerId, request) -> {
          attemptIds.add(request.attemptId());
          if (workerId.equals(nodeId) && !hasFailed.getAndSet(true)) {
            assertThat(
                    Futures.await(cluster.getNode(COORDINATOR).getTransport().call(nodeId, request))
                        .receipts())
                .isNotEmpty();
            action.run();
            throw new TrivetException(state, "injected");
          }
        });
    return attemptIds;
  }

  void interceptUploads(BiConsumer<String, ExportOutput> interceptor) {
    for (String nodeId : cluster.getWorkerIds()) {
      cluster
          .getNode(nodeId)
          .getTransport()
          .setRequestInterceptor(
              request -> {
                if (request instanceof ExportOutput upload) {
                  interceptor.accept(nodeId, upload);
                }
              });
    }
  }
}
