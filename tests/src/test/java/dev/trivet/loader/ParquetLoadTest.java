package dev.trivet.loader;

import static dev.trivet.loader.SingleValueParquet.CONVERTED_TYPE;
import static dev.trivet.loader.SingleValueParquet.LOGICAL_TYPE;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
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
    assertThat(failLoad("--create", "every_type", directory))
        .contains("row 1, column \"nanos\"", "--allow-rounding");
    assertThat(loadFiles("--create", "--allow-rounding", "every_type", directory))
        .contains("Loaded 1,200 rows");
    client.execute("SET TIME ZONE 'UTC'");
    client.assertRows(
        "SELECT DISTINCT * FROM every_type",
        "t|-3|4000000000|18446744073709551615|1.5|0.1|-1.25|12345678901.5"
            + "|-1234567890123456789012.345|é|null|1969-12-31|2024-01-02 03:04:05.678"
            + "|2024-01-02 03:04:05.678901|2024-01-02 03:04:05+00|1 mon 2 days 00:00:03"
            + "|00112233-4455-6677-8899-aabbccddeeff");
  }

  @Test
  @Tag("external")
  void usesOnlyAsManyThreadsAsTheHeapHoldsPagesFor() throws Exception {
    String columns =
        IntStream.range(0, 60)
            .mapToObj(i -> "range %% 3 AS c%d".formatted(i))
            .collect(Collectors.joining(", "));
    Path file = writeParquet("wide", "SELECT " + columns + " FROM range(400000)", "");
    for (int copy = 1; copy < 8; copy++) {
      Files.copy(file, directory.resolve(copy + ".parquet"));
    }

    assertThat(loadWithHeap("600m", "--threads=8", "--create", "wide", directory))
        .contains("Loaded 3,200,000 rows");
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
    assertThat(failLoad("partitioned_days", root)).contains("partition column \"note\"");
    assertThat(loadFiles("--skip-unknown-columns", "partitioned_days", root))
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

  @Test
  void createsTypesThatFitEveryFile() throws SQLException, IOException {
    writeParquet(
        "a",
        "SELECT 9.5::decimal(2,1) price, 1 code, DATE '2024-01-31' seen, 7 amount, NULL note",
        "");
    writeParquet(
        "b",
        "SELECT 19.99::decimal(4,2) price, '01234' code, TIMESTAMP '2024-01-31 10:00' seen, 0.25::double amount, 'x' note",
        "");
    writeFile("c.csv", "price,code,seen,amount,note\n100.1255,5,2024-02-01,1e-05,y\n");
    loadFiles("--create", "mixed_files", directory);
    client.assertRows(
        "SELECT * FROM mixed_files ORDER BY 1",
        "9.5000|1|2024-01-31 00:00:00|7|null",
        "19.9900|01234|2024-01-31 10:00:00|0.25|x",
        "100.1255|5|2024-02-01 00:00:00|1e-05|y");
    writeParquet("d", "SELECT 9007199254740993 amount", "");
    assertThat(failLoad("--create", "mixed_wide", directory))
        .contains("d.parquet: row 1", "9007199254740993");
  }

  @Test
  void refusesCastsThatChangeValues() throws SQLException {
    client.execute("CREATE TABLE cast_values (id int, price numeric(9,1), day date)");
    for (String value :
        List.of(
            "1.5::double id",
            "1.5 id",
            "19.99 price",
            "0.25::double price",
            "TIMESTAMP '2024-01-31 10:00' AS day",
            "'19.99' price")) {
      assertThat(failLoad("cast_values", writeParquet("inexact", "SELECT " + value, "")))
          .contains("row 1", "--allow-rounding");
    }
    loadFiles(
        "cast_values",
        writeParquet(
            "exact", "SELECT 2.00 id, 0.1::double price, TIMESTAMP '2024-01-31' AS day", ""));
    client.assertRows("SELECT * FROM cast_values", "2|0.1|2024-01-31");
  }

  @Test
  void parsesStringsAndPartitionValuesWithTheOptions() throws SQLException {
    client.execute("CREATE TABLE spelled (day date, amount numeric(9,2), due date)");
    Path root =
        writeParquet(
            "spelled",
            "SELECT '01.02.2024' AS day, '2.500' amount, '03.04.2024' due",
            "PARTITION_BY (due)");
    assertThat(failLoad("spelled", root)).contains("03.04.2024", "--date-order");
    loadFiles("--date-order=dmy", "--decimal-separator=,", "spelled", root);
    client.assertRows("SELECT * FROM spelled", "2024-02-01|2500.00|2024-04-03");
  }

  @Test
  void loadsIntervalsOfParquetJavaAndRefusesUnknownTypes() throws IOException {
    Path file = directory.resolve("annotated.parquet");
    byte[] value = {1, 0, 0, 0, 2, 0, 0, 0, 3, 0, 0, 0};
    Map<Integer, Object> nullType = Map.of(11, Map.of());
    SingleValueParquet.write(
        file, value, Map.of(CONVERTED_TYPE, 21, LOGICAL_TYPE, nullType), Map.of());
    loadFiles("--create", "java_interval", file);
    client.assertRows("SELECT * FROM java_interval", "1 mon 2 days 00:00:00.003");

    SingleValueParquet.write(file, value, Map.of(LOGICAL_TYPE, nullType), Map.of());
    assertThat(failLoad("--create", "unknown_type", file)).contains("only NULL");
    Map<Integer, Object> microsecondTimestamp = Map.of(8, Map.of(1, true, 2, Map.of(2, Map.of())));
    SingleValueParquet.write(file, value, Map.of(LOGICAL_TYPE, microsecondTimestamp), Map.of());
    assertThat(failLoad("--create", "unknown_type", file))
        .contains("TimestampType stored as FIXED_LEN_BYTE_ARRAY");
    SingleValueParquet.write(
        file, new byte[4], Map.of(LOGICAL_TYPE, Map.of(99, Map.of())), Map.of());
    assertThat(failLoad("--create", "unknown_type", file)).contains("unknown logical type");
  }

  @Test
  void refusesDatesThatTheJulianCalendarShifts() throws IOException {
    Path file = directory.resolve("spark.parquet");
    Map<String, String> legacy =
        Map.of("org.apache.spark.version", "3.5.0", "org.apache.spark.legacyDateTime", "");
    for (Map<String, String> metadata :
        List.of(legacy, Map.of("org.apache.spark.version", "2.4.6"))) {
      writeDate(file, "0001-01-03", metadata);
      assertThat(failLoad("--create", "spark_days", file)).contains("row 1", "Julian");
    }
    writeDate(file, "1582-10-15", legacy);
    loadFiles("--create", "spark_days", file);
    writeDate(file, "0001-01-03", Map.of("org.apache.spark.version", "3.5.0"));
    loadFiles("spark_days", file);
    client.assertRows("SELECT * FROM spark_days ORDER BY 1", "0001-01-03", "1582-10-15");
  }

  private static void writeDate(Path file, String date, Map<String, String> metadata)
      throws IOException {
    int epochDay = Math.toIntExact(LocalDate.parse(date).toEpochDay());
    byte[] value =
        ByteBuffer.allocate(Integer.BYTES).putInt(Integer.reverseBytes(epochDay)).array();
    SingleValueParquet.write(file, value, Map.of(LOGICAL_TYPE, Map.of(6, Map.of())), metadata);
  }
}
