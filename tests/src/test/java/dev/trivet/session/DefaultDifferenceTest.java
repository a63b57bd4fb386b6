package dev.trivet.session;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.trivet.pgwire.SqlClientTestBase;
import java.io.IOException;
import java.io.Reader;
import java.io.StringReader;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyManager;

/** Bug 2318. */
class DefaultDifferenceTest extends SqlClientTestBase {
  /** The written order is documented in docs/tables.md. PostgreSQL gives 42703. */
  @Test
  void dropDefaultFollowsAnEarlierAddColumn() throws SQLException {
    client.execute("CREATE TABLE ordered_actions AS SELECT 1 AS id");
    client.execute("ALTER TABLE ordered_actions ADD c int DEFAULT 1, ALTER c DROP DEFAULT");
    client.execute("INSERT INTO ordered_actions (id) VALUES (2)");

    client.assertRows("SELECT id FROM ordered_actions WHERE c = 1", "1");
    client.assertRows("SELECT id FROM ordered_actions WHERE c IS NULL", "2");
    client.assertError("ALTER TABLE ordered_actions ALTER d DROP DEFAULT, ADD d int", "42703");
  }

  @Test
  void failingDefaultFailsAStatementWithoutRows() throws SQLException {
    client.execute("CREATE TABLE failing_defaults (id int, c int DEFAULT 1 / 0)");

    client.assertError("INSERT INTO failing_defaults (id) SELECT 1 WHERE false", "22012");
    client.assertError("UPDATE failing_defaults SET c = DEFAULT", "22012");
    client.assertError(
        "MERGE INTO failing_defaults USING failing_defaults s ON true WHEN NOT MATCHED THEN INSERT (id) VALUES (1)",
        "22012");
    client.execute("INSERT INTO failing_defaults VALUES (1, 2)");
  }

  /** Bug 3122. */
  @Test
  void failingDefaultFailsACopyWithoutRows() throws SQLException, IOException {
    client.execute("CREATE TABLE empty_copy_defaults (id int, c int DEFAULT 1 / 0)");
    CopyManager copies = client.connection().unwrap(PGConnection.class).getCopyAPI();

    assertThatThrownBy(
            () -> copies.copyIn("COPY empty_copy_defaults (id) FROM STDIN", Reader.nullReader()))
        .hasFieldOrPropertyWithValue("SQLState", "22012");
    copies.copyIn("COPY empty_copy_defaults FROM STDIN", new StringReader("1\t2\n"));
  }

  @Test
  void stableDefaultFailsOnlyForARow() throws SQLException {
    client.execute(
        "CREATE TABLE stable_defaults (id int, a int DEFAULT current_user::int, b int DEFAULT 1 / (current_date - current_date))");

    client.execute("INSERT INTO stable_defaults (id) SELECT 1 WHERE false");
    client.assertError("INSERT INTO stable_defaults (a) VALUES (1)", "22012");
  }
}
