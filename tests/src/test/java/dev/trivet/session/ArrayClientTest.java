package dev.trivet.session;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.pgwire.SqlClient;
import dev.trivet.pgwire.SqlClientTestBase;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.math.BigDecimal;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ParameterMetaData;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.HexFormat;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Arrays as JDBC parameters and results, in plans, and where they are unsupported. */
class ArrayClientTest extends SqlClientTestBase {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void roundTripsParameters(boolean binary) throws SQLException {
    String options = binary ? "&prepareThreshold=-1" : "&binaryTransfer=false";
    Long[] numbers = {Long.MIN_VALUE, null, 3L};
    String[] texts = {"NULL", null, "", "a \"{é}\", \\"};
    try (Connection connection = DriverManager.getConnection(cluster.getJdbcUrl() + options);
        PreparedStatement query =
            connection.prepareStatement("SELECT ?, ?, ?, ARRAY[1.50], (?)[2]")) {
      query.setObject(1, numbers);
      query.setObject(2, texts);
      query.setObject(3, new int[0]);
      query.setObject(4, new double[] {1, 2.5});
      try (ResultSet rows = query.executeQuery()) {
        assertThat(rows.next()).isTrue();
        assertThat(rows.getArray(1).getArray()).isEqualTo(numbers);
        assertThat(rows.getArray(2).getArray()).isEqualTo(texts);
        assertThat(rows.getArray(3).getArray()).isEqualTo(new Integer[0]);
        assertThat(rows.getArray(4).getArray())
            .isEqualTo(new BigDecimal[] {new BigDecimal("1.50")});
        assertThat(rows.getDouble(5)).isEqualTo(2.5);
        assertThat(rows.getMetaData().getColumnTypeName(1)).isEqualTo("_int8");
        assertThat(rows.getMetaData().getColumnName(4)).isEqualTo("array");
      }
    }
  }

  @Test
  void infersTheTypesOfArrayParameters() throws SQLException {
    try (PreparedStatement query =
        client
            .connection()
            .prepareStatement("SELECT 1 = ANY (?), ?::date[], ARRAY['a'] || ?, ARRAY[1.5, ?]")) {
      ParameterMetaData types = query.getParameterMetaData();
      assertThat(types.getParameterTypeName(1)).isEqualTo("_int4");
      assertThat(types.getParameterTypeName(2)).isEqualTo("_date");
      assertThat(types.getParameterTypeName(3)).isEqualTo("_text");
      assertThat(types.getParameterTypeName(4)).isEqualTo("numeric");
    }
    client.execute("PREPARE array_sum (int[]) AS SELECT sum(x), cardinality($1) FROM unnest($1) x");
    client.assertRows("EXECUTE array_sum (ARRAY[1, 2])", "3|2");
  }

  @Test
  void refusesAMultidimensionalParameter() throws SQLException {
    try (PreparedStatement query = client.connection().prepareStatement("SELECT ?")) {
      query.setObject(1, new int[][] {{1}, {2}});
      SqlClient.assertFailure(query::execute, "0A000", "multidimensional");
    }
  }

  @Test
  void copiesArraysOut() throws SQLException, IOException {
    String copy = "COPY (SELECT ARRAY[1, NULL]::int2[]) TO STDOUT (FORMAT %s)";
    ByteArrayOutputStream csv = new ByteArrayOutputStream();
    client.getCopyManager().copyOut(copy.formatted("csv"), csv);
    assertThat(csv.toString(UTF_8)).isEqualTo("\"{1,NULL}\"\n");
    ByteArrayOutputStream binary = new ByteArrayOutputStream();
    client.getCopyManager().copyOut(copy.formatted("binary"), binary);
    assertThat(HexFormat.of().formatHex(binary.toByteArray()))
        .contains("0000001e0000000100000001000000150000000200000001000000020001ffffffff");
  }

  @Test
  void plansAKnownArrayAsAnInList() throws SQLException {
    client.execute(
        "CREATE TABLE listed_ids AS SELECT generate_series AS id FROM generate_series(1, 9)");
    for (String array :
        new String[] {
          "ARRAY[1, 3]", "'{1,3}'", "string_to_array('1;3', ';')::int[]", "ARRAY[1] || 3"
        }) {
      assertThat(
              client.selectRows("EXPLAIN SELECT * FROM listed_ids WHERE id = ANY (" + array + ")"))
          .anyMatch(line -> line.contains("id IN (1, 3)"));
    }
  }

  @Test
  void refreshesAViewThatGroupsByAnArray() throws SQLException {
    client.execute("CREATE TABLE tagged (tags text)");
    client.execute("INSERT INTO tagged VALUES ('a,b'), ('a,b'), ('c')");
    client.execute(
        "CREATE MATERIALIZED VIEW tag_counts AS SELECT string_to_array(tags, ',')::text AS tags, count(*) AS n FROM tagged GROUP BY string_to_array(tags, ',')");
    client.execute("INSERT INTO tagged VALUES ('c'), ('')");
    client.execute("REFRESH MATERIALIZED VIEW tag_counts");
    client.assertRows("SELECT * FROM tag_counts ORDER BY 1", "{a,b}|2", "{c}|2", "{}|1");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "%s::char(1000000)[]::text",
        "%s::char(1000000)[]::bpchar[]",
        "array_to_string(%s, repeat('x', 1000000))"
      })
  void limitsTheSizeOfAnArray(String expression) {
    client.assertError(
        "SELECT " + expression.formatted("string_to_array(repeat('a', 100000), NULL)"),
        "54000",
        "67108864 bytes");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT x FROM %s, unnest(poll_options) x",
        "SELECT unnest(poll_options) x FROM %s",
        "SELECT generate_subscripts(poll_options, 1) x FROM %s"
      })
  void expandsAllElementsOfACatalogArrayOrFails(String query) {
    String source =
        "(SELECT string_to_array(repeat('a', length(nspname) + %d), NULL) AS poll_options FROM pg_namespace WHERE nspname = 'public') s";
    String countQuery = "SELECT count(x) FROM (" + query.formatted(source) + ") elements";
    client.assertRows(countQuery.formatted(32 - "public".length()), "32");
    client.assertError(countQuery.formatted(33 - "public".length()), "54000", "32 elements");
  }

  @Test
  void expandsTheNullElementsOfACatalogArray() {
    client.assertRows(
        "SELECT x IS NULL, n FROM (SELECT ARRAY[NULL, nspname] AS poll_options FROM pg_namespace WHERE nspname = 'public') s, unnest(poll_options) WITH ORDINALITY e (x, n) ORDER BY n",
        "t|1",
        "f|2");
  }

  @Test
  void evaluatesElementsThatExceedTheBuffersOfABatch() {
    client.assertRows(
        "SELECT cardinality(a::bpchar[]), 'b' LIKE ANY (a), 'a'::text = ALL (a) FROM (SELECT string_to_array(repeat('a', n), NULL)::char(100000)[] a FROM generate_series(70, 71) n) x ORDER BY 1",
        "70|f|t",
        "71|f|t");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          CREATE TABLE stored_array (a int[]) | a stored column of type integer[]
          CREATE TABLE stored_array AS SELECT ARRAY[1] AS a | a stored column of type integer[]
          CREATE MATERIALIZED VIEW stored_array AS SELECT ARRAY['a'] AS a | a stored column of type text[]
          SELECT ARRAY[ARRAY[1]] | multidimensional
          SELECT ARRAY[[1]] | multidimensional
          SELECT '{{1}}'::int[] | multidimensional
          SELECT 1 = ANY (ARRAY[ARRAY[1]]) | multidimensional
          SELECT array_agg(ARRAY[1]) | multidimensional
          SELECT (ARRAY[1])[1][1] | multidimensional
          SELECT '[0:0]={1}'::int[] | bounds
          SELECT (ARRAY[1])[1:1] | slice
          SELECT ARRAY[1] @> ARRAY[1] | @>
          SELECT array_fill(1, ARRAY[1]) | array_fill
          SELECT '{}'::json[] | json[]
          SELECT percentile_disc(ARRAY[0.5]) WITHIN GROUP (ORDER BY 1) | array of fractions
          SELECT x FROM (VALUES (ARRAY[1])) v (a), unnest(a) x | unnest
          SELECT array_agg(DISTINCT x ORDER BY x NULLS FIRST) FROM (VALUES (1)) v (x) | NULLS FIRST
          """)
  void namesAnUnsupportedFeature(String sql, String feature) {
    client.assertError(sql, "0A000", feature);
  }
}
