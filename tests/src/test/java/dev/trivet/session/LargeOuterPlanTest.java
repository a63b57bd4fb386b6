package dev.trivet.session;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.pgwire.SqlClientTestBase;
import java.sql.SQLException;
import java.util.Collections;
import org.junit.jupiter.api.Test;

class LargeOuterPlanTest extends SqlClientTestBase {
  @Test
  void aggregatesOncePerOuterValueWithoutNumberingTheRows() throws SQLException {
    client.execute(
        "CREATE TABLE monthly_sales AS SELECT n, n % 5 AS store FROM generate_series(1, 20) n");
    String union =
        String.join(
            " UNION ALL ",
            Collections.nCopies(60, "SELECT n + 1 AS n, store FROM monthly_sales WHERE n > 1"));

    assertThat(
            client
                .selectRows(
                    "EXPLAIN SELECT count(*) FROM (%s) s WHERE n > (SELECT avg(n) FROM monthly_sales WHERE n > s.store)"
                        .formatted(union))
                .toString())
        .doesNotContainIgnoringCase("window");
  }
}
