package dev.trivet.optimizer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.pgwire.SqlClientTestBase;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;

class WideKeysTest extends SqlClientTestBase {
  @Test
  void groupsByWordsAndRestoresTheKeys() throws SQLException {
    List<String> keys =
        List.of(
            "-" + "9".repeat(38),
            "-18446744073709551616",
            "-9223372036854775809",
            "-1",
            "0",
            "9223372036854775808",
            "18446744073709551615",
            "18446744073709551616",
            "9".repeat(38));
    client.execute(
        "CREATE TABLE wide_keys AS SELECT i, key::decimal(38,0) FROM generate_series(1, 3000) i, (VALUES (NULL), (%s)) v (key)"
            .formatted(String.join("), (", keys)));
    // With few values, the key would be packed as an index into their list.
    client.execute("INSERT INTO wide_keys SELECT 9, i FROM generate_series(1, 300) i");
    String sql =
        "SELECT key FROM wide_keys GROUP BY key, i / 2 HAVING min(i) = 2 AND count(*) = 2 ORDER BY 1";
    assertThat(client.selectRows("EXPLAIN " + sql)).anyMatch(line -> line.contains("key_high"));
    assertThat(client.selectRows(sql))
        .hasSize(keys.size() + 1)
        .startsWith(keys.toArray(String[]::new));
  }
}
