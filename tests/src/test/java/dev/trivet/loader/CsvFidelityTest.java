package dev.trivet.loader;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A load stores what its files say, or fails. In the cases below, {@code ~} is a line break. */
class CsvFidelityTest extends LoadTestBase {
  private static final String TABLE = "fidelity";

  @BeforeEach
  void dropTable() throws SQLException {
    client.execute("DROP TABLE IF EXISTS " + TABLE);
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = "=>",
      textBlock =
          """
      9.5                   => 19.99                         => 9.50~19.99
      1234                  => 01234                         => 1234~01234
      1                     => 0.5                           => 1.0~0.5
      1                     => 99999999999999999999          => 1~99999999999999999999
      4915112345678         => +4915112345678                => 4915112345678~+4915112345678
      192.168.100.200       => 172.217.168.110               => 192.168.100.200~172.217.168.110
      612 345 678           => 1                             => 612 345 678~1
      31 Jan 2024           => 2024-02-01                    => 2024-01-31~2024-02-01
      12E3                  => 1                             => 12E3~1
      F                     => T                             => F~T
      NaN                   => 9007199254740993              => NaN~9007199254740993
      1e-05                 => 0.30000000000000004           => 1e-05~0.30000000000000004
      2024-01-31            => 2024-01-31 10:00              => 2024-01-31 00:00:00~2024-01-31 10:00:00
      2024-01-31 10:00:00   => 2024-01-31 10:00:00+02        => 2024-01-31 10:00:00~2024-01-31 10:00:00+02
      2024-01-31            => 2024-01-31 10:00:00.123456789 => 2024-01-31~2024-01-31 10:00:00.123456789
      """)
  void infersTypeThatKeepsTheValuesOfAllFiles(String first, String second, String expected)
      throws IOException {
    writeFile("a.csv", "id,value\n1," + first + "\n");
    writeFile("b.csv", "id,value\n2," + second + "\n");
    loadFiles("--create", TABLE, directory);
    client.assertRows("SELECT value FROM " + TABLE + " ORDER BY id", expected.split("~"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = "=>",
      textBlock =
          """
      9.5                 => 19.99
      9.5                 => "19,99"
      1234                => 01234
      1234                => +49
      1e-05               => 9007199254740993
      2024-01-31          => 2024-01-31 10:00:00
      2024-01-31          => 31.01.2024 10:00
      2024-01-31 10:00:00 => 2024-01-31 10:00:00+02
      2024-01-31 10:00:00 => 2024-01-31 10:00:00.1234567
      """)
  void refusesValueThatTheTypeOfAnEarlierLoadWouldChange(String first, String second)
      throws IOException {
    loadFiles("--create", TABLE, writeRows("id,value~1," + first));
    Path file = writeRows("id,value~2," + second);
    assertThat(failLoad("--create", TABLE, file))
        .contains("rows.csv: line 2, column \"value\"", "would change");
    loadFiles("--create", "--allow-rounding", TABLE, file);
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = "=>",
      textBlock =
          """
      ,city,amount~0,Oslo,10~1,Rome,20        => column_1, city, amount => 0|Oslo|10~1|Rome|20
      ,city~0,Oslo                            => column_1, city         => 0|Oslo
      store;net;tax~1;1,50;0,25~2;2,50;0,50   => store, net, tax        => 1|1.50|0.25~2|2.50|0.50
      Sales, May~store;net~1;1,50             => store, net             => 1|1.50
      Sales,,~,,~name,age,~Ann,41,~,,         => *                      => Ann|41
      name;tags~Ann;a,b,c,4                   => name, tags             => Ann|a,b,c,4
      amount~1~""~2~~                         => amount                 => 1~null~2
      """)
  void findsHeaderOfNewTable(String rows, String columns, String expected) throws IOException {
    loadFiles("--create", TABLE, writeRows(rows));
    assertThat(client.selectRows("SELECT " + columns + " FROM " + TABLE))
        .containsExactlyInAnyOrder(expected.split("~"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = "=>",
      textBlock =
          """
      name,age~Ann,41~Bob,17~Smith, J,58        => line 4 has 3 fields, expected 2
      name~Ann~Smith, J                         => the header may be line 1 or line 3
      name~Smith, J~Doe, K                      => the header may be line 1 or line 2
      Report~~name~Ann                          => the header may be line 1 or line 3
      amount~1,50~2,25                          => line 2 has a number or date
      1,Oslo~2,Rome                             => line 1 has a number or date
      name;price, EUR~tea;1,50                  => line 1: the delimiter may be "," or ";"
      amount~1~~2                               => line 3 is blank
      id,amount~1,"1.234,50"~2,2.500            => line 3, column "amount", value "2.500"
      id,amount~2,2.500~1,"1.234,50"            => line 3, column "amount", value "1.234,50"
      """)
  void refusesAmbiguousFileForNewTable(String rows, String expected) throws IOException {
    assertThat(failLoad("--create", TABLE, writeRows(rows))).contains("rows.csv: " + expected);
  }

  @Test
  void skipsRowsThatMayBeDataOnlyOnRequest() throws IOException {
    Path file = writeRows("North,5~region,2024~South,7");
    loadFiles("--create", "--header-line=2", TABLE, file);
    assertThat(failLoad(TABLE, file)).contains("line 1 may be data", "--header-line 2");
    client.assertRows("SELECT region, \"2024\" FROM " + TABLE, "South|7");
  }

  @Test
  void matchesNamesThatCreateTableTruncates() throws IOException {
    loadFiles("--create", TABLE, writeRows("id," + "Long question ".repeat(8) + "~1,yes"));
    client.assertRows("SELECT * FROM " + TABLE, "1|yes");
  }

  @Test
  void readsAllNumbersWithOneDecimalSeparator() throws IOException, SQLException {
    client.execute("CREATE TABLE " + TABLE + " (id int, amount numeric(9,2))");
    writeFile("a.tsv", "id\tamount\n1\t1.234,50\n");
    writeFile("b.tsv", "id\tamount\n2\t2.500\n");
    assertThat(failLoad(TABLE, directory)).contains("line 2", "2.500 is ambiguous", "1.234,50");
    loadFiles("--decimal-separator=,", TABLE, directory);
    client.assertRows("SELECT amount FROM " + TABLE + " ORDER BY id", "1234.50", "2500.00");
  }

  @Test
  void readsEveryGzipMemberOrFails() throws IOException, SQLException {
    client.execute("CREATE TABLE " + TABLE + " (id int, note text)");
    ByteArrayOutputStream members = new ByteArrayOutputStream();
    writeGzipMember("id,note\n" + "1,a\n".repeat(1000), members);
    int secondOffset = members.size();
    writeGzipMember("2,b\n".repeat(1000), members);
    writeGzipMember("3,c\n".repeat(1000), members);
    byte[] data = members.toByteArray();
    Path file = directory.resolve("rows.csv.gz");
    assertThat(loadFiles(TABLE, Files.write(file, data))).contains("Loaded 3,000 rows");
    data[secondOffset] ^= 1;
    assertThat(failLoad(TABLE, Files.write(file, data)))
        .contains("rows.csv.gz", "Unexpected data after a valid .gz stream");
  }

  private static void writeGzipMember(String text, ByteArrayOutputStream members)
      throws IOException {
    try (OutputStream output = new GZIPOutputStream(members)) {
      output.write(text.getBytes(UTF_8));
    }
  }

  private Path writeRows(String rows) throws IOException {
    return writeFile("rows.csv", rows.replace('~', '\n') + "\n");
  }
}
