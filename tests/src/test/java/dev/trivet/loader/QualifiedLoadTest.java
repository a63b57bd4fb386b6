package dev.trivet.loader;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.StringReader;
import java.io.StringWriter;
import java.nio.file.Path;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;

class QualifiedLoadTest extends LoadTestBase {
  @Test
  void loadsAndCopiesATableOfAnotherSchema() throws IOException, SQLException {
    client.execute("CREATE SCHEMA \"Raw.Files\"");
    Path file = writeFile("rows.csv", "id,name\n1,one\n");
    loadFiles("--create", "\"Raw.Files\".Order", file);
    loadFiles("--create", "--replace", "trivet.\"Raw.Files\".\"order\"", file);
    assertThat(failLoad("--create", "missing.order", file))
        .contains("schema \"missing\" does not exist");
    client
        .getCopyManager()
        .copyIn("COPY \"Raw.Files\".order FROM STDIN", new StringReader("2\ttwo\n"));
    StringWriter output = new StringWriter();
    client.getCopyManager().copyOut("COPY \"Raw.Files\".order TO STDOUT", output);
    assertThat(output.toString().lines()).containsExactlyInAnyOrder("1\tone", "2\ttwo");
    client.execute("DROP SCHEMA \"Raw.Files\" CASCADE");
  }
}
