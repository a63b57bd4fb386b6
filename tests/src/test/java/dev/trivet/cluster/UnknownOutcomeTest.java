package dev.trivet.cluster;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.io.Futures;
import dev.trivet.pgwire.SqlClient;
import java.sql.SQLException;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** What a client gets for a commit that is applied, but that no node confirms. */
class UnknownOutcomeTest extends ClusterFixture {
  private static final String COORDINATOR = "coordinator-0";
  private static final String INSERT = "INSERT INTO sales VALUES (1, random())";
  private static final Set<String> CONFIRMATIONS = Set.of("RecordHistory", "HasEntry");

  @Test
  void terminationKeepsTheUnknownOutcome() throws SQLException {
    startCluster(InProcessOptions.ofWorkers(2).withCoordinatorCount(3));
    try (SqlClient client = new SqlClient(cluster.connect(COORDINATOR));
        SqlClient operator = new SqlClient(cluster.connect(COORDINATOR))) {
      client.execute("CREATE TABLE sales (id int, rate float8)");
      interruptCommit(client, operator, "pg_terminate_backend");
      operator.assertRows("SELECT id FROM sales", "1");
    }
  }

  @Test
  void sameSessionCanRepeatAVolatileStatement() throws SQLException {
    startCluster(InProcessOptions.ofWorkers(2).withCoordinatorCount(3));
    try (SqlClient client = new SqlClient(cluster.connect(COORDINATOR));
        SqlClient operator = new SqlClient(cluster.connect(COORDINATOR))) {
      client.execute("CREATE TABLE sales (id int, rate float8)");
      interruptCommit(client, operator, "pg_cancel_backend");

      client.assertError("INSERT INTO sales VALUES (2)", "55000", "the first attempt is stored");
      client.execute(INSERT);
      client.assertError(INSERT, "55000");
      client.assertRows("SELECT id FROM sales", "1");
    }
  }

  /** Calls {@code functionName} for the client once its labeled INSERT is in the catalog. */
  private void interruptCommit(SqlClient client, SqlClient operator, String functionName)
      throws SQLException {
    String processId = client.selectRows("SELECT pg_backend_pid()").getFirst();
    client.execute("SET trivet.load_label = 'day'");
    client.execute("BEGIN; " + INSERT);
    for (String nodeId : cluster.getNodeIds()) {
      cluster.getNode(nodeId).getTransport().setRequestInterceptor(this::refuseConfirmation);
    }
    CompletableFuture<Void> commit =
        CompletableFuture.runAsync(
            () -> client.assertError("COMMIT", "08007"), Thread::startVirtualThread);
    InProcessCluster.waitUntil("the label is committed", this::isLabelCommitted);
    operator.execute("SELECT %s(%s)".formatted(functionName, processId));
    Futures.await(commit);
    for (String nodeId : cluster.getNodeIds()) {
      cluster.getNode(nodeId).getTransport().setRequestInterceptor(_ -> {});
    }
  }

  private void refuseConfirmation(Object request) {
    if (CONFIRMATIONS.contains(request.getClass().getSimpleName())) {
      throw new TrivetException(SqlState.CONNECTION_FAILURE, "injected failure");
    }
  }

  private boolean isLabelCommitted() {
    return !cluster.getCoordinator(COORDINATOR).getCatalog().getLocalState().labels().isEmpty();
  }
}
