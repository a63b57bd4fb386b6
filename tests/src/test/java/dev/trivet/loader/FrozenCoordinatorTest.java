package dev.trivet.loader;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.trivet.cluster.ClusterNode;
import dev.trivet.cluster.FreePorts;
import dev.trivet.cluster.LocalCluster;
import dev.trivet.cluster.Profile;
import dev.trivet.knownbugs.ExpectedFailure;
import dev.trivet.pgwire.Programs;
import dev.trivet.pgwire.SqlClient;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Stops a coordinator's process with SIGSTOP, so that its kernel keeps its connections open. */
@Tag("external")
class FrozenCoordinatorTest {
  @TempDir private static Path directory;
  private static LocalCluster cluster;
  private static ClusterNode coordinator;

  @BeforeAll
  static void startCluster() {
    cluster =
        LocalCluster.start(
            directory.resolve("cluster"), Profile.DEFAULT, FreePorts.findBasePort(), null);
    coordinator = cluster.getCoordinators().getFirst();
  }

  @AfterAll
  static void stopCluster() {
    try (LocalCluster _ = cluster) {
      cluster.stop();
    }
  }

  @AfterEach
  void resumeCoordinator() {
    coordinator.resume();
    cluster.awaitReady();
  }

  @Test
  void loadFailsInAStatementAndHasAnUnknownOutcomeInItsCommit() throws SQLException {
    String url =
        cluster.getUrl().replaceFirst("@[^/]*", "@127.0.0.1:" + coordinator.sqlPort())
            + "?connect_timeout=5";
    LoadRequest request = LoadRequest.of(url, "absent", List.of());
    try (LoadSession reading = new LoadSession(request, Duration.ofSeconds(1));
        LoadSession committing = new LoadSession(request, Duration.ofSeconds(1))) {
      assertThat(committing.hasTable()).isFalse();
      coordinator.freeze();
      SqlClient.assertFailure(reading::hasTable, "08006");
      assertThatThrownBy(committing::commitLoad)
          .hasMessageContainingAll("outcome of the commit is unknown", "not answered for 1 s");
    }
  }

  @Test
  void statementOfAHealthyCoordinatorOutlastsTheTimeout() throws SQLException {
    SqlUrl url = SqlUrl.parse(cluster.getUrl());
    try (Connection connection = url.connect();
        Statement statement = connection.createStatement()) {
      statement.execute("SET statement_timeout = '3s'");
      CoordinatorWatchdog watchdog =
          new CoordinatorWatchdog(connection, url, Duration.ofMillis(600));
      String endlessQuery = "SELECT sum(i % 7) FROM generate_series(1, 1000000000000) i";
      SqlClient.assertFailure(
          () -> watchdog.watchCall(() -> statement.execute(endlessQuery)), "57014");
    }
  }

  /** The socket timeout, of twice the failure timeout, only ends the wait that shows the bug. */
  @Test
  void statementTimeoutEndsTheWaitForAFrozenCoordinator() throws SQLException {
    String url = cluster.getUrl().replaceFirst("@[^/]*", "@127.0.0.1:" + coordinator.sqlPort());
    try (Connection connection = SqlUrl.parse(url).connect();
        Statement statement = connection.createStatement()) {
      statement.execute("SET statement_timeout = '1s'");
      connection.setNetworkTimeout(Runnable::run, 12_000);
      coordinator.freeze();
      Throwable error = catchThrowable(() -> statement.execute("SELECT 1"));

      ExpectedFailure.assertBugShows(
          815,
          "SocketTimeoutException",
          () -> assertThat(String.valueOf(error.getCause())).doesNotContain("Read timed out"));
    }
  }

  @Test
  void printedUrlSkipsAFrozenCoordinator() throws IOException, InterruptedException, SQLException {
    String password = SqlUrl.parse(cluster.getUrl()).getPassword();
    String url = cluster.getUrlWithoutPassword() + "&password=" + password;
    coordinator.freeze();
    assertThat(Programs.runProgram(new ProcessBuilder("psql", "-XAtc", "SELECT 6 * 7", url)))
        .contains("42");
    try (Connection connection = SqlUrl.parse(url).connect()) {
      assertThat(connection.isValid(0)).isTrue();
    }
  }
}
