package dev.trivet.pgwire;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.sql.DatabaseMetaData;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.sql.Types;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class JdbcTest extends SqlClientTestBase {
  @Test
  void refusesWrongPasswordUnknownUserAndUnknownDatabase() {
    SqlClient.assertFailure(() -> connectWith("&password=wrong"), "28P01");
    SqlClient.assertFailure(() -> connectWith("&user=nobody"), "28P01");
    SqlClient.assertFailure(() -> connectWith("&PGDBNAME=other"), "3D000");
  }

  @Test
  void reportsErrorsAndStaysUsable() {
    client.assertError("SELECT 1 +* FROM", "42601", "Position:");
    client.assertError("SELECT * FROM missing", "42P01", "missing");
    client.assertError("CREATE TRIGGER t BEFORE INSERT ON x EXECUTE FUNCTION f()", "0A000");
    client.assertError("SELECT 1 / 0", "22012");
    client.assertRows("SELECT 'usable'", "usable");
  }

  /** From the fifth execution on, pgjdbc uses a named statement and binary values. */
  @Test
  void roundTripsEachTypeAsTextAndBinary() throws SQLException {
    List<Object> values =
        List.of(
            true,
            (short) -7,
            Integer.MIN_VALUE,
            Long.MAX_VALUE,
            1.5f,
            -0.1,
            "é€😀",
            new BigDecimal("0.00"),
            new BigDecimal("0.00001"),
            new BigDecimal("100000000"),
            new BigDecimal("-12345678901234567890.123450"),
            LocalDate.of(1999, 12, 31),
            LocalDateTime.parse("2024-02-29T12:34:56.789012"),
            OffsetDateTime.parse("1960-01-01T00:00:01Z"));
    for (Object value : values) {
      try (SqlClient fresh = connectWith("");
          PreparedStatement statement = fresh.connection().prepareStatement("SELECT ?")) {
        for (int execution = 0; execution < 7; execution++) {
          statement.setObject(1, value);
          ResultSet rows = statement.executeQuery();
          assertThat(rows.next()).isTrue();
          assertThat(rows.getObject(1, value.getClass())).isEqualTo(value);
        }
      }
    }
  }

  @Test
  void infersParameterTypesAndInsertsBatches() throws SQLException {
    client.execute("CREATE TABLE batched (id bigint, day date, price numeric(9,2))");
    try (PreparedStatement insert =
        client.connection().prepareStatement("INSERT INTO batched VALUES (?, ?, ?)")) {
      assertThat(insert.getParameterMetaData().getParameterType(2)).isEqualTo(Types.DATE);
      for (int id = 1; id <= 6; id++) {
        insert.setInt(1, id);
        insert.setNull(2, Types.DATE);
        insert.setBigDecimal(3, new BigDecimal("1.005"));
        insert.addBatch();
      }
      assertThat(insert.executeBatch()).containsOnly(1);
    }
    try (PreparedStatement select =
        client
            .connection()
            .prepareStatement("SELECT sum(price), count(day) FROM batched WHERE id = ANY(?)")) {
      select.setObject(1, new long[] {2, 3, 99});
      assertThat(SqlClient.readRows(select.executeQuery())).containsExactly("2.02|0");
    }
  }

  @Test
  void fetchesThroughSuspendedPortal() throws SQLException {
    client.connection().setAutoCommit(false);
    try (Statement statement = client.connection().createStatement()) {
      statement.setFetchSize(700);
      ResultSet rows =
          statement.executeQuery("SELECT i FROM generate_series(1, 5000) i ORDER BY i");
      client.assertRows("SELECT 'interleaved'", "interleaved");
      assertThat(SqlClient.readRows(rows))
          .isEqualTo(IntStream.rangeClosed(1, 5000).mapToObj(Integer::toString).toList());
    }
  }

  @Test
  void describesTablesThroughDatabaseMetaData() throws SQLException {
    client.execute("CREATE TABLE described (id int NOT NULL, price numeric(9,2), name varchar(5))");
    DatabaseMetaData metadata = client.connection().getMetaData();
    assertThat(SqlClient.readRows(metadata.getSchemas())).contains("public|trivet");
    assertThat(SqlClient.readRows(metadata.getCatalogs())).containsExactly("trivet");
    assertThat(SqlClient.readRows(metadata.getTables(null, "public", "described", null)))
        .singleElement()
        .asString()
        .contains("public|described|TABLE");
    assertThat(SqlClient.readRows(metadata.getColumns(null, "public", "described", "%")))
        .satisfiesExactly(
            row -> assertThat(row).contains("|id|4|int4|10|").contains("|1|NO|"),
            row -> assertThat(row).contains("|price|2|numeric|9|null|2|"),
            row -> assertThat(row).contains("|name|12|varchar|5|"));
    assertThat(SqlClient.readRows(metadata.getTypeInfo())).anyMatch(row -> row.startsWith("int8|"));
    assertThat(metadata.getSQLKeywords()).contains("distributed");
    assertThat(SqlClient.readRows(metadata.getVersionColumns(null, "public", "described")))
        .hasSize(1);
    client.assertRows(
        "SELECT n_live_tup, has_table_privilege(relid, 'insert') FROM pg_stat_user_tables WHERE relname = 'described'",
        "0|t");
    for (ResultSet absent :
        List.of(
            metadata.getPrimaryKeys(null, "public", "described"),
            metadata.getImportedKeys(null, "public", "described"),
            metadata.getIndexInfo(null, "public", "described", false, true),
            metadata.getProcedures(null, "public", "%"),
            metadata.getFunctions(null, "public", "%"))) {
      assertThat(SqlClient.readRows(absent)).isEmpty();
    }
  }

  @Test
  void listsColumnsInInformationSchemaAndHasEmptyCatalogTables() throws SQLException {
    client.execute("CREATE TABLE listed (id int NOT NULL, price numeric(9,2))");
    client.execute("CREATE VIEW listed_view AS SELECT id > 0 AS positive FROM listed");
    client.assertRows(
        """
        SELECT column_name, data_type, is_nullable, numeric_scale FROM information_schema.columns
        WHERE table_name LIKE 'listed%' ORDER BY table_name, ordinal_position\
        """,
        "id|integer|NO|0", "price|numeric|YES|2", "positive|boolean|YES|null");
    client.assertRows(
        """
        SELECT description, deptype FROM pg_class c LEFT JOIN pg_description ON objoid = c.oid
        LEFT JOIN pg_depend ON objid = c.oid WHERE c.oid = 'listed'::regclass\
        """,
        "null|null");
  }
}
