package dev.trivet.session;

import dev.trivet.pgwire.SqlClientTestBase;
import java.sql.SQLException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads of a setting in the statement that assigns it. The expected rows are PostgreSQL 15's. */
class SettingOrderTest extends SqlClientTestBase {
  @BeforeEach
  void createRelations() throws SQLException {
    client.execute(
        """
        SET application_name = 'old';
        SET TimeZone = 'UTC';
        CREATE TABLE IF NOT EXISTS setting_rows AS
          SELECT n, timestamptz '2020-01-01 20:00+00' AS instant FROM generate_series(1, 2) n;
        CREATE OR REPLACE VIEW setting_view AS SELECT current_setting('application_name') AS c
        """);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '"',
      textBlock =
          """
          SELECT @set, @get FROM setting_rows GROUP BY n; new|new new|new
          SELECT @set, upper(@get || n), @get FROM setting_rows WHERE n = 1 GROUP BY @get || n; new|OLD1|new
          SELECT @set, max(@get) FROM setting_rows GROUP BY 1; new|new
          SELECT @set, (SELECT max(@get || n) FROM setting_rows); new|new2
          SELECT @set, (SELECT max(@get || r.n)) FROM setting_rows r; new|old2
          SELECT @set, (SELECT c FROM setting_view); new|new
          SELECT @set, * FROM setting_view; new|new
          SELECT *, @set FROM setting_view; old|new
          WITH w AS MATERIALIZED (SELECT @get c) SELECT @set, c FROM w; new|old
          WITH w AS MATERIALIZED (SELECT @get c) SELECT @set, (SELECT c FROM w); new|new
          SELECT @set, @get FROM setting_rows ORDER BY n; new|old new|old
          SELECT @set, @get FROM setting_rows WHERE n = 1 ORDER BY n; new|new
          SELECT (SELECT @get), @set FROM setting_rows; old|new old|new
          SELECT @set, current_setting(name) FROM (VALUES ('application_name')) v (name); new|new
          SELECT @zone, max(instant::date), max(instant)::date FROM setting_rows; Asia/Tokyo|2020-01-01|2020-01-02
          SELECT @zone, extract(hour FROM timestamptz '2020-01-01 00:00'); Asia/Tokyo|9
          """)
  void readSeesTheAssignmentsThatPrecedeIt(String query, String expectedRows) throws SQLException {
    client.assertRows(expandCalls(query), expectedRows.split(" "));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT @get, @set FROM setting_rows",
        "SELECT @get, @set FROM setting_rows OFFSET 1",
        "SELECT c, @set, c FROM setting_view"
      })
  void refusesAReadThatHasTwoValues(String query) throws SQLException {
    client.assertError(expandCalls(query), "0A000");

    client.assertRows("SHOW application_name", "old");
  }

  private static String expandCalls(String query) {
    return query
        .replace("@set", "set_config('application_name', 'new', false)")
        .replace("@get", "current_setting('application_name')")
        .replace("@zone", "set_config('TimeZone', 'Asia/Tokyo', true)");
  }
}
