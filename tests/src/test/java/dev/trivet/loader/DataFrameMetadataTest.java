package dev.trivet.loader;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.Base64;
import org.junit.jupiter.api.Test;

class DataFrameMetadataTest extends LoadTestBase {
  /** The schemas that pyarrow writes for one column "value" of duration[s] and of duration[ns]. */
  private static final String SECONDS_SCHEMA =
      "/////3gAAAAQAAAAAAAKAAwABgAFAAgACgAAAAABBAAMAAAACAAIAAAABAAIAAAABAAAAAEAAAAUAAAAEAAUAAgABgAHAAwAAAAQABAAAAAAAAESEAAAABwAAAAEAAAAAAAAAAUAAAB2YWx1ZQAGAAgABgAGAAAAAAAAAAAAAAA=";

  private static final String NANOSECONDS_SCHEMA =
      "/////3gAAAAQAAAAAAAKAAwABgAFAAgACgAAAAABBAAMAAAACAAIAAAABAAIAAAABAAAAAEAAAAUAAAAEAAUAAgABgAHAAwAAAAQABAAAAAAAAESEAAAABwAAAAEAAAAAAAAAAUAAAB2YWx1ZQAGAAgABgAGAAAAAAADAAAAAAA=";

  /** The same for an int64 with the extension name "pandas.period". */
  private static final String PERIOD_SCHEMA =
      "/////9AAAAAQAAAAAAAKAAwABgAFAAgACgAAAAABBAAMAAAACAAIAAAABAAIAAAABAAAAAEAAAAYAAAAAAASABgACAAGAAcADAAAABAAFAASAAAAAAABAhQAAABwAAAACAAAABQAAAAAAAAABQAAAHZhbHVlAAAAAQAAAAwAAAAIAAwABAAIAAgAAAAcAAAABAAAAA0AAABwYW5kYXMucGVyaW9kAAAAFAAAAEFSUk9XOmV4dGVuc2lvbjpuYW1lAAAAAAgADAAIAAcACAAAAAAAAAFAAAAA";

  /** The same for a timestamp[us] in Europe/London. */
  private static final String LONDON_SCHEMA =
      "/////5AAAAAQAAAAAAAKAAwABgAFAAgACgAAAAABBAAMAAAACAAIAAAABAAIAAAABAAAAAEAAAAUAAAAEAAUAAgABgAHAAwAAAAQABAAAAAAAAEKEAAAACAAAAAEAAAAAAAAAAUAAAB2YWx1ZQAAAAgADAAGAAgACAAAAAAAAgAEAAAADQAAAEV1cm9wZS9Mb25kb24AAAA=";

  @Test
  void loadsANamedRangeIndexAsAColumn() throws SQLException {
    Path file = writeIndexedFile("\"Order ID\"", -29_899);
    loadFiles("--create", "pandas_indexed", file);
    client.assertRows(
        "SELECT count(*) FROM pandas_indexed WHERE order_id = 100 - 3 * value", "10000");
    client.execute("CREATE TABLE narrow_index (order_id numeric(3), value int)");
    assertThat(failLoad("narrow_index", file)).contains("row 368", "order_id", "-1001");
    client.execute("CREATE TABLE pandas_unindexed (value int)");
    assertThat(failLoad("pandas_unindexed", file)).contains("Order ID", "--skip-unknown-columns");
  }

  @Test
  void ignoresAnUnnamedIndexAndRefusesOneOfAnotherLength() throws SQLException {
    client.execute("CREATE TABLE default_index (value int)");
    loadFiles("default_index", writeIndexedFile("null", -29_899));
    Path file = writeIndexedFile("\"id\"", -50_000);
    assertThat(failLoad("default_index", file)).contains("does not describe this file's rows");
    loadFiles("--skip-unknown-columns", "default_index", file);
    client.assertRows("SELECT count(*) FROM default_index", "20000");
  }

  @Test
  void reportsAnIndexThatTheCreatedTableOmits() throws SQLException {
    Path file = writeIndexedFile("\"id\"", -50_000);
    assertThat(loadFiles("--create", "--skip-unknown-columns", "omitted_index", file))
        .contains("the pandas index \"id\" does not describe this file's rows, and is not loaded");
    client.assertRows("SELECT count(*) FROM omitted_index", "10000");
  }

  @Test
  void loadsDurationsOfAnyUnitAsIntervals() throws SQLException {
    Path seconds = writeArrowValue("s", SECONDS_SCHEMA, -90);
    loadFiles(
        "--create",
        "arrow_durations",
        seconds,
        writeArrowValue("ns", NANOSECONDS_SCHEMA, 1_500_000));
    client.assertRows(
        "SELECT value::text FROM arrow_durations ORDER BY arrow_durations.value",
        "-00:01:30",
        "00:00:00.0015");
    assertThat(failLoad("arrow_durations", writeArrowValue("ns", NANOSECONDS_SCHEMA, 1)))
        .contains("nanoseconds");
    assertThat(failLoad("arrow_durations", writeArrowValue("s", SECONDS_SCHEMA, 1L << 60)))
        .contains("out of range");
  }

  @Test
  void refusesOneRangeInTwoFiles() throws IOException, SQLException {
    Path file = writeIndexedFile("\"id\"", -29_899);
    Path copy = Files.copy(file, directory.resolve("copy.parquet"));
    assertThat(failLoad("--create", "copied_index", file, copy)).contains("same range");
  }

  @Test
  void ignoresARangeThatSuppliesNoValue() throws IOException, SQLException {
    String metadata =
        """
        {"index_columns": [{"kind": "range", "name": "id", "start": 0, "stop": 0, "step": 1}]}
        """;
    Path stored = writeAnnotatedFile("stored", "SELECT 7 AS id, 8 AS value", "pandas", metadata);
    Path empty = writeAnnotatedFile("empty", "SELECT 1 AS value LIMIT 0", "pandas", metadata);
    Path copy = Files.copy(empty, directory.resolve("empty_copy.parquet"));
    loadFiles("--create", "unused_ranges", stored, empty, copy);
    client.assertRows("TABLE unused_ranges", "7|8");
  }

  @Test
  void refusesToDropTheOffsetOfATimeZone() throws SQLException {
    String query = "SELECT timestamptz '2024-%s-01 00:00Z' AS value";
    Path winter =
        writeAnnotatedFile("winter", query.formatted("01"), "ARROW:schema", LONDON_SCHEMA);
    Path summer =
        writeAnnotatedFile("summer", query.formatted("07"), "ARROW:schema", LONDON_SCHEMA);
    Path fixedOffset =
        writeAnnotatedFile(
            "fixed",
            query.formatted("01"),
            "pandas",
            """
        {"columns": [{"field_name": "value", "metadata": {"timezone": "-05:00"}}]}
        """);
    client.execute(
        "CREATE TABLE local_times (value timestamp); CREATE TABLE local_days (value date)");
    assertThat(failLoad("local_times", summer)).contains("offset of the time zone Europe/London");
    assertThat(failLoad("local_days", fixedOffset)).contains("offset of the time zone -05:00");
    loadFiles("local_times", winter);
    loadFiles("--allow-rounding", "local_times", summer);
    client.assertRows("TABLE local_times ORDER BY 1", "2024-01-01 00:00:00", "2024-07-01 00:00:00");
    loadFiles("--create", "zoned_times", summer);
    client.assertRows("SELECT count(*) FROM zoned_times WHERE value = '2024-07-01 00:00Z'", "1");
  }

  @Test
  void int96WithAZoneIsCreatedAsTimestamptz() throws IOException, SQLException {
    // pyarrow's flavor "spark", for the instant 0 in the zones "+01:00" (a) and "utc" (b).
    String encoded =
        "UEFSMRUAFSQVJCwVAhUAFQYVBhwAAAACAAAAAgEAAAAAAAAAAIw9JQAVABUkFSQsFQIVABUGFQYcAAAAAgAAAAIBAAAAAAAAAACMPSUAFQQZPDUAGAZzY2hlbWEVBAAVBiUCGAFhABUGJQIYAWIAFgIZHBksJgAcFQYZJQYAGRgBYRUAFgIWShZKJghJHBUAFQAVAgA8KQYZJgACAAAAJgAcFQYZJQYAGRgBYhUAFgIWShZKJlJJHBUAFQAVAgA8KQYZJgACAAAAFpQBFgImCBaUAQAZHBgMQVJST1c6c2NoZW1hGIwCLy8vLy84QUFBQUFRQUFBQUFBQUtBQXdBQmdBRkFBZ0FDZ0FBQUFBQkJBQU1BQUFBQ0FBSUFBQUFCQUFJQUFBQUJBQUFBQUlBQUFCTUFBQUFCQUFBQU16Ly8vOEFBQUVLRUFBQUFCUUFBQUFFQUFBQUFBQUFBQUVBQUFCaUFBQUF2UC8vL3dBQUFnQUVBQUFBQXdBQUFIVjBZd0FRQUJRQUNBQUdBQWNBREFBQUFCQUFFQUFBQUFBQUFRb1FBQUFBSEFBQUFBUUFBQUFBQUFBQUFRQUFBR0VBQUFBSUFBd0FCZ0FJQUFnQUFBQUFBQUlBQkFBQUFBWUFBQUFyTURFNk1EQUFBQUFBQUFBPQAYIHBhcnF1ZXQtY3BwLWFycm93IHZlcnNpb24gMjUuMC4wGSwcAAAcAAAA0QEAAFBBUjE=";
    Path file =
        Files.write(directory.resolve("spark.parquet"), Base64.getDecoder().decode(encoded));
    loadFiles("--create", "zoned_int96", file);
    client.assertRows(
        "SELECT pg_typeof(a), a = '1970-01-01 00:00Z', b FROM zoned_int96",
        "timestamp with time zone|t|1970-01-01 00:00:00");
  }

  @Test
  void refusesPeriods() throws SQLException {
    String metadata = "{\"columns\": [{\"field_name\": \"value\", \"numpy_type\": \"period[M]\"}]}";
    Path file = writeAnnotatedFile("period", "SELECT 648::bigint AS value", "pandas", metadata);
    assertThat(failLoad("--create", "pandas_periods", file))
        .contains("\"value\" has pandas periods");
    assertThat(
            failLoad("--create", "pandas_periods", writeArrowValue("period", PERIOD_SCHEMA, 648)))
        .contains("has pandas periods");
  }

  private Path writeIndexedFile(String name, long stop) throws SQLException {
    return writeAnnotatedFile(
        "indexed",
        "SELECT range AS value FROM range(10000)",
        "pandas",
        """
        {"index_columns": [{"kind": "range", "name": %s, "start": 100, "stop": %d, "step": -3}],
         "attributes": {"mean": NaN}}
        """
            .formatted(name, stop));
  }

  private Path writeArrowValue(String name, String schema, long value) throws SQLException {
    return writeAnnotatedFile(
        name, "SELECT (%d)::bigint AS value".formatted(value), "ARROW:schema", schema);
  }

  private Path writeAnnotatedFile(String name, String query, String key, String value)
      throws SQLException {
    return writeParquet(name, query, "KV_METADATA {'%s': '%s'}".formatted(key, value));
  }
}
