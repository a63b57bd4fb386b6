package dev.trivet.session;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.pgwire.SqlClient;
import dev.trivet.pgwire.SqlClientTestBase;
import java.math.BigDecimal;
import java.sql.Date;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.Calendar;
import java.util.GregorianCalendar;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Parameters and prepared statements give what they give in PostgreSQL 15. */
class PreparedStatementTest extends SqlClientTestBase {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          SELECT max(x) FROM unnest(?) u(x) | int4 | 9;10;100 | 100
          SELECT TIMESTAMP '2024-01-01 10:00' = ANY(?) | timestamptz | 2024-01-01 12:00+02 | t
          SELECT DATE '2024-01-01' < ALL(?) | timestamp | 2024-01-01 12:00 | t
          SELECT 0.1::real = ANY(?) | float8 | 0.1;0.2 | f
          SELECT ? IS NULL | int4 | 1;3 | f
          SELECT ? <> '{}' | int4 | 1;3 | t
          SELECT ?::text | numeric | 01;3.0 | {1,3.0}
          SELECT 9 = ANY(?) | numeric | 9.0 | t
          SELECT sum(x) FROM unnest(?::int[]) u(x) | numeric | 1.6;2.6 | 5
          """)
  void keepsTheElementTypeOfAnArray(String sql, String type, String elements, String expected)
      throws SQLException {
    client.execute("SET TIME ZONE 'UTC'");
    try (PreparedStatement statement = client.connection().prepareStatement(sql)) {
      statement.setArray(1, client.connection().createArrayOf(type, elements.split(";")));
      assertThat(SqlClient.readRows(statement.executeQuery())).containsExactly(expected);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "CREATE VIEW parameter_view AS SELECT 1 = ANY(?), 42P02",
    "CREATE TABLE parameter_table AS SELECT ? AS a, 0A000"
  })
  void refusesAParameterThatItCannotKeep(String sql, String sqlState) throws SQLException {
    try (PreparedStatement statement = client.connection().prepareStatement(sql)) {
      statement.setObject(1, new int[] {9});
      SqlClient.assertFailure(statement::execute, sqlState);
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          swapped | 2::numeric(5,1) b, 1::numeric(5,1) a | 1.0
          extended | 1::numeric(5,1) a, 2::numeric(5,1) b, 3 c | 1.0
          rescaled | 1::numeric(5,2) a, 2::numeric(5,1) b | 1.00
          """)
  void driverPreparesAgainAfterDdl(String name, String columns, BigDecimal expected)
      throws SQLException {
    String table = "prepared_" + name;
    client.execute("CREATE TABLE " + table + " AS SELECT 1::numeric(5,1) a, 2::numeric(5,1) b");
    try (SqlClient reader = connectWith("&prepareThreshold=1");
        PreparedStatement statement = reader.connection().prepareStatement("TABLE " + table)) {
      statement.executeQuery().close();
      client.execute("DROP TABLE %s; CREATE TABLE %<s AS SELECT %s".formatted(table, columns));
      ResultSet rows = statement.executeQuery();
      assertThat(rows.next()).isTrue();
      assertThat(rows.getBigDecimal("a")).isEqualTo(expected);
      assertThat(rows.getMetaData().getScale(rows.findColumn("a"))).isEqualTo(expected.scale());
    }
  }

  @Test
  void readsLiteralsInTheZoneOfPrepareAndParametersInThatOfExecute() throws SQLException {
    client.execute(
        """
        SET TIME ZONE 'UTC';
        PREPARE zoned AS SELECT t = $1, t = ANY($2), t = ANY($2::timestamptz[]), t = $3::text::timestamptz
          FROM (SELECT TIMESTAMPTZ '2024-01-01 00:00' t) s;
        SET TIME ZONE 'Asia/Tokyo'\
        """);
    client.assertRows(
        "EXECUTE zoned('%s', '{%<s}', '%<s')".formatted("2024-01-01 09:00"), "t|t|t|t");
  }

  @Test
  void repeatsTheCurrentRowForFetchZero() throws SQLException {
    client.execute("BEGIN; DECLARE pair CURSOR FOR VALUES (1), (2)");
    client.assertRows("FETCH 0 pair");
    client.assertRows("FETCH 2 pair", "1", "2");
    client.assertRows("FETCH 0 pair", "2");
    client.assertRows("FETCH pair");
    client.assertRows("FETCH 0 pair");
  }

  @Test
  void closesLaterCursorsAtRollbackToSavepoint() throws SQLException {
    client.execute(
        "BEGIN; DECLARE kept CURSOR FOR SELECT 1; SAVEPOINT s; DECLARE later CURSOR FOR SELECT 2; ROLLBACK TO s");
    client.assertRows("FETCH kept", "1");
    client.assertError("FETCH later", "34000");
  }

  @Test
  void infersTheCommonTypeOfAnInList() throws SQLException {
    client.execute("PREPARE listed AS SELECT DATE '2024-01-01' IN ($1, TIMESTAMP '2020-01-01')");
    client.assertRows("EXECUTE listed('2024-01-01 10:00')", "f");
    client.execute("PREPARE mixed AS SELECT $1 IN (1, 2.5, i) FROM generate_series(3, 3) i");
    client.assertRows("EXECUTE mixed('2.5')", "t");
  }

  @Test
  void readsTheDriversDatesBeforeTheCommonEra() throws SQLException {
    try (PreparedStatement statement = client.connection().prepareStatement("SELECT ?::date")) {
      Calendar calendar = new GregorianCalendar(44, Calendar.MARCH, 15);
      calendar.set(Calendar.ERA, GregorianCalendar.BC);
      statement.setDate(1, new Date(calendar.getTimeInMillis()));
      assertThat(SqlClient.readRows(statement.executeQuery())).containsExactly("0044-03-15 BC");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "MOVE ABSOLUTE 2 IN c",
        "MOVE BACKWARD ALL FROM c",
        "SET TIME ZONE INTERVAL '+02:00' HOUR TO MINUTE"
      })
  void namesUnsupportedSessionStatements(String sql) {
    client.assertError(sql, "0A000");
  }

  @Test
  void takesAParameterTypeFromTheFirstBoundOfBetween() throws SQLException {
    client.execute(
        "PREPARE ranged AS SELECT $2 BETWEEN TIMESTAMP '2024-01-05 10:00' AND DATE '2024-02-01' AND $1");
    client.assertRows("EXECUTE ranged(true, '2024-01-05 12:00')", "t");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO two_types (day, moment) VALUES ($1, $1)",
        "INSERT INTO two_types (id, code) VALUES ($1, $1)",
        "SELECT $1 IN (day, moment) FROM two_types"
      })
  void refusesAParameterWithTwoInferredTypes(String sql) throws SQLException {
    client.execute("BEGIN; CREATE TABLE two_types (id int, code text, day date, moment timestamp)");
    client.assertError("PREPARE ambiguous AS " + sql, "42P08");
  }

  @Test
  void stripsOnlyUnescapedAsciiWhitespaceFromAnElement() {
    client.assertRows(
        "SELECT '<' || x || '>' FROM unnest('{ a\u3000 ,\u2003b, c\\,d\\  ,\\NULL, null}'::text[]) x",
        "<a\u3000>",
        "<\u2003b>",
        "<c,d >",
        "<NULL>",
        "null");
    client.assertError("SELECT '1\u3000'::int", "22P02");
  }

  @Test
  void infersTheBoundsOfASeriesFromItsStep() throws SQLException {
    client.execute("PREPARE series AS SELECT * FROM generate_series($1, $2, 0.5)");
    client.assertRows("EXECUTE series('1.5', '2')", "1.5", "2.0");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "t BETWEEN $1 AND $1::date + 1",
        "CASE WHEN t IS NOT NULL THEN t >= $1 ELSE t >= $1::date END",
        "string_agg((t >= $1)::text, '' ORDER BY t - $1::date)::boolean"
      })
  void takesAParameterTypeFromItsFirstUse(String expression) throws SQLException {
    client.execute(
        "PREPARE first_use AS SELECT "
            + expression
            + " FROM (SELECT TIMESTAMP '2024-01-05 09:00' t) s");
    client.assertRows("EXECUTE first_use('2024-01-05 12:00')", "f");
  }

  @Test
  void refusesSqlExecuteAfterItsColumnsHaveChanged() throws SQLException {
    try (SqlClient simple = connectWith("&preferQueryMode=simple")) {
      simple.execute("BEGIN; CREATE TABLE margins (a int, b int); PREPARE report AS TABLE margins");
      simple.assertError("ALTER TABLE margins DROP a, ADD a int; EXECUTE report", "0A000");
    }
  }
}
