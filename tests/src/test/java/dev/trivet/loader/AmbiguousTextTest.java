package dev.trivet.loader;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each case has a table's columns, an option and a file, in which {@code ~} is a line break. */
class AmbiguousTextTest extends LoadTestBase {
  private static final String TABLE = "ambiguous_text";

  @ParameterizedTest
  @CsvSource(
      delimiterString = "=>",
      textBlock =
          """
          a text, b numeric => --no-header      => Apple;1,50~Pear;2,25        => the delimiter may be "," or ";"
          a text, b text    => --no-header      => Doe, J\tHull~Li, K\tOslo    => the delimiter may be
          a text, b text    => --no-header      => a;b~c;d~e;f;g               => line 3 has 3 fields
          a text, b numeric => --no-header      => Apple;x;1,50~Pear;y;2,25    => the delimiter may be "," or ";"
          a date            => --threads=1      => a~15-Mar-45                 => four digits
          a date            => --threads=1      => a~Mar 15 45                 => four digits
          a timestamp       => --allow-rounding => a~15 Mar 45 10:00           => four digits
          a date            => --date-order=dmy => a~311223                    => four digits
          a date            => --threads=1      => a~Thu 01.02.2024            => --date-order
          a date            => --date-order=mdy => a~Thu 01/02/2024            => the weekday does not match
          a interval        => --threads=1      => a~0 days 00:00:00.123456789 => would change
          a timestamptz     => --threads=1      => a~2024-01-31 10:00 CET+1    => the sign of the offset is ambiguous
          a interval        => --threads=1      => a~1.1 years                 => would change
          a interval        => --threads=1      => a~"1,5 hours"               => ambiguous
                            => --create         => a,b~x,1.234~y,950           => 1.234 is ambiguous beside 950
          a text, b float8  => --threads=1      => a,b~x,950~y,12.500          => --decimal-separator
          a text, b text    => --threads=1      => a,b~x,y~a,b~z,w             => line 3 repeats the header
                            => --create         => a,b~x,1~a,b~z,2             => line 3 repeats the header
          a text, b int     => --threads=1      => a,b~x,1~y,2~Total,3~        => line 4 may be the total
          a text, b int     => --threads=1      => a,b~x,7~y,-2~z,9~All stores,14 => line 5 may be the total
                            => --create         => a;b~x;1.200,5~y;0,1~z;0,2~Gesamt;1.200,8~ => line 5 may be the total
                            => --create         => a,b,c~1,0.1,1~2,0.2,~3,12,1~,12.3,2 => line 5 may be the total
          a text, b numeric => --threads=1      => a;b~x;1\u00a0000~y;+2\u202f000~z; -5e-1~Somme;2999,5 => line 5 may be the total
          a text, b int     => --threads=1      => a,b~x,\u22121~Total,\u22121 => line 3 may be the total
                            => --create         => a,b,c~x,5,25%~y,15,75%~Total,20,100% => line 4 may be the total
          a text, b text    => --threads=1      => a,b~x,$5~y,$20~  Total,$25  => line 4 may be the total
                            => --create         => a,b~,kg~x,1~y,2             => line 2 may be a row of units
                            => --create         => Ann,Oslo~Bob,Rome~Eve,Oslo  => recurs on line 3
                            => --create         => Ann,a@b.no~Bob,c@d.no       => has the format of the values
                            => --create         => Ann,Oslo~Bob,Rome           => if it is the header, use --header-line 1
                            => --create         => Ann,Oslo                    => --header-line 1
                            => --create         => Ann~Bob                     => --header-line 1
                            => --create         => Staff~~Ann,Oslo~Bob,Rome    => --header-line 3
                            => --create         => Ann,x,~Bob,y,5~Eve,z,7      => --header-line 1
                            => --create         => Ann,N/A~Bob,5~Eve,7         => --header-line 1
                            => --create         => Ann,true,$5~Bob,false,$20   => --header-line 1
                            => --create         => a,b~Vik,1.234~Voss,15.875   => --decimal-separator
          a int, b float8   => --threads=1      => a,b~2024,1.234              => --decimal-separator
          a numeric         => --threads=1      => a~1.234~950.000             => --decimal-separator
          """)
  void refusesText(String columns, String option, String rows, String expected)
      throws IOException, SQLException {
    assertThat(failLoad(option, TABLE, prepareLoad(columns, rows))).contains(expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = "=>",
      textBlock =
          """
          a text, b numeric => --no-header      => Apple;1,50~Pear;2          => Apple|1.50~Pear|2
          a text            => --no-header      => Ann~Doe, J                 => Ann~Doe, J
          a date            => --date-order=dmy => a~Thu 01/02/2024           => 2024-02-01
          a date            => --threads=1      => a~15-Mar-1945~"May 1, 2024"~20240131~2024/2/3 => 1945-03-15~2024-01-31~2024-02-03~2024-05-01
          a timestamp       => --threads=1      => a~Fri Jan 5 10:00:00 2024  => 2024-01-05 10:00:00
          a date            => --threads=1      => a~5874897-12-31~0044-03-15 BC => 0044-03-15 BC~5874897-12-31
          a interval        => --threads=1      => a~1.5 years~P1.5DT0.25S    => 1 day 12:00:00.25~1 year 6 mons
          a text, b text    => --null=NULL      => a,b~"",""~,                => |
          par1 int, b int   => --threads=1      => PAR1,b~1,2                 => 1|2
          a numeric         => --threads=1      => a~1.234~950~0.5            => 0.5~1.234~950
          a numeric(9,3)    => --threads=1      => a~1.234~950.000            => 1.234~950.000
                            => --create         => a,b~1.234,19.99            => 1.234|19.99
                            => --create         => name,mail~Ann,a@b.no       => Ann|a@b.no
                            => --create         => name,open~Ann,true         => Ann|t
                            => --create         => name,day~Ann,31 Jan 2024   => Ann|2024-01-31
                            => --create         => name,sku~Ann,A-1~Bob,B-2   => Ann|A-1~Bob|B-2
                            => --create         => name,q1~Ann,~Bob,NA~Eve,5  => Ann|null~Bob|NA~Eve|5
          a numeric         => --decimal-separator=. => a~1.234~950           => 1.234~950
          a text, b text    => --header-line=1  => a,b~a,b~Total,3            => Total|3~a|b
          a text, b int     => --threads=1      => a,b~Total,3~Esso,2         => Esso|2~Total|3
          a text, b int     => --threads=1      => a,b~x,100~y,200~z,300      => x|100~y|200~z|300
          a text, b text    => --threads=1      => a,b~12e4567,w~12,x~76,y~55,z => 12|x~12e4567|w~55|z~76|y
          a int, b int, c text => --threads=1   => a,b,c~1,7,w~2,8,x~3,9,y~4,24,z => 1|7|w~2|8|x~3|9|y~4|24|z
          a int, " b" text  => --keep-blank-rows => a, b~1, x                 => 1| x
          a text            => --keep-blank-rows => a~red~a;a                 => a;a~red
          a text, b text    => --keep-blank-rows => a,b~a,b~Total,3           => Total|3~a|b
          a numeric         => --keep-blank-rows => a~1.234~950               => 1.234~950
          """)
  void loadsText(String columns, String option, String rows, String expected)
      throws IOException, SQLException {
    loadFiles(option, TABLE, prepareLoad(columns, rows));
    client.assertRows("SELECT * FROM " + TABLE + " ORDER BY 1", expected.split("~"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"--threads=1", "--allow-rounding"})
  void offsetFromUtcCountsEastward(String option) throws IOException, SQLException {
    String rows =
        "a~2024/01/31 10:00:00 AM GMT+1~2024-01-31 10:00:00 UTC+01:00~31.01.2024 04:00 gmt-0500~2024-01-31T14:30GMT+5:30~2024-01-31 08:00 Etc/GMT+1~2024-01-31 10:00 GMT+1 ~2024-01-31 10:00 UT+01:00~2024-01-31 10:00 AM+01";
    loadFiles(option, TABLE, prepareLoad("a timestamptz", rows));
    client.assertRows("SELECT count(*) FROM " + TABLE + " WHERE a = '2024-01-31 09:00Z'", "8");
  }

  @Test
  void acceptsTextHeaderThatAnOptionAnotherFileOrALateNumberConfirms()
      throws IOException, SQLException {
    String rows = "name,city~Ann,Oslo";
    loadFiles("--create", "--header-line=1", TABLE, prepareLoad(null, rows));
    client.assertRows("SELECT name, city FROM " + TABLE, "Ann|Oslo");
    loadFiles("--create", TABLE, prepareLoad(null, rows), writeFile("b.csv", "name,city\nBob,\n"));
    client.assertRows("SELECT name FROM " + TABLE + " ORDER BY 1", "Ann", "Bob");
    loadFiles("--create", TABLE, prepareLoad(null, "name,age~" + "Ann,~".repeat(50) + "Bob,7"));
    client.assertRows("SELECT count(*), sum(age) FROM " + TABLE, "51|7");
  }

  @Test
  void tableNameIsReadAsInSql() throws IOException, SQLException {
    for (String name :
        List.of("Ärzte", "t".repeat(70), "\"public\".\"a.B\"", "Trivet.public.qualified")) {
      client.execute("CREATE TABLE " + name + " AS SELECT 1 a");
      loadFiles("--create", "--replace", name, writeFile("rows.csv", "a\n2\n"));
      client.assertRows("TABLE " + name, "2");
      client.execute("DROP TABLE " + name);
    }
  }

  @Test
  void createsATableWithTheNameOfASystemTable() throws IOException, SQLException {
    loadFiles("--create", "loads", writeFile("rows.csv", "a\n2\n"));
    client.assertRows("TABLE loads", "2");
    client.execute("DROP TABLE loads");
  }

  @Test
  void refusesALabelThatWasCommittedWithoutItsNonAsciiCharacters()
      throws IOException, SQLException {
    Path file = prepareLoad("a int", "a~1");
    loadFiles("--label", "M\uFFFD\uFFFDrz", TABLE, file);
    assertThat(failLoad("--label", "März", TABLE, file)).contains("may already be committed");
  }

  private Path prepareLoad(@Nullable String columns, String rows) throws IOException, SQLException {
    client.execute("DROP TABLE IF EXISTS " + TABLE);
    if (columns != null) {
      client.execute("CREATE TABLE %s (%s)".formatted(TABLE, columns));
    }
    return writeFile("rows.csv", rows.replace('~', '\n') + "\n");
  }
}
