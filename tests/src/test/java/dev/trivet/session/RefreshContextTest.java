package dev.trivet.session;

import dev.trivet.pgwire.SqlClient;
import dev.trivet.pgwire.SqlClientTestBase;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;

/** A refresh takes neither the user, the names nor the load label of the session that runs it. */
class RefreshContextTest extends SqlClientTestBase {
  @Test
  void ownerSeesNothingOfTheRefreshingSession() throws SQLException {
    client.execute(
        "CREATE USER refresh_owner PASSWORD 'secret'; CREATE SCHEMA AUTHORIZATION refresh_owner");
    try (SqlClient owner = connectWith("&user=refresh_owner&password=secret")) {
      owner.execute(
          """
          CREATE MATERIALIZED VIEW users AS SELECT DISTINCT user_name FROM system.queries;
          CREATE MATERIALIZED VIEW lookups AS
            SELECT to_regclass('private') IS NULL AS is_missing, current_schema AS name\
          """);
      client.execute("SET search_path = public; CREATE TEMP TABLE private AS SELECT 1 AS id");
      client.execute("REFRESH MATERIALIZED VIEW refresh_owner.users");
      client.execute("REFRESH MATERIALIZED VIEW refresh_owner.lookups");

      owner.assertRows("TABLE users", "refresh_owner");
      owner.assertRows("TABLE lookups", "t|refresh_owner");
    } finally {
      client.execute("DROP OWNED BY refresh_owner; DROP USER refresh_owner");
    }
  }

  @Test
  void stateOfAViewJoinsNoLoadLabel() throws SQLException {
    client.execute(
        """
        SET trivet.result_cache = on; CREATE TABLE refreshed_sales AS SELECT 1 AS day, 10 AS amount;
        CREATE MATERIALIZED VIEW refreshed_totals AS SELECT day, sum(amount) FROM refreshed_sales GROUP BY 1\
        """);
    String loadSql =
        """
        BEGIN; SET LOCAL trivet.load_label = 'refreshed-day'; INSERT INTO refreshed_sales VALUES (2, 20);
        REFRESH MATERIALIZED VIEW refreshed_totals; COMMIT\
        """;
    client.execute(loadSql);
    client.execute("INSERT INTO refreshed_sales VALUES (3, 30)");
    client.execute(loadSql);
    client.assertRows("TABLE refreshed_totals ORDER BY 1", "1|10", "2|20", "3|30");

    client.execute("CALL trivet.withdraw_load('refreshed-day')");
    client.assertRows("TABLE refreshed_sales ORDER BY 1", "1|10", "3|30");
    client.execute("DROP TABLE refreshed_sales CASCADE");
  }
}
