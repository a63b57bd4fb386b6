package dev.trivet.pgwire;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.cluster.InProcessCluster;
import dev.trivet.io.Clock;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The reply to a statement, its stored effect and its row in system.queries agree. */
class StatementOutcomeTest extends SqlClientTestBase {
  /** 100 MB, more than the sockets buffer. */
  private static final String LARGE_QUERY =
      "SELECT i::text::char(10000) FROM generate_series(1, 10000) i";

  @Test
  void commitsPipelinedInsertAtAnEmptyQuery() throws Exception {
    client.execute("CREATE TABLE pinged (id int)");
    try (WireClient wire = new WireClient(cluster).logIn()) {
      wire.sendExtended("INSERT INTO pinged VALUES (1)");
      wire.sendMessage('Q', "-- ping");
      assertThat(wire.readReplies()).containsExactly("1", "2", "C INSERT 0 1", "I", "Z I");
    }
    client.assertRows("TABLE pinged", "1");
  }

  @Test
  void doesNotAcknowledgeACompletedPortalAgain() throws Exception {
    client.execute("CREATE TABLE executed_twice (id int)");
    try (WireClient wire = new WireClient(cluster).logIn()) {
      wire.sendExtended("INSERT INTO executed_twice VALUES (1)");
      wire.sendMessage('E', "", 0);
      wire.sendMessage('S');
      assertThat(wire.readReplies()).containsExactly("1", "2", "C INSERT 0 1", "E 55000", "Z I");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void failsTheCursorOfAFetchThatIsCanceledWhileItSendsRows(boolean isExtended) throws Exception {
    String fetch = "FETCH ALL interrupted_" + isExtended;
    try (WireClient wire = new WireClient(cluster).logIn()) {
      wire.sendMessage(
          'Q', "DECLARE interrupted_" + isExtended + " CURSOR WITH HOLD FOR " + LARGE_QUERY);
      assertThat(wire.readReplies()).containsExactly("C DECLARE CURSOR", "Z I");
      wire.sendExtended("SET LOCAL statement_timeout = 500");
      sendStatement(wire, fetch, isExtended);
      waitForState(fetch, "canceled");
      assertThat(wire.readReplies()).endsWith("E 57014", "Z I");
      sendStatement(wire, fetch, isExtended);
      List<String> replies = wire.readReplies();
      // If the timeout came before the first row, the cursor is intact.
      if (!replies.contains("C FETCH 10000")) {
        assertThat(replies).endsWith("E 55000", "Z I");
      }
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void listsAStatementWhoseCommitFailsAsFailed(boolean isExtended) throws Exception {
    String table = "failed_commit_" + isExtended;
    String copy = "COPY " + table + " FROM STDIN";
    client.execute("CREATE TABLE " + table + " (id int)");
    try (WireClient wire = new WireClient(cluster).logIn()) {
      sendStatement(wire, copy, isExtended);
      assertThat(wire.readReplies()).endsWith("G");
      client.execute("ALTER TABLE " + table + " ADD note text");
      wire.sendMessage('d', new byte[] {'1', '\n'});
      wire.sendMessage('c');
      wire.sendMessage('S');
      assertThat(wire.readReplies()).endsWith("E 40001", "Z I");
    }
    assertThat(selectStates(copy)).containsExactly("failed");
  }

  @Test
  void givesTheCommitOnlyTheRestOfTheStatementTimeout() throws Exception {
    client.execute("CREATE TABLE timed_commit (id int)");
    try (WireClient wire = new WireClient(cluster).logIn()) {
      wire.sendExtended("INSERT INTO timed_commit VALUES (1)");
      // This statement lowers the timeout for its own commit, and exceeds it before that.
      String query =
          "SELECT set_config('statement_timeout', '1s', true), * FROM (" + LARGE_QUERY + ") t";
      sendStatement(wire, query, true);
      waitForState(query.replace("'", "''"), "running");
      Clock.getSystemClock().sleep(Duration.ofSeconds(1));
      assertThat(wire.readReplies()).endsWith("C SELECT 10000", "E 57014", "Z I");
    }
    client.assertRows("TABLE timed_commit");
  }

  private static void sendStatement(WireClient wire, String sql, boolean isExtended)
      throws IOException {
    if (isExtended) {
      wire.sendExtended(sql);
      wire.sendMessage('S');
    } else {
      wire.sendMessage('Q', sql);
    }
  }

  private void waitForState(String sql, String state) {
    InProcessCluster.waitUntil(sql + " is " + state, () -> selectStates(sql).contains(state));
  }

  private List<String> selectStates(String sql) {
    return client.selectRows("SELECT state FROM system.queries WHERE query = '" + sql + "'");
  }
}
