package dev.trivet.benchmark.differential;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.cluster.InProcessCluster;
import dev.trivet.cluster.InProcessOptions;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.node.QueryMessages.RunFragment;
import dev.trivet.pgwire.SqlClient;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/**
 * Runs the statements of {@link NonRepeatableGenerator}. {@code -DstatementCount=N} and {@code
 * -Dseed=N} change the sample.
 */
@Execution(ExecutionMode.CONCURRENT)
class NonRepeatableInputTest {
  private static final long FIRST_SEED = Long.getLong("seed", 0);
  private static final int STATEMENT_COUNT = Integer.getInteger("statementCount", 60);
  private static final int WORKER_COUNT = 3;
  private static final String VICTIM = "worker-2";

  @TempDir Path directory;
  private final List<String> failures = new ArrayList<>();
  private final AtomicInteger faultCount = new AtomicInteger();

  @Test
  @Tag("external")
  void postgresqlReturnsTheExpectedRowCounts() throws IOException, SQLException {
    try (PostgresServer server = PostgresServer.start();
        SqlClient client = new SqlClient(server.connect())) {
      client.execute(NonRepeatableGenerator.SCHEMA);
      for (long seed : listSeeds(STATEMENT_COUNT)) {
        runStatement(client, seed, "");
      }
    }
    assertThat(failures).isEmpty();
  }

  @Test
  void usesAgreeUnderGeneratedSettings() throws SQLException {
    try (InProcessCluster cluster = startCluster();
        SqlClient client = createTables(cluster)) {
      for (long seed : listSeeds(STATEMENT_COUNT)) {
        runStatement(
            client, seed, String.join("; ", TestCase.generateSettings(new Choices(~seed))));
      }
    }
    assertThat(failures).isEmpty();
  }

  @Test
  void usesAgreeUnderForcedReplanning() throws SQLException {
    try (InProcessCluster cluster = startCluster();
        SqlClient client = createTables(cluster)) {
      for (long seed : listSeeds(STATEMENT_COUNT)) {
        runStatement(
            client,
            seed,
            "SET trivet.strategy = materialize_all; SET trivet.forced_optimizations = replanning");
      }
    }
    assertThat(failures).isEmpty();
  }

  /** The coordinator treats the outputs of a worker that reports a disk error as lost. */
  @Test
  void usesAgreeAfterAWorkerFailsTheLastFragment() throws SQLException {
    try (InProcessCluster cluster = startCluster();
        SqlClient client = createTables(cluster)) {
      for (long seed : listSeeds(STATEMENT_COUNT)) {
        injectBeforeLastFragment(
            cluster,
            () -> {
              throw new TrivetException(SqlState.IO_ERROR, "injected disk error");
            });
        Choices choices = new Choices(~seed);
        runStatement(
            client,
            seed,
            "SET trivet.mirror_outputs = %s; SET trivet.forced_optimizations = '%s'"
                .formatted(
                    choices.pickText("off", "off", "on"),
                    choices.pickText("", "replanning", "checkpoints", "semi_join_reduction")));
      }
    }
    assertThat(failures).isEmpty();
    assertThat(faultCount).hasValue(STATEMENT_COUNT);
  }

  @Test
  void usesAgreeAfterAWorkerIsKilled() throws SQLException {
    // A restart is slow, so only statements with a summary that can outlive its input run.
    List<Long> seeds =
        Stream.iterate(FIRST_SEED, seed -> seed + 1)
            .filter(
                seed ->
                    NonRepeatableGenerator.generateStatement(new Choices(seed))
                        .matches("(?s).*f.k = 1.*checksum.*"))
            .limit(STATEMENT_COUNT / 10)
            .toList();
    try (InProcessCluster cluster = startCluster();
        SqlClient client = createTables(cluster)) {
      for (long seed : seeds) {
        injectBeforeLastFragment(cluster, () -> cluster.killNode(VICTIM));
        runStatement(client, seed, "");
        cluster.startNode(VICTIM);
        cluster.waitUntilReady();
      }
    }
    assertThat(failures).isEmpty();
    assertThat(faultCount).hasValue(seeds.size());
  }

  private InProcessCluster startCluster() {
    return InProcessCluster.start(
        directory, InProcessOptions.ofWorkers(WORKER_COUNT).withLaneCount(2));
  }

  private static SqlClient createTables(InProcessCluster cluster) throws SQLException {
    SqlClient client = new SqlClient(cluster.connect());
    // With measured shares, a plan may leave the victim out.
    client.execute(NonRepeatableGenerator.SCHEMA + "; SET trivet.node_shares = uniform");
    return client;
  }

  private static List<Long> listSeeds(int count) {
    return LongStream.range(FIRST_SEED, FIRST_SEED + count).boxed().toList();
  }

  private void injectBeforeLastFragment(InProcessCluster cluster, Runnable fault) {
    AtomicBoolean isInjected = new AtomicBoolean();
    cluster
        .getNode(VICTIM)
        .getTransport()
        .setRequestInterceptor(
            request -> {
              if (request instanceof RunFragment run
                  && run.isResult()
                  && !isInjected.getAndSet(true)) {
                faultCount.incrementAndGet();
                fault.run();
              }
            });
  }

  private void runStatement(SqlClient client, long seed, String settings) throws SQLException {
    String sql = NonRepeatableGenerator.generateStatement(new Choices(seed));
    client.execute("BEGIN; " + settings);
    String outcome;
    try (Statement statement = client.connection().createStatement()) {
      int rowCount =
          statement.execute(sql)
              ? SqlClient.readRows(statement.getResultSet()).size()
              : statement.getUpdateCount();
      outcome = rowCount + " rows";
    } catch (SQLException error) {
      outcome = error.toString();
    }
    client.execute("ROLLBACK");
    if (!outcome.equals(NonRepeatableGenerator.KEY_COUNT + " rows")) {
      failures.add("%nseed %d: %s from %s;%n%s".formatted(seed, outcome, settings, sql));
    }
  }
}
