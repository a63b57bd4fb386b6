package dev.trivet.loader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.knownbugs.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;

class ValueEvidenceTest extends LoadTestBase {
  @Test
  void refusesAColumnWithGroupingPointsAndFractions() throws IOException, SQLException {
    client.execute("CREATE TABLE amounts (amount numeric)");
    assertThat(failLoad("amounts", writeFile("a.csv", "amount\n19.99\n1.234\n1.234.567\n")))
        .contains("1.234 is ambiguous", "1.234.567");
  }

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

  @Test
  void decimalPointInTheSameColumnCountsOnlyInItsOwnFile() throws IOException, SQLException {
    client.execute("CREATE TABLE weights (weight numeric)");
    Path english = writeFile("english.csv", "weight\n0.5\n2.125\n");
    Path german = writeFile("german.csv", "weight\n950\n1.234\n");
    assertThat(failLoad("weights", english, german)).contains("the number 1.234 is ambiguous");
    loadFiles("weights", english, writeFile("integers.csv", "weight\n950\n"));
    client.assertRows("SELECT sum(weight) FROM weights", "952.625");
  }

  @Test
  void partitionValuesAreEvidenceForEachOther() throws IOException, SQLException {
    client.execute("CREATE TABLE rates (id int, rate numeric)");
    for (String rate : new String[] {"0.5", "1.234"}) {
      Files.createDirectories(directory.resolve("rate=" + rate));
      writeFile("rate=" + rate + "/rows.csv", "id\n1\n");
    }
    loadFiles("rates", directory);
    client.assertRows("SELECT sum(rate) FROM rates", "1.734");
  }

  /** The file equals that of a price and a weight of 1.234, which must load. */
  @Test
  void loadsGroupedIntegerBesideADecimalPoint() throws IOException, SQLException {
    client.execute("CREATE TABLE mixed_points (price numeric, quantity numeric)");
    loadFiles("mixed_points", writeFile("mixed.csv", "price,quantity\n19.99,1.234\n"));
    ExpectedFailure.assertBugShows(
        86, "19.99\\|1.234", () -> client.assertRows("TABLE mixed_points", "19.99|1234"));
  }
}
