package dev.trivet.session;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.pgwire.SqlClientTestBase;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;

class SortedJoinLimitTest extends SqlClientTestBase {
  @Test
  void limitEndsAJoinOfATrillionRowsWithASortedSubquery() throws SQLException {
    client.execute("SET statement_timeout = '30s'");
    assertThat(
            client.selectRows(
                """
                SELECT * FROM (SELECT a FROM generate_series(1, 10000) a ORDER BY a DESC) sorted,
                  generate_series(1, 10000) b, generate_series(1, 10000) c LIMIT 3
                """))
        .hasSize(3);
  }
}
