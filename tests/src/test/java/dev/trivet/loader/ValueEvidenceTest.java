package dev.trivet.loader;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;

class ValueEvidenceTest extends LoadTestBase {
  @Test
  void createKeepsTheDigitsOfSubnormalNumbers() throws IOException, SQLException {
    Path file = writeFile("p.csv", "a,b\n1.23456789e-320,1.5e-320\n2.5e-3,1.23456789e-300\n");
    assertThat(loadFiles("--create", "p_values", file)).contains("\"a\" text", "\"b\" double");
    client.execute("CREATE TABLE reals (a real)");
    assertThat(failLoad("--create", "reals", writeFile("r.csv", "a\n1.2345e-44\n")))
        .contains("line 2");
  }

  @Test
  void decimalPointInAnotherColumnCountsOnlyInItsOwnFile() throws IOException, SQLException {
    client.execute("CREATE TABLE offers (price numeric, quantity numeric)");
    Path english = writeFile("english.csv", "price,quantity\n19.99,2.125\n");
    Path german = writeFile("german.csv", "price,quantity\n20,1.234\n");
    assertThat(failLoad("offers", english, german)).contains("the number 1.234 is ambiguous");
    loadFiles("offers", english);
    client.assertRows("TABLE offers", "19.99|2.125");
  }
}
