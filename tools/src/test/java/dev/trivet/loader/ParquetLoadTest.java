package dev.trivet.loader;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Loads files that DuckDB writes, and those of {@code write_parquet_fixtures.py}. */
class ParquetLoadTest extends LoadTestBase {
  @Test
  void loadsEveryCodecEncodingAndType() throws SQLException {
    String query =
        """
        SELECT true AS flag, -3::tinyint AS tiny, 4000000000::uinteger AS unsigned_int,
          18446744073709551615::ubigint AS unsigned_long, 1.5::float AS single, 0.1::double AS wide,
          -1.25::decimal(4,2) AS small, 12345678901.5::decimal(18,1) AS medium,
          -1234567890123456789012.345::decimal(38,3) AS large, 'é' AS "dotted.note", NULL::int AS absent,
          '1969-12-31'::date AS day, '2024-01-02 03:04:05.678'::timestamp_ms AS millis,
          '2024-01-02 03:04:05.678901234'::timestamp_ns AS nanos,
          '2024-01-02 03:04:05+00'::timestamptz AS instant, INTERVAL '1 month 2 days 3 seconds' AS span,
          '00112233-4455-6677-8899-aabbccddeeff'::uuid AS id
        FROM range(100)\
        """;
    for (String codec : List.of("uncompressed", "snappy", "gzip", "zstd", "lz4_raw", "brotli")) {
      writeParquet(codec + "-1", query, "COMPRESSION " + codec);
      writeParquet(
          codec + "-2",
          query,
          "COMPRESSION " + codec + ", PARQUET_VERSION v2, DICTIONARY_SIZE_LIMIT 0");
    }
    assertThat(loadFiles("--create", "every_type", directory)).contains("Loaded 1,200 rows");
    client.execute("SET TIME ZONE 'UTC'");
    client.assertRows(
        "SELECT DISTINCT * FROM every_type",
        "t|-3|4000000000|18446744073709551615|1.5|0.1|-1.25|12345678901.5"
            + "|-1234567890123456789012.345|é|null|1969-12-31|2024-01-02 03:04:05.678"
            + "|2024-01-02 03:04:05.678901|2024-01-02 03:04:05+00|1 mon 2 days 00:00:03"
            + "|00112233-4455-6677-8899-aabbccddeeff");
  }

  @Test
  void loadsFilesThatPyarrowWrote() {
    loadFiles("--create", "from_pyarrow", "src/test/resources/parquet");
    client.assertRows(
        "SELECT *, count(*) FROM from_pyarrow GROUP BY 1, 2, 3, 4, 5, 6, 7, 8 ORDER BY 1",
        "t|-7|0.1|é|-1.25|-12345678901234567890.5|1969-12-31|1969-12-31 23:59:58.123|8",
        "null|".repeat(8) + "4");
  }

  @Test
  void takesPartitionColumnsFromDirectoryNames() throws SQLException {
    Path root =
        writeParquet(
            "partitioned",
            "FROM (VALUES (1, DATE '2024-01-31', 'a/b+c é'), (2, DATE '2024-02-01', NULL)) t(id, day, note)",
            "PARTITION_BY (day, note)");
    loadFiles("--create", "partitioned", root);
    client.assertRows(
        "SELECT id, day + 1, note FROM partitioned ORDER BY id",
        "1|2024-02-01|a/b+c é",
        "2|2024-02-02|null");
    client.execute("CREATE TABLE partitioned_days (day date NOT NULL, id int, extra int)");
    assertThat(loadFiles("partitioned_days", root))
        .containsOnlyOnce("is missing")
        .contains("\"extra\"");
    client.assertRows("SELECT * FROM partitioned_days WHERE id = 2", "2024-02-01|2|null");
  }

  @Test
  void loadsEachRowGroupOnceAndCastsByName() throws SQLException {
    client.execute("CREATE TABLE grouped (id int, day date, noise numeric(20,0), absent text)");
    Path file =
        writeParquet(
            "groups",
            "SELECT hash(i) AS \"Noise\", '2024-01-31' AS day, i AS id FROM range(700000) t(i)",
            "ROW_GROUP_SIZE 100000, COMPRESSION uncompressed");
    loadFiles("grouped", file);
    client.assertRows(
        "SELECT count(*), sum(id), min(day), count(absent) FROM grouped",
        "700000|244999650000|2024-01-31|0");
  }

  @Test
  void locatesErrorsAndLoadsNothing() throws SQLException, IOException {
    client.execute("CREATE TABLE narrow (id smallint NOT NULL)");
    Path overflow = writeParquet("overflow", "SELECT i AS id FROM range(32769) t(i)", "");
    assertThat(failLoad("narrow", overflow))
        .contains(overflow + ": row 32769, column \"id\", value \"32768\"");
    assertThat(failLoad("narrow", writeParquet("null", "SELECT NULL::int AS id", "")))
        .contains("row 1, column \"id\"", "not-null");
    assertThat(failLoad("narrow", writeParquet("type", "SELECT current_date AS id", "")))
        .contains("type.parquet", "smallint", "date");
    Path truncated = directory.resolve("truncated.parquet");
    Files.write(truncated, Arrays.copyOf(Files.readAllBytes(overflow), 1000));
    assertThat(failLoad("narrow", truncated)).contains("truncated.parquet: cannot read");
    client.assertRows("SELECT count(*) FROM narrow", "0");
  }

  private Path writeParquet(String name, String query, String options) throws SQLException {
    Path file = directory.resolve(name + ".parquet");
    try (Connection connection = DriverManager.getConnection("jdbc:duckdb:");
        Statement statement = connection.createStatement()) {
      statement.execute(
          "COPY (%s) TO '%s' (FORMAT parquet%s)"
              .formatted(query, file, options.isEmpty() ? "" : ", " + options));
    }
    return file;
  }
}
