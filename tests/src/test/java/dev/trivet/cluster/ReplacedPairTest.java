package dev.trivet.cluster;

import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.trivet.benchmark.Jdbc;
import dev.trivet.io.Futures;
import dev.trivet.node.NodeConfig.Timing;
import dev.trivet.pgwire.SqlClient;
import dev.trivet.session.LoginGuard;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Two coordinators are replaced while they run, and reach no other node. */
class ReplacedPairTest extends LoadFixture {
  private static final List<String> PAIR_IDS = List.of(COORDINATOR, "coordinator-1");
  private static final List<String> SURVIVOR_IDS = List.of("coordinator-2", "worker-0");
  private static final InProcessOptions OPTIONS =
      InProcessOptions.ofWorkers(1)
          .withCoordinatorCount(3)
          .withTiming(InProcessOptions.QUICK_FAILURES);

  /** A lease of 7 s outlasts the start of a cluster. */
  private static final Timing LONG_LEASE =
      new Timing(
          Duration.ofMillis(500),
          Duration.ofSeconds(6),
          Duration.ofMillis(50),
          Timing.DEFAULT.replacementDelay(),
          Timing.DEFAULT.leaseTimeout());

  @Test
  void successorsCommitOnlyAfterTheLeaseOfTheOldPair() throws Exception {
    InProcessOptions options = OPTIONS.withTiming(LONG_LEASE);
    cluster = InProcessCluster.start(directory, options);
    executeSql(cluster, "CREATE VIEW answer AS SELECT 'old'");
    assertSuccessorsAwaitTheLease(options);
  }

  /** Bug 3400. A rename keeps the identity of a directory's lock file. */
  @Test
  void pairOnItsOldDirectoriesCommitsOnlyAfterTheLeaseOfItsReplacements() throws Exception {
    InProcessOptions options = OPTIONS.withTiming(LONG_LEASE);
    cluster = InProcessCluster.start(directory, options);
    executeSql(cluster, "CREATE VIEW answer AS SELECT 'old'");
    InProcessCluster.waitUntil(
        "the pair has recorded its locks",
        () ->
            PAIR_IDS.stream()
                .allMatch(id -> Files.exists(directory.resolve(id, "disk-0", "last-lock"))));
    Path newDirectory = Files.createDirectory(directory.resolve("new"));
    for (String nodeId : PAIR_IDS) {
      cluster.killNode(nodeId);
      Files.move(directory.resolve(nodeId), newDirectory.resolve(nodeId));
    }
    PAIR_IDS.forEach(cluster::startNode);
    cluster.waitUntilReady();
    InProcessCluster.waitUntil(
        "the replacements have recorded their locks",
        () ->
            PAIR_IDS.stream()
                .allMatch(id -> Files.exists(directory.resolve(id, "disk-0", "last-lock"))));

    assertSuccessorsAwaitTheLease(options);
  }

  private void assertSuccessorsAwaitTheLease(InProcessOptions options) throws Exception {
    copySurvivors();
    SURVIVOR_IDS.forEach(cluster::startNode);
    cluster.waitUntilReady();
    try (SqlClient client = new SqlClient(cluster.connect(COORDINATOR))) {
      client.assertRows("TABLE answer", "old");
      // The pair's connections stay open, as if the partition hid the move of the other nodes.
      cluster.partitionNodes(Set.of(COORDINATOR, "coordinator-1"));
      try (InProcessCluster successors = startSuccessors(options)) {
        executeSql(successors, "CREATE OR REPLACE VIEW answer AS SELECT 'new'");

        client.assertError("TABLE answer", "57P03");
      }
    }
  }

  @Test
  void oldPairRefusesADroppedUser() throws Exception {
    startCluster(OPTIONS);
    executeSql(cluster, "CREATE USER analyst PASSWORD 'secret-password'");
    executeSql(cluster, "CREATE USER operator SUPERUSER PASSWORD 'secret-password'");
    copySurvivors();
    try (InProcessCluster successors = startSuccessors(OPTIONS)) {
      executeSql(successors, "DROP USER analyst, operator");
    }
    openSnapshot(COORDINATOR).close();

    assertThatThrownBy(() -> openAndCloseSession("analyst")).hasMessageContaining("no lease");
    assertThatThrownBy(() -> openAndCloseSession("operator")).hasMessageContaining("no lease");
  }

  @Test
  void oldPairRefusesTheOpenSessionOfADroppedUser() throws Exception {
    startCluster(OPTIONS);
    executeSql(cluster, "CREATE USER operator SUPERUSER PASSWORD 'secret-password'");
    try (SqlClient client = SqlClient.connectAs(cluster, 0, "operator", "secret-password")) {
      copySurvivors();
      try (InProcessCluster successors = startSuccessors(OPTIONS)) {
        executeSql(successors, "DROP USER operator");
      }

      client.assertError("TABLE system.queries", "57P03", "no lease");
      client.assertError("TABLE pg_stat_activity", "57P03", "no lease");
    }
  }

  /** Bug 3261. */
  @Test
  void exemptionOfAScraperKeepsNoSessionWorking() throws Exception {
    startCluster(OPTIONS);
    executeSql(cluster, "CREATE USER scraper PASSWORD 'secret-password'");
    LoginExemptions.allowLogin(cluster, COORDINATOR, "scraper", Long.MAX_VALUE);
    try (SqlClient client = SqlClient.connectAs(cluster, 0, "scraper", "secret-password")) {
      copySurvivors();
      try (InProcessCluster successors = startSuccessors(OPTIONS)) {
        executeSql(successors, "DROP USER scraper");
      }

      client.assertError("TABLE pg_stat_activity", "57P03", "no lease");
    }
  }

  /** Bug 3522. */
  @Test
  void exemptionDoesNotPassToALaterUserOfTheName() throws Exception {
    startCluster(InProcessOptions.ofWorkers(2).withCoordinatorCount(3));
    String creation = "CREATE USER operator SUPERUSER PASSWORD 'secret-password'";
    executeSql(cluster, creation);
    LoginExemptions.allowLogin(cluster, COORDINATOR, "operator", Long.MAX_VALUE);
    executeSql(cluster, "DROP USER operator");
    executeSql(cluster, creation);

    List.of("coordinator-2", "worker-0", "worker-1").forEach(cluster::killNode);

    InProcessCluster.waitUntil(
        "the login is refused",
        () ->
            String.valueOf(catchThrowable(() -> openAndCloseSession("operator")))
                .contains("run \"trivet allow-login\""));
    assertThatThrownBy(
            () ->
                Futures.await(
                    cluster
                        .getNode("coordinator-1")
                        .getTransport()
                        .call(COORDINATOR, new LoginGuard.GetUserId("Operator"))))
        .hasMessageContaining("user \"Operator\" does not exist");
  }

  @Test
  void allowedSuperuserRegainsTheLeaseByRetiringWorkers() throws Exception {
    startCluster(InProcessOptions.ofWorkers(4).withCoordinatorCount(3));
    executeSql(cluster, "CREATE USER operator SUPERUSER PASSWORD 'secret-password'");
    List.of("coordinator-2", "worker-2", "worker-3").forEach(cluster::killNode);
    LoginExemptions.allowLogin(cluster, COORDINATOR, "operator", 1);
    InProcessCluster.waitUntil(
        "the login is refused",
        () ->
            String.valueOf(catchThrowable(() -> openAndCloseSession("operator")))
                .contains("run \"trivet allow-login\""));

    LoginExemptions.allowLogin(cluster, COORDINATOR, "operator", Long.MAX_VALUE);

    assertThatThrownBy(() -> cluster.connect(COORDINATOR)).hasMessageContaining("no lease");
    assertThatThrownBy(() -> SqlClient.connectAs(cluster, 0, "operator", "wrong"))
        .hasMessageContaining("password authentication failed");
    try (SqlClient client = SqlClient.connectAs(cluster, 0, "operator", "secret-password")) {
      client.assertRows("SELECT count(*) FROM system.nodes", "7");
      client.execute("CALL trivet.retire_workers('worker-2', 'worker-3')");
    }
    InProcessCluster.waitUntil(
        "other users can log in",
        () -> catchThrowable(() -> cluster.connect(COORDINATOR).close()) == null);
  }

  /** Stops the survivors, and copies them to a cluster whose other coordinators are empty. */
  private void copySurvivors() throws IOException {
    openSnapshot(SURVIVOR_IDS.getFirst()).close();
    for (String nodeId : SURVIVOR_IDS) {
      cluster.killNode(nodeId);
      copyDirectory(directory.resolve(nodeId), directory.resolve("new").resolve(nodeId));
    }
  }

  private InProcessCluster startSuccessors(InProcessOptions options) {
    return InProcessCluster.start(directory.resolve("new"), options);
  }

  private void openAndCloseSession(String userName) throws SQLException {
    SqlClient.connectAs(cluster, 0, userName, "secret-password").close();
  }

  /** Returns the address and the credentials. */
  private static String[] splitUrl(InProcessCluster target) {
    return target.getJdbcUrl().split("\\?", 2);
  }

  /** The successors' catalog has the administrator's password of the old cluster. */
  private void executeSql(InProcessCluster target, String sql) throws SQLException {
    String url = splitUrl(target)[0] + "?" + splitUrl(cluster)[1];
    try (Connection connection = DriverManager.getConnection(url)) {
      Jdbc.execute(connection, sql);
    }
  }
}
