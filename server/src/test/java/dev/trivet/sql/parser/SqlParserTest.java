package dev.trivet.sql.parser;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.sql.SqlException;
import dev.trivet.sql.SqlLimits;
import dev.trivet.sql.ast.RoleName;
import dev.trivet.sql.ast.SqlExpression;
import dev.trivet.sql.ast.Statement;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class SqlParserTest {
  @ParameterizedTest
  @CsvSource(
      delimiterString = " == ",
      quoteCharacter = '`',
      textBlock =
          """
          a + b::integer == a + (b::integer)
          - a::text == -(a::text)
          -a ^ b ^ c == ((-a) ^ b) ^ c
          a + b * c % d == a + ((b * c) % d)
          a || b + c || d == (a || (b + c)) || d
          a = b IS NULL == (a = b) IS NULL
          NOT a = b AND c OR d == ((NOT (a = b)) AND c) OR d
          a = b LIKE c || d == a = (b LIKE (c || d))
          a BETWEEN b AND c AND d == (a BETWEEN b AND c) AND d
          a IS DISTINCT FROM b = c AND d == (a IS DISTINCT FROM (b = c)) AND d
          a AT TIME ZONE b + c == (a AT TIME ZONE b) + c
          a=-1 == a = (-1)
          a||/* x /* nested */ y */b == a || b
          a OPERATOR(pg_catalog.~) b == a ~ b
          a != b == a <> b
          Foo."Bar" == foo."Bar"
          INTERVAL '30' DAY == '30 days'::interval day
          trim(leading 'x' from a) == ltrim(a, 'x')
          substring(a for 2) == substring(a, 1, 2)
          """)
  void expressionsAreEquivalent(String written, String expected) {
    assertThat(removePositions(SqlParser.parseExpression(written)))
        .isEqualTo(removePositions(SqlParser.parseExpression(expected)));
  }

  @Test
  void stringConstantsAreDecoded() {
    Map.of(
            "'it''s \\n'", "it's \\n",
            "''''''", "''",
            "'a'\n  'b'", "ab",
            "'a'' ''b'", "a' 'b",
            "E'\\t\\'''\\101\\x42\\u00e9\\xc3\\xa9'", "\t''ABéé",
            "E'\\uD83D\\uDE00\\U0001F600'", "😀😀",
            "$$a;'b$$", "a;'b",
            "$x$ $$ $y$ $x$", " $$ $y$ ")
        .forEach(
            (written, expected) ->
                assertThat(((SqlExpression.Literal) SqlParser.parseExpression(written)).text())
                    .isEqualTo(expected));
  }

  @Test
  void scriptIsSplitAtSemicolons() {
    assertThat(SqlParser.parse(";select ';' -- a;\n; ; commit"))
        .extracting(ParsedStatement::text)
        .containsExactly("select ';'", "commit");
    assertThat(SqlParser.parse(" /* only a comment */ ")).isEmpty();
  }

  @Test
  void everyKeywordIsAValidLabel() {
    IntStream.rangeClosed(1, PostgresLexer.VOCABULARY.getMaxTokenType())
        .mapToObj(PostgresLexer.VOCABULARY::getLiteralName)
        .filter(name -> name != null && Character.isLetter(name.charAt(1)))
        .map(name -> name.replace("'", ""))
        .forEach(keyword -> assertThat(SqlParser.parse("SELECT 1 AS " + keyword)).hasSize(1));
  }

  @Test
  void bothCopySyntaxesGiveTheSameOptions() {
    Map<String, String> expected =
        Map.of("format", "csv", "header", "true", "null", "NA", "force_not_null", "a,b");
    for (String options :
        List.of(
            "WITH CSV HEADER NULL AS 'NA' FORCE NOT NULL a, b",
            "(FORMAT csv, HEADER, NULL 'NA', FORCE_NOT_NULL (a, b))")) {
      assertThat(((Statement.CopyFrom) parseOne("COPY t FROM STDIN " + options)).options())
          .isEqualTo(expected);
    }
  }

  @Test
  void sessionStatementsAreParsed() {
    assertThat(parseOne("START TRANSACTION ISOLATION LEVEL REPEATABLE READ, READ ONLY"))
        .isEqualTo(new Statement.Begin(new Statement.TransactionModes("repeatable read", true)));
    assertThat(parseOne("SET LOCAL trivet.runtime_filters TO off"))
        .isEqualTo(new Statement.SetSetting("trivet.runtime_filters", "off", true, false));
    assertThat(parseOne("SET TIME ZONE 'UTC'"))
        .isEqualTo(new Statement.SetSetting("timezone", "UTC", false, false));
    assertThat(parseOne("SET DateStyle = ISO, MDY"))
        .isEqualTo(new Statement.SetSetting("datestyle", "iso, mdy", false, false));
    assertThat(parseOne("SHOW TRANSACTION ISOLATION LEVEL"))
        .isEqualTo(new Statement.Show("transaction_isolation"));
    assertThat(parseOne("FETCH FORWARD 10 FROM \"C\""))
        .isEqualTo(new Statement.Fetch("C", 10, false));
    assertThat(parseOne("ALTER USER ann PASSWORD 'x' READ ONLY"))
        .isEqualTo(
            new Statement.AlterUser(
                new RoleName.Named("ann"),
                new Statement.UserOptions("x", Statement.TableAccess.READ_ONLY, null, null, null)));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          SELEC 1 | 1 | syntax error at or near "SELEC"
          SELECT 1 FROM | 14 | syntax error at end of input
          SELECT a, FROM t | 11 | syntax error at or near "FROM"
          SELECT 1 < 2 < 3 | 14 | syntax error at or near "<"
          SELECT '😀', ) | 13 | syntax error at or near ")"
          SELECT 'abc | 8 | unterminated quoted string
          SELECT $a$ abc | 8 | unterminated dollar-quoted string
          SELECT /* /* */ 1 | 8 | unterminated /* comment
          SELECT 1_000 | 8 | trailing junk after numeric literal at or near "1_"
          """)
  void syntaxErrorsHaveAPosition(String sql, int position, String message) {
    SqlException error = catchThrowableOfType(SqlException.class, () -> SqlParser.parse(sql));
    assertThat(error).hasMessage(message);
    assertThat(error.getSqlState()).isEqualTo(SqlState.SYNTAX_ERROR);
    assertThat(error.getPosition()).isEqualTo(position);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          UPDATE t SET a = 1 RETURNING a | RETURNING
          SELECT 1; LOCK TABLE t | LOCK
          ALTER TABLE t ALTER COLUMN b SET STATISTICS 5 | SET STATISTICS
          ALTER TABLE t ALTER b DROP IDENTITY | DROP IDENTITY
          ALTER TABLE t ALTER b ADD GENERATED ALWAYS AS IDENTITY | GENERATED
          ALTER TABLE t SET (fillfactor = 50) | storage parameter
          ALTER MATERIALIZED VIEW v CLUSTER ON i | ALTER MATERIALIZED VIEW
          CREATE TEMP SEQUENCE s | CREATE TEMP SEQUENCE
          CREATE UNIQUE INDEX i ON t (a) | CREATE UNIQUE INDEX
          ALTER TABLE t ALTER CONSTRAINT c DEFERRABLE | ALTER CONSTRAINT
          CREATE TABLE t (a int, PRIMARY KEY (a) INCLUDE (a)) | INCLUDE
          CREATE TABLE t (a int GENERATED ALWAYS AS IDENTITY) | GENERATED
          CREATE TABLE t (a int) PARTITION BY RANGE (a) | PARTITION BY RANGE
          WITH RECURSIVE r AS (SELECT 1) CYCLE n SET c USING p TABLE r | CYCLE
          WITH d AS (DELETE FROM t) SELECT 1 | data-modifying
          WITH RECURSIVE r AS (SELECT 1) SEARCH DEPTH FIRST BY n SET o TABLE r | SEARCH DEPTH FIRST
          SELECT * FROM t FOR UPDATE | FOR UPDATE
          SELECT a INTO u FROM t | SELECT INTO
          SELECT sum(a) OVER (ROWS 1 PRECEDING EXCLUDE TIES) FROM t | EXCLUDE TIES
          SELECT a FROM t ORDER BY a COLLATE "en_US" | collation
          SELECT (a, b) OVERLAPS (c, d) | OVERLAPS
          SELECT B'101' | B''
          SELECT f(a => 1) | named argument
          CREATE TABLE t (i INTERVAL DAY) | field qualifier
          INSERT INTO t VALUES (1) ON CONFLICT (lower(a)) DO NOTHING | ON CONFLICT
          INSERT INTO t VALUES (1) RETURNING a | RETURNING
          COPY t FROM '/data/t.csv' | file on the server
          COPY t TO PROGRAM 'cat' | TO PROGRAM
          FETCH BACKWARD 1 FROM c | FETCH BACKWARD
          FETCH PRIOR c | FETCH PRIOR
          """)
  void unsupportedSyntaxIsRefusedByName(String sql, String name) {
    TrivetException error = parseInvalid(sql);
    assertThat(error).hasMessageContaining(name);
    assertThat(error.getSqlState()).isEqualTo(SqlState.FEATURE_NOT_SUPPORTED);
  }

  @Test
  void deepNestingIsRefused() {
    int count = 100_000;
    for (String expression :
        List.of(
            "(".repeat(count) + "1" + ")".repeat(count),
            "NOT ".repeat(count) + "a",
            "- ".repeat(count) + "a",
            "a + ".repeat(count) + "a",
            "a" + "::int".repeat(count),
            "CASE WHEN a THEN ".repeat(count) + "1" + " END".repeat(count),
            "1" + " UNION SELECT 1 EXCEPT SELECT 1".repeat(1000),
            "1 FROM t" + " JOIN t".repeat(count) + " ON a".repeat(count))) {
      assertThat(parseInvalid("SELECT " + expression).getSqlState())
          .isEqualTo(SqlState.STATEMENT_TOO_COMPLEX);
    }
  }

  @Test
  void longFlatListsAreAccepted() {
    int count = 20_000;
    assertThat(SqlParser.parse("SELECT " + "a = 1 OR ".repeat(count) + "b")).hasSize(1);
    assertThat(SqlParser.parse("INSERT INTO t VALUES " + "(1, 'a'), ".repeat(count) + "(1, 'a')"))
        .hasSize(1);
  }

  @Test
  void oversizedTextIsRefused() {
    for (String sql :
        List.of(
            " ".repeat(SqlLimits.MAX_STATEMENT_LENGTH + 1),
            ";".repeat(SqlLimits.MAX_TOKEN_COUNT + 1))) {
      assertThat(parseInvalid(sql).getSqlState()).isEqualTo(SqlState.PROGRAM_LIMIT_EXCEEDED);
    }
  }

  @Test
  void mutatedStatementsGiveOnlySqlErrors() {
    List<String> words =
        List.of(
            ("WITH w ( a ) AS ( VALUES ( 1 ) ) SELECT DISTINCT ON ( a ) sum ( b ) FILTER ( WHERE c ) OVER"
                    + " ( PARTITION BY d ORDER BY e ROWS 1 PRECEDING ) , E'\\n' :: varchar ( 3 ) , $1 FROM t"
                    + " LEFT JOIN u USING ( a ) WHERE a NOT IN ( SELECT 1 ) GROUP BY ROLLUP ( a , b ) LIMIT 1")
                .split(" ", -1));
    Random random = new Random(7);
    long rejectedCount =
        IntStream.range(0, 1000)
            .mapToObj(
                _ ->
                    words.stream()
                        .map(
                            word ->
                                random.nextInt(40) == 0
                                    ? words.get(random.nextInt(words.size()))
                                    : word)
                        .collect(Collectors.joining(" ")))
            .map(SqlParserTest::parseInvalid)
            .filter(Objects::nonNull)
            .count();
    assertThat(rejectedCount).isBetween(500L, 999L);
  }

  private static Statement parseOne(String sql) {
    return SqlParser.parse(sql).getFirst().statement();
  }

  private static TrivetException parseInvalid(String sql) {
    return catchThrowableOfType(TrivetException.class, () -> SqlParser.parse(sql));
  }

  private static String removePositions(SqlExpression expression) {
    return expression.toString().replaceAll("position=\\d+", "");
  }
}
