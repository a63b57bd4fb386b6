package dev.trivet.loader;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Loads TIME and UUID values from delimited text and Parquet. */
class TimeAndUuidLoadTest extends LoadTestBase {
  private static final String ID = "a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11";
  private static final String NIL_ID = "00000000-0000-0000-0000-000000000000";
  private static final String PARQUET_ROWS =
      "FROM (VALUES (UUID '%s', TIME '04:05:06.789012'), (UUID '%s', NULL), (NULL, TIME '24:00:00')) t(id, starts)"
          .formatted(ID, NIL_ID);

  @Test
  void infersOnlyUnambiguousForms() throws IOException {
    Path file =
        writeFile(
            "scans.csv",
            "id,starts,score,code\n%s,04:05:06.5,12:30,%s\n,23:00:00,10:15,\n"
                .formatted(ID, ID.replace("-", "")));
    loadFiles("--create", "inferred_scans", file);
    client.assertRows(
        "SELECT *, pg_typeof(id), pg_typeof(starts), pg_typeof(score), pg_typeof(code) FROM inferred_scans WHERE id IS NOT NULL",
        "%s|04:05:06.5|12:30|%s|uuid|time without time zone|text|text"
            .formatted(ID, ID.replace("-", "")));
  }

  @Test
  void refusesTextThatTimeWouldChange() throws IOException, SQLException {
    client.execute("CREATE TABLE text_scans (id uuid, starts time)");
    loadFiles(
        "text_scans",
        writeFile("exact.csv", "id,starts\n {%s} ,4:05 PM\n,10:00:00.250000000Z\n".formatted(ID)));
    client.assertRows("SELECT * FROM text_scans ORDER BY id", ID + "|16:05:00", "null|10:00:00.25");
    for (String value : List.of("10:00+02", "2024-01-05 10:00", "10:00:00.1234567")) {
      Path file = writeFile("inexact.csv", "id,starts\n%s,%s\n".formatted(ID, value));
      assertThat(failLoad("text_scans", file)).contains("line 2", "--allow-rounding");
      loadFiles("--allow-rounding", "text_scans", file);
    }
    assertThat(failLoad("text_scans", writeFile("invalid.csv", "id,starts\na0ee,10:00\n")))
        .contains("line 2", "invalid input syntax for type uuid");
  }

  @Test
  void keepsParquetTypes() throws SQLException {
    loadFiles("--create", "parquet_scans", writeParquet("scans", PARQUET_ROWS, ""));
    client.assertRows(
        "SELECT * FROM parquet_scans ORDER BY id",
        NIL_ID + "|null",
        ID + "|04:05:06.789012",
        "null|24:00:00");
    client.assertRows(
        "SELECT DISTINCT pg_typeof(id), pg_typeof(starts) FROM parquet_scans",
        "uuid|time without time zone");
  }

  @Test
  void loadsParquetIntoStringColumns() throws SQLException {
    client.execute("CREATE TABLE string_scans (id varchar(36), starts text)");
    loadFiles("--null", NIL_ID, "string_scans", writeParquet("scans", PARQUET_ROWS, ""));
    client.assertRows(
        "SELECT * FROM string_scans ORDER BY starts",
        ID + "|04:05:06.789012",
        "null|24:00:00",
        "null|null");
  }

  @Test
  void refusesParquetValuesThatTimeWouldChange() throws SQLException {
    client.execute("CREATE TABLE converted_scans (starts time)");
    loadFiles("converted_scans", writeParquet("exact", "SELECT INTERVAL 90 MINUTE AS starts", ""));
    for (String value :
        List.of(
            "TIMESTAMP '2024-01-05 02:00:00'",
            "INTERVAL 27 HOUR",
            "'04:00:00.000000001'::time_ns")) {
      Path file = writeParquet("inexact", "SELECT " + value + " AS starts", "");
      assertThat(failLoad("converted_scans", file)).contains("--allow-rounding");
      loadFiles("--allow-rounding", "converted_scans", file);
    }
    client.assertRows(
        "SELECT * FROM converted_scans ORDER BY 1", "01:30:00", "02:00:00", "03:00:00", "04:00:00");
  }
}
