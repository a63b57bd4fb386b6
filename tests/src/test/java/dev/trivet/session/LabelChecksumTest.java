package dev.trivet.session;

import dev.trivet.pgwire.SqlClient;
import dev.trivet.pgwire.SqlClientTestBase;
import java.io.IOException;
import java.io.StringReader;
import java.sql.SQLException;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What a label identifies, with defaults, changed columns and other users. @ is a unique name. */
class LabelChecksumTest extends SqlClientTestBase {
  private static final AtomicInteger TEST_COUNT = new AtomicInteger();
  private static final String SET_LABEL = "SET trivet.load_label = '@'; ";

  private final String name = "label_checksum_" + TEST_COUNT.incrementAndGet();

  @Test
  void distinguishesADefaultFromNull() throws SQLException, IOException {
    executeSql(client, "CREATE TABLE @ (id int, status text DEFAULT 'new')");
    copyRows("(id)", "1");
    SqlClient.assertFailure(() -> copyRows("(id, status)", "1,"), "42710");
    assertError(client, SET_LABEL + "INSERT INTO @ VALUES (1, NULL)", "42710");
    copyRows("(id, status)", "1,new");
    executeSql(client, SET_LABEL + "INSERT INTO @ VALUES (1, DEFAULT)");
    client.assertRows("TABLE " + name, "1|new");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          ADD extra int DEFAULT 4 | 4
          ADD extra int DEFAULT 0, ALTER extra DROP DEFAULT | 0
          ADD extra text DEFAULT repeat('a', 2); ALTER TABLE @ ALTER extra SET DEFAULT 'b' | aa
          ADD extra int DEFAULT 4; ALTER TABLE @ ALTER extra TYPE numeric(9,2) | 4.00
          ADD unused int DEFAULT 5, ADD extra int DEFAULT 4, DROP unused | 4
          """)
  void distinguishesNullFromTheDefaultOfAnAddedColumn(String alteration, String storedValue)
      throws SQLException, IOException {
    executeSql(client, "CREATE TABLE @ (id int)");
    executeSql(client, SET_LABEL + "INSERT INTO @ VALUES (1)");
    executeSql(client, "ALTER TABLE @ " + alteration);
    assertError(client, SET_LABEL + "INSERT INTO @ VALUES (1, NULL)", "42710");
    SqlClient.assertFailure(() -> copyRows("", "1,"), "42710");
    SqlClient.assertFailure(() -> copyRows("", "1,7"), "42710");
    copyRows("", "1," + storedValue);
    copyRows("(id)", "1");
    executeSql(client, SET_LABEL + "INSERT INTO @ (id) SELECT 1");
    client.assertRows("TABLE " + name, "1|" + storedValue);
  }

  @Test
  void distinguishesNullFromTheVolatileDefaultOfAnAddedColumn() throws SQLException, IOException {
    executeSql(client, "CREATE TABLE @ (id int)");
    copyRows("", "1");
    executeSql(client, "ALTER TABLE @ ADD token uuid DEFAULT gen_random_uuid()");
    SqlClient.assertFailure(() -> copyRows("", "1,"), "42710");
    copyRows("(id)", "1");
    client.assertRows("SELECT count(token) FROM " + name, "1");
  }

  @Test
  void skipsNullInAColumnThatWasAddedWithoutADefault() throws SQLException, IOException {
    executeSql(client, "CREATE TABLE @ (id int)");
    copyRows("", "1");
    executeSql(client, "ALTER TABLE @ ADD extra int, ALTER extra SET DEFAULT 4");
    copyRows("", "1,");
    SqlClient.assertFailure(() -> copyRows("", "1,4"), "42710");
  }

  @Test
  void distinguishesNullFromADefault() throws SQLException, IOException {
    executeSql(client, "CREATE TABLE @ (id int, status text DEFAULT 'new')");
    copyRows("(id, status)", "1,");
    SqlClient.assertFailure(() -> copyRows("(id)", "1"), "42710");
    assertError(client, SET_LABEL + "INSERT INTO @ (id) VALUES (1)", "42710");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          (id) VALUES (1), (2) | (id) VALUES (2), (1) | 2
          VALUES (1, DEFAULT), (2, DEFAULT) | VALUES (2), (1) | 2
          SELECT * FROM generate_series(1, 2) | (id) VALUES (2), (1) | 2
          SELECT i FROM generate_series(1, 200000) i | SELECT 200001 - i FROM generate_series(1, 200000) i | 200000
          """)
  void skipsARetryWhateverAVolatileDefaultGives(String first, String retry, String rowCount)
      throws SQLException {
    executeSql(client, "CREATE TABLE @ (id int, token uuid DEFAULT gen_random_uuid())");
    executeSql(client, SET_LABEL + "INSERT INTO @ " + first);
    executeSql(client, SET_LABEL + "INSERT INTO @ " + retry);
    assertError(client, SET_LABEL + "INSERT INTO @ (id) VALUES (1), (3)", "42710");
    client.assertRows("SELECT count(*) FROM " + name, rowCount);
  }

  @ParameterizedTest
  @CsvSource({
    "ADD note text DEFAULT 'x'",
    "ALTER status SET DEFAULT 'x'",
    "ALTER kind SET DEFAULT 'x'",
    "ALTER kind DROP DEFAULT",
    "DROP unused",
    "RENAME unused TO spare"
  })
  void skipsARetryAfterAChangeOfOtherColumnsOrDefaults(String alteration)
      throws SQLException, IOException {
    executeSql(client, "CREATE TABLE @ (unused int, id int, status text, kind text DEFAULT 'a')");
    copyRows("(id, status)", "1,");
    executeSql(client, "ALTER TABLE @ " + alteration);
    copyRows("(id, status)", "1,");
    client.assertRows("SELECT count(*) FROM " + name, "1");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {"DROP sold", "DROP sold, DROP returned, ADD returned int"})
  void comparesNoValueWithThatOfADroppedColumn(String alteration) throws SQLException, IOException {
    executeSql(client, "CREATE TABLE @ (id int, sold int, returned int)");
    copyRows("(id, sold)", "1,5");
    executeSql(client, "ALTER TABLE @ " + alteration);
    SqlClient.assertFailure(() -> copyRows("(id, returned)", "1,5"), "42710");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          int | bigint | 70 | 7
          int | numeric(12,2) | 70 | 0.70
          int | numeric | 70 | 70.0
          int | float8 | 70 | 70.5
          numeric(5,2) | numeric(30,20) | -1.50 | -15
          numeric(30,2) | numeric(38,6) | 12345678901234567890123.40 | 1234567890123456789012.34
          real | float8 | 0.5 | 0.25
          varchar(5) | text | abc | abd
          date | timestamp | 2024-02-01 | 2024-02-01 00:01
          """)
  void skipsOnlyARetryAfterATypeIsWidened(
      String oldType, String newType, String value, String otherValue)
      throws SQLException, IOException {
    executeSql(client, "CREATE TABLE @ (id int, v %s)".formatted(oldType));
    copyRows("", "1," + value);
    executeSql(client, "ALTER TABLE @ ALTER v TYPE " + newType);
    copyRows("", "1," + value);
    SqlClient.assertFailure(() -> copyRows("", "1," + otherValue), "42710");
    client.assertRows("SELECT count(*) FROM " + name, "1");
  }

  @Test
  void reportsALeftoverLabelForTheSameNameInAnotherSchema() throws SQLException {
    executeSql(client, "CREATE SCHEMA @; CREATE TABLE @.@ (id int); CREATE TABLE @ (id int)");
    executeSql(client, SET_LABEL + "INSERT INTO @ VALUES (1)");
    assertError(client, "INSERT INTO @.@ VALUES (2)", "55000");
  }

  @Test
  void refusesToCommitALabeledLoadWithoutAChecksum() throws SQLException {
    executeSql(client, "CREATE TABLE @ (id int)");
    executeSql(client, SET_LABEL + "INSERT INTO @ VALUES (1)");
    executeSql(client, "BEGIN; " + SET_LABEL + "CALL trivet.begin_load('@')");
    client.assertError("COMMIT", "55000", "no checksum");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          INSERT INTO @_other VALUES (1)
          INSERT INTO @ VALUES (2)
          INSERT INTO @ VALUES (1); UPDATE @_other SET id = 2
          """)
  void anotherUsersLabelIsNoEarlierAttempt(String statements) throws SQLException {
    createUserAndTables();
    try (SqlClient user = connectWith("&user=%s&password=secret".formatted(name));
        SqlClient overlapping = connectWith("")) {
      executeSql(overlapping, "BEGIN; " + SET_LABEL + statements);
      executeSql(user, SET_LABEL + "INSERT INTO @ VALUES (1)");
      overlapping.assertError("COMMIT", "55006", "another user");
      assertError(client, SET_LABEL + statements, "55006");
      assertError(user, SET_LABEL + statements, "42710");
    }
  }

  @Test
  void skipsTheSameRowsFromAnotherUser() throws SQLException {
    createUserAndTables();
    try (SqlClient user = connectWith("&user=%s&password=secret".formatted(name))) {
      executeSql(user, SET_LABEL + "INSERT INTO @ VALUES (1)");
    }
    executeSql(client, SET_LABEL + "INSERT INTO @ VALUES (1)");
    client.assertRows("TABLE " + name, "1");
  }

  private void createUserAndTables() throws SQLException {
    executeSql(
        client,
        "CREATE TABLE @ (id int); CREATE TABLE @_other AS SELECT 1 AS id;"
            + " CREATE USER @ PASSWORD 'secret'; GRANT ALL ON @, @_other TO @");
  }

  private void copyRows(String columns, String line) throws SQLException, IOException {
    executeSql(client, SET_LABEL);
    client
        .getCopyManager()
        .copyIn(
            "COPY %s %s FROM STDIN CSV".formatted(name, columns), new StringReader(line + "\n"));
  }

  private void assertError(SqlClient session, String sql, String sqlState) {
    session.assertError(sql.replace("@", name), sqlState);
  }

  private void executeSql(SqlClient session, String sql) throws SQLException {
    session.execute(sql.replace("@", name));
  }
}
