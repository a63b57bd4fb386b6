package dev.trivet.session;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.pgwire.SqlClientTestBase;
import java.sql.SQLException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Which keys the planner relies on, and what it derives from them. */
class KeyPlanTest extends SqlClientTestBase {
  private static final String JOIN = "SELECT count(*) FROM facts LEFT JOIN %s ON id = v";

  @BeforeEach
  void createFacts() throws SQLException {
    client.execute(
        "CREATE TEMP TABLE facts AS SELECT nullif(i, 3) AS v FROM generate_series(1, 3) i");
  }

  @ParameterizedTest
  @CsvSource({
    "PRIMARY KEY, true",
    "UNIQUE, true",
    "UNIQUE DEFERRABLE, true",
    "UNIQUE INITIALLY DEFERRED, false",
    "PRIMARY KEY NOT ENFORCED, false"
  })
  void onlyAKeyThatEveryStatementSatisfiesRemovesOperators(String key, boolean isUsed)
      throws SQLException {
    client.execute(
        "CREATE TEMP TABLE keyed (id int %s); INSERT INTO keyed VALUES (1), (2)".formatted(key));
    assertThat(usesKey(JOIN.formatted("keyed"))).isEqualTo(isUsed);
    assertThat(usesKey("SELECT DISTINCT id FROM keyed")).isEqualTo(isUsed);
    if (!isUsed) {
      client.execute("BEGIN; INSERT INTO keyed VALUES (1)");
      client.assertRows(JOIN.formatted("keyed"), "4");
    }
  }

  @ParameterizedTest
  @CsvSource({"NULLS DISTINCT, false", "NULLS NOT DISTINCT, true"})
  void nullsAreUniqueOnlyIfTheKeySaysSo(String clause, boolean isUsed) throws SQLException {
    client.execute(
        "CREATE TEMP TABLE keyed (id int UNIQUE %s); INSERT INTO keyed VALUES (1), (NULL)"
            .formatted(clause));
    assertThat(usesKey(JOIN.formatted("keyed"))).isTrue();
    assertThat(usesKey("SELECT v FROM facts LEFT JOIN keyed ON id IS NOT DISTINCT FROM v"))
        .isEqualTo(isUsed);
    assertThat(usesKey("SELECT DISTINCT id FROM keyed")).isEqualTo(isUsed);
  }

  @Test
  void timeBeforeTheValidationKeepsItsDuplicates() throws SQLException {
    client.execute("CREATE TABLE once_repeated AS SELECT 1 AS id, i FROM generate_series(1, 2) i");
    String past =
        "once_repeated FOR SYSTEM_TIME AS OF '%s'"
            .formatted(client.selectRows("SELECT now()").getFirst());
    client.execute(
        "DELETE FROM once_repeated WHERE i = 2; ALTER TABLE once_repeated ADD PRIMARY KEY (id)");
    client.assertRows(JOIN.formatted("once_repeated"), "3");
    client.assertRows(JOIN.formatted(past), "4");
    client.assertRows("SELECT DISTINCT id FROM " + past, "1");
    client.execute("DROP TABLE once_repeated");
  }

  @Test
  void estimatesFollowACompositeKey() throws SQLException {
    client.execute(
        """
        CREATE TEMP TABLE keyed (a int, b int, UNIQUE (a, b)) DISTRIBUTED RANDOMLY;
        INSERT INTO keyed SELECT 0, i FROM generate_series(1, 2000) i UNION ALL SELECT i, 0 FROM generate_series(1, 2000) i
          UNION ALL VALUES (0, 0)""");
    String sql = "EXPLAIN SELECT * FROM keyed WHERE a = 0 AND b = 0";
    assertThat(client.selectRows(sql)).anyMatch(line -> line.contains("Predicted: 1 rows"));
    client.execute("ALTER TABLE keyed DROP CONSTRAINT keyed_a_b_key");
    assertThat(client.selectRows(sql)).noneMatch(line -> line.contains("Predicted: 1 rows"));
  }

  private boolean usesKey(String sql) {
    return client.selectRows("EXPLAIN " + sql).stream()
        .anyMatch(line -> line.contains("enforced_keys"));
  }
}
