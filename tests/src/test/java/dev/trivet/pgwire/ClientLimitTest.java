package dev.trivet.pgwire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.trivet.catalog.PasswordVerifier;
import dev.trivet.cluster.InProcessCluster;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What one client sends or requests harms neither its coordinator nor its own session. */
class ClientLimitTest extends SqlClientTestBase {
  @Test
  void answersAQueryAfterARefusedMessageOfAFailedCopy() throws Exception {
    try (WireClient wire = new WireClient(cluster).logIn()) {
      wire.sendMessage('f', new byte[] {(byte) 0xC3, 0});
      wire.sendMessage('Q', "SELECT 1");
      wire.sendMessage('S');
      assertThat(wire.readReplies()).containsExactly("T", "D", "C SELECT 1", "Z I");
    }
  }

  @Test
  void cancelsAtADisconnectBehindUnreadRequests() throws Exception {
    String stateQuery =
        "SELECT state FROM system.queries WHERE query LIKE 'SELECT count%AND 93 = 93'";
    try (WireClient wire = new WireClient(cluster).logIn()) {
      wire.sendMessage('Q', ENDLESS_QUERY + " AND 93 = 93");
      InProcessCluster.waitUntil("the query runs", () -> !client.selectRows(stateQuery).isEmpty());
      wire.sendMessage('Q', " ".repeat(1 << 20));
      assertThat(wire.socket.getInputStream().read()).isEqualTo('S');
      wire.sendMessage('Q', "SELECT 1");
    }
    InProcessCluster.waitUntil(
        "the query is canceled", () -> client.selectRows(stateQuery).contains("canceled"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"%s", "COPY (%s) TO STDOUT", "DECLARE padded CURSOR WITH HOLD FOR %s"})
  void refusesARowWhosePaddingDoesNotFit(String template) throws Exception {
    String query = "SELECT 1" + ", 'a'::char(10000000)".repeat(300);
    try (WireClient wire = new WireClient(cluster).logIn()) {
      wire.sendMessage('Q', template.replace("%s", query));
      assertThat(wire.readReplies()).containsExactly("E 53200", "Z I");
    }
  }

  @Test
  void limitsTheLengthOfAPassword() throws SQLException {
    String password = "x".repeat(PasswordVerifier.MAX_PASSWORD_LENGTH);
    client.execute("BEGIN; CREATE USER long_password PASSWORD '" + password + "'");
    client.assertError("ALTER USER long_password PASSWORD '" + password + "x'", "54000");
  }

  @ParameterizedTest
  @CsvSource({
    "30000, CREATE USER a PASSWORD \"unlisted-secret\"",
    "0, CREATE /* new */ USER a PASWORD 'unlisted-secret'",
    "0, GRANT ALL TO a IDENTIFIED BY 'unlisted-secret'"
  })
  void redactsAPasswordAnywhereInAFailedScript(int offset, String sql) throws SQLException {
    try (SqlClient simple = connectWith("&preferQueryMode=simple")) {
      assertThatThrownBy(() -> simple.execute("/*" + " ".repeat(offset) + "*/" + sql))
          .isInstanceOf(SQLException.class);
    }
    assertThat(client.selectRows("SELECT query, error FROM system.queries"))
        .noneMatch(row -> row.contains("unlisted-secret"));
  }

  @Test
  void refusesAnArrayWhoseElementsDoNotFit() throws SQLException {
    try (PreparedStatement statement = client.connection().prepareStatement("SELECT 1 = ANY(?)")) {
      statement.setString(1, "{" + "1,".repeat(4_000_000) + "1}");
      SqlClient.assertFailure(statement::execute, "53200", "this session holds");
    }
  }
}
