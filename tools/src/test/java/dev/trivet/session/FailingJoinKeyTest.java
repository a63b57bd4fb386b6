package dev.trivet.session;

import dev.trivet.pgwire.SqlClientTestBase;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;

class FailingJoinKeyTest extends SqlClientTestBase {
  @Test
  void raisesTheErrorWithoutJoiningAllPairs() throws SQLException {
    client.execute(
        "CREATE TABLE guest_orders AS SELECT id, 'guest' AS customer FROM generate_series(1, 300000) id");
    // The 9e10 pairs of o and c would take far longer, and none of them matches p.
    client.execute("SET statement_timeout = '90s'");

    client.assertError(
        """
        SELECT count(*) FROM guest_orders o JOIN guest_orders c ON o.customer::int = c.id
        JOIN guest_orders p ON (o.id + c.id) * 2 = p.id WHERE p.id::text LIKE '%1'
        """,
        "22P02");
  }
}
