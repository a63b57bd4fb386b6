package dev.trivet.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.trivet.benchmark.Jdbc;
import dev.trivet.knownbugs.ExpectedFailure;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Two coordinators are replaced while they run, and reach no other node. */
class ReplacedPairTest extends LoadFixture {
  @Test
  void oldPairRefusesADroppedUser() throws Exception {
    InProcessOptions options =
        InProcessOptions.ofWorkers(1)
            .withCoordinatorCount(3)
            .withTiming(InProcessOptions.QUICK_FAILURES);
    startCluster(options);
    executeSql(cluster, "CREATE USER analyst PASSWORD 'secret-password'");
    openSnapshot("coordinator-2").close();
    Path newDirectory = directory.resolve("new");
    for (String nodeId : List.of("coordinator-2", "worker-0")) {
      cluster.killNode(nodeId);
      copyDirectory(directory.resolve(nodeId), newDirectory.resolve(nodeId));
    }
    try (InProcessCluster successors = InProcessCluster.start(newDirectory, options)) {
      executeSql(successors, "DROP USER analyst");
    }

    openSnapshot(COORDINATOR).close();
    String url = splitUrl(cluster)[0];
    Throwable error =
        catchThrowable(
            () -> DriverManager.getConnection(url, "analyst", "secret-password").close());

    ExpectedFailure.assertBugShows(510, "not to be null", () -> assertThat(error).isNotNull());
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
