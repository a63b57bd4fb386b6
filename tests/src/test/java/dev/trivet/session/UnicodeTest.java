package dev.trivet.session;

import dev.trivet.pgwire.SqlClientTestBase;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Compares the case and classes of every code point with PostgreSQL's. The digests are its results
 * of the same queries, in version 17.10 and a database created with {@code
 * --locale-provider=builtin --builtin-locale=C.UTF-8}. A JDK with another Unicode version fails.
 */
@Tag("external")
class UnicodeTest extends SqlClientTestBase {
  private static final String QUERY =
      """
      SELECT md5(string_agg(i || ':' || (%s), ',' ORDER BY i))
      FROM (SELECT i, chr(i::integer) AS c FROM generate_series(1, 1114111) AS series(i)
            WHERE i NOT BETWEEN 55296 AND 57343) characters
      WHERE %s
      """;

  @ParameterizedTest
  @CsvSource(
      delimiter = '@',
      quoteCharacter = '"',
      textBlock =
          """
          62eeb316ff27d50434732ebc794991c9 @ upper(c) || lower(c)
          62eeb316ff27d50434732ebc794991c9 @ initcap(c || c)
          ba0dceaf2a9c84b1d657d7609bb71cdc @ c ILIKE upper(c)
          c58c63bccfb8f3938cda13f6d8be495a @ lower(c) ILIKE '_' AND c ILIKE '%' || lower(c)
          57a4bb21d341672147374b740d8362a2 @ c ~* c
          d5c4e687c22f98679cd376f674813b01 @ c ~* upper(c)
          c58c63bccfb8f3938cda13f6d8be495a @ upper(c) ~* ('[' || c || ']')
          c58c63bccfb8f3938cda13f6d8be495a @ lower(c) ~* ('[' || c || '-' || c || ']')
          """)
  void convertsAndMatchesEachCasedCharacter(String digest, String value) {
    client.assertRows(QUERY.formatted(value, "upper(c) <> c OR lower(c) <> c"), digest);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '@',
      quoteCharacter = '"',
      textBlock =
          """
          cd23a34793b6966e193666db5864b982 @ c ~ '[[:alnum:]]'
          8b8906fb7b58c231b23a1966f85ac581 @ c ~ '[[:alpha:]]'
          0810ea5f215fe2fd4e89a3fdbd73f849 @ c ~ '[[:blank:]]'
          81fa9272ca56e45e78d7a64b7580dcd4 @ c ~ '[[:cntrl:]]'
          45e2bbde98ed5d695ed962ae457901c2 @ c ~ '[[:digit:]]'
          d356b78c67b8ba02a571592deb78f18a @ c ~ '[[:graph:]]'
          948c458a372010f4e7405c2942c75699 @ c ~ '[[:lower:]]'
          2f9a7481f33c1c1f75732c3a07ff8ced @ c ~ '[[:print:]]'
          f16a917caa41d1a136b9599aea4c7138 @ c ~ '[[:punct:]]'
          8dd6acb0c9e7a1339225947a0c4bc5b8 @ c ~ '[[:space:]]'
          1fa009a4a63936acfab4a570fc0220bb @ c ~ '[[:upper:]]'
          910bd35260e9cba557fdced1ee44d4d9 @ c ~ '[[:word:]]'
          cddf9ac3c738befa5490cdeead9a1584 @ c ~ '[[:xdigit:]]'
          8b8906fb7b58c231b23a1966f85ac581 @ c ~* '[[:lower:]]'
          910bd35260e9cba557fdced1ee44d4d9 @ c ~ '\\y'
          cd23a34793b6966e193666db5864b982 @ initcap(c || 'a') LIKE '%a'
          """)
  void classifiesEachCharacter(String digest, String condition) {
    client.assertRows(QUERY.formatted("''", condition), digest);
  }
}
