package dev.trivet.session;

import dev.trivet.pgwire.SqlClientTestBase;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;

class RealUnderflowTest extends SqlClientTestBase {
  @Test
  void refusesANonzeroNumericThatRoundsToZero() throws SQLException {
    client.assertError("SELECT (n * 1e-50)::real FROM generate_series(1, 2) n", "22003");
    client.assertRows(
        "SELECT (n * 1e-40)::real > 0 FROM generate_series(0, 1) n ORDER BY n", "f", "t");
  }
}
