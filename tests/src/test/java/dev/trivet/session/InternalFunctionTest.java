package dev.trivet.session;

import dev.trivet.pgwire.SqlClientTestBase;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Bug 2810. */
class InternalFunctionTest extends SqlClientTestBase {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "digest_row(1)",
        "pg_catalog.digest_row(1)",
        "is_sampled(0.5, 'a', 1)",
        "is_null(1)",
        "upper_ascii('a')",
        "is_not_distinct_from(1, 1)",
        "parse_text('a')",
        "restrict_interval(interval '1 day', 'unknown', 3)",
        "\"field selection\"(1, 2 + 3)",
        "\"+\"(1, 2)",
        "\"not\"(true, false)"
      })
  void statementCannotNameAnInternalFunction(String call) {
    client.assertError("SELECT " + call, "42883");
  }
}
