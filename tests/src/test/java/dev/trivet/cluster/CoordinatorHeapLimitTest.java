package dev.trivet.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.pgwire.SqlClient;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.Collections;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Short statements that make a coordinator hold much memory. */
@Tag("external")
class CoordinatorHeapLimitTest {
  private static final String COUNT_COLUMNS =
      "SELECT count(*) FROM information_schema.columns WHERE table_name LIKE 'wide%'";
  private static final String ROW_COUNT = "60000";

  private static ProcessFixture fixture;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws Exception {
    fixture = ProcessFixture.start(directory, "");
    try (SqlClient client = fixture.openClient()) {
      for (int table = 0; table < 60; table++) {
        client.execute("CREATE TABLE wide_%d (%s)".formatted(table, joinTerms(1000, "c%d int")));
      }
      client.execute("CREATE VIEW prices AS VALUES " + joinTerms(30_000, "(%1$d, 'sku%1$d', 2)"));
    }
  }

  @AfterEach
  void checkNodes() {
    fixture.assertNodesAreRunning();
  }

  @AfterAll
  static void stopCluster() {
    fixture.close();
  }

  @Test
  void historyAndCursorsKeepNoLogicalPlan() throws SQLException {
    try (SqlClient client = fixture.openClient()) {
      client.execute("BEGIN");
      for (int cursor = 0; cursor < 12; cursor++) {
        client.execute("DECLARE c%d CURSOR FOR ".formatted(cursor) + COUNT_COLUMNS);
      }
      client.assertRows("FETCH c0", ROW_COUNT);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {COUNT_COLUMNS, "SELECT sum(column3) FROM prices"})
  void eachOfManySessionsSucceedsOrFailsAlone(String query) throws InterruptedException {
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      Callable<String> session = () -> fixture.queryOutcome(query);
      assertThat(executor.invokeAll(Collections.nCopies(60, session)))
          .extracting(Future::resultNow)
          .isSubsetOf(ROW_COUNT, "53200");
    }
    assertThat(fixture.queryOutcome(query)).isEqualTo(ROW_COUNT);
  }

  private static String joinTerms(int count, String format) {
    return IntStream.range(0, count).mapToObj(format::formatted).collect(Collectors.joining(", "));
  }
}
