package dev.trivet.loader;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;

class CsvLoadTest extends LoadTestBase {
  private static final String COLUMNS =
      "(store_id int NOT NULL, day date, amount numeric(9,2), note text)";
  private static final String CLEAN = "store_id,day,amount,note\n1,2024-01-31,1234.50,café\n";

  @Test
  void loadsSpreadsheetDialectsLikeCleanFile() throws IOException, SQLException {
    client.execute("CREATE TABLE dialects " + COLUMNS);
    Path clean = writeFile("clean.csv", CLEAN);
    writeFile(
        "excel.csv",
        """
        \uFEFFWeekly report;;;;

        Note; Store ID;DAY;Amount;
        café;1;31.01.2024;1.234,50;
        ;;;;
        """
            .replace("\n", "\r\n"));
    writeFile(
        "quoted.csv",
        "\"store_id\"|\"day\"|\"amount\"|\"note\"\n\"1.0\"|\"1/31/2024\"|\"1,234.5\"|\"café\"");
    Files.writeString(directory.resolve("unicode.tsv"), CLEAN.replace(',', '\t'), UTF_16);
    writeFile("padded.csv", "store_id, day, amount, note\n1, 2024-01-31, \"1,234.50\", café\n");
    writeFile("_SUCCESS", "");
    try (OutputStream output =
        new GZIPOutputStream(Files.newOutputStream(directory.resolve("packed.csv.gz")))) {
      Files.copy(clean, output);
    }
    assertThat(loadFiles("dialects", directory))
        .contains("Loaded 6 rows", "2 rows above the header");
    client.assertRows("SELECT DISTINCT * FROM dialects", "1|2024-01-31|1234.50|café");
  }

  @Test
  void replacesRowsOnlyWithASuccessfulNewLoad() throws IOException, SQLException {
    client.execute(
        "CREATE TABLE replaced_rows " + COLUMNS + "; INSERT INTO replaced_rows VALUES (7)");
    failLoad("--replace", "replaced_rows", writeFile("bad.csv", CLEAN + "x,,,\n"));
    client.assertRows("SELECT store_id FROM replaced_rows", "7");
    Path file = writeFile("good.csv", CLEAN);
    loadFiles("--replace", "--label=replacement", "replaced_rows", file);
    assertThat(loadFiles("--replace", "--label=replacement", "replaced_rows", file))
        .contains("already committed");
    client.assertRows("SELECT store_id FROM replaced_rows", "1");
  }

  @Test
  void refusesAmbiguousValuesUntilAnOptionSettlesThem() throws IOException, SQLException {
    client.execute("CREATE TABLE ambiguous " + COLUMNS);
    Path file = directory.resolve("ambiguous.csv");
    Files.writeString(file, "store_id;day;amount;note\n1;01/02/2024;1.234;café\n", ISO_8859_1);
    assertThat(failLoad("ambiguous", file)).contains("line 2", "01/02/2024", "--date-order");
    assertThat(failLoad("--date-order=dmy", "ambiguous", file))
        .contains("line 2", "1.234", "--decimal-separator");
    assertThat(failLoad("--date-order=dmy", "--decimal-separator=,", "ambiguous", file))
        .contains("line 2, column \"note\"", "--encoding");
    loadFiles("--date-order=dmy", "--decimal-separator=,", "--encoding=latin1", "ambiguous", file);
    client.assertRows("SELECT * FROM ambiguous", "1|2024-02-01|1234.00|café");
  }

  @Test
  void readsBlankNonTextFieldsAsNullAndKeepsEmptyStrings() throws IOException, SQLException {
    client.execute("CREATE TABLE blanks " + COLUMNS);
    loadFiles("blanks", writeFile("blanks.csv", CLEAN + "2,\"\",9.999E+01,\"\"\n  \n3, , ,\n"));
    client.assertRows(
        "SELECT * FROM blanks WHERE store_id > 1 ORDER BY 1", "2|null|99.99|", "3|null|null|null");
  }

  @Test
  void leavesNothingVisibleAfterAnErrorInTheLastRow() throws IOException, SQLException {
    client.execute("CREATE TABLE last_row " + COLUMNS);
    writeFile("good.csv", CLEAN);
    Path bad = writeFile("bad.csv", CLEAN + "2,,1,\n".repeat(100_000) + "3,,twelve,\n");
    assertThat(failLoad("last_row", directory))
        .contains(bad + ": line 100003, column \"amount\", value \"twelve\"", "--null");
    client.assertRows("SELECT count(*) FROM last_row", "0");
  }

  @Test
  void explainsMismatchedColumnsAndMissingInput() throws IOException, SQLException {
    client.execute("CREATE TABLE mismatched " + COLUMNS);
    Path extra = writeFile("extra.csv", "store_id,color\n1,red\n");
    Path headless = writeFile("headless.csv", "2,,,\n");
    assertThat(failLoad("mismatched", extra)).contains("\"color\"", "--skip-unknown-columns");
    assertThat(failLoad("mismatched", headless)).contains("--no-header");
    assertThat(failLoad("mismatched", writeFile("few.csv", "note\na\n"))).contains("\"store_id\"");
    assertThat(failLoad("mismatched", directory.resolve("absent.csv"))).contains("no such file");
    assertThat(failLoad("mismatched", extra, extra)).contains("more than once");
    assertThat(failLoad("no_such_table", extra)).contains("\"no_such_table\" does not exist");
    loadFiles("--skip-unknown-columns", "mismatched", extra);
    loadFiles("--no-header", "mismatched", headless);
    client.assertRows("SELECT store_id, note FROM mismatched ORDER BY 1", "1|null", "2|null");
  }

  @Test
  void createsTableAndAppliesLabelOnce() throws IOException {
    Path file =
        writeFile(
            "new.csv",
            """
            Id,Post Code,Price,Open,Day,Seen,Empty
            1,01234,1.5,true,2024-01-31,2024-01-31 10:00:00,
            2,99999,20.25,false,,2024-02-01,
            """);
    loadFiles("--create", "--label=it's new", "inferred", file);
    assertThat(loadFiles("--create", "--label=it's new", "inferred", file))
        .contains("already committed");
    client.assertRows(
        "SELECT id + 1, post_code, price, NOT open, day + 1, seen, empty FROM inferred ORDER BY 1",
        "2|01234|1.50|f|2024-02-01|2024-01-31 10:00:00|null",
        "3|99999|20.25|t|null|2024-02-01 00:00:00|null");
  }
}
