package dev.trivet.knownbugs;

import static dev.trivet.knownbugs.ExpectedFailure.assertBugShows;

import dev.trivet.pgwire.SqlClientTestBase;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;

class OpenBugsTest extends SqlClientTestBase {
  private static final int JOIN_DEPTH = 8;

  @Test
  void nestedOuterJoinsRaiseTheErrorOfTheirKeys() throws SQLException {
    client.execute(
        "CREATE TABLE nested_codes AS SELECT * FROM (VALUES (1, '1'), (2, 'x')) v (id, code)");

    client.assertRows(createNestedJoins("CASE WHEN b.code <> 'x' THEN b.code::int END"), "2");
    assertBugShows(
        945, "54001", () -> client.assertError(createNestedJoins("b.code::int"), "22P02"));
  }

  private static String createNestedJoins(String key) {
    String input = "nested_codes";
    for (int depth = 0; depth < JOIN_DEPTH; depth++) {
      input = "(SELECT a.* FROM nested_codes a LEFT JOIN %s b ON a.id = %s)".formatted(input, key);
    }
    return "SELECT count(*) FROM " + input + " s";
  }
}
