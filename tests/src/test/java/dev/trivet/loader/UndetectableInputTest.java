package dev.trivet.loader;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The limits in docs/loading.md: each file equals a valid one, and is loaded as that one. */
class UndetectableInputTest extends LoadTestBase {
  @Test
  void loadsLastRowThatIsTheSumOfOnlyTwoOthers() throws IOException {
    Path file = writeFile("rows.csv", "store,amount\nVik,1\nVoss,2\nAll stores,3\n");
    loadFiles("--create", "short_total", file);
    client.assertRows("TABLE short_total ORDER BY 2", "Vik|1", "Voss|2", "All stores|3");
  }

  @Test
  void loadsFlippedValueOfPageWithoutChecksum() throws IOException {
    HexFormat hex = HexFormat.of();
    Path file = directory.resolve("flipped.parquet");
    SingleValueParquet.write(file, hex.parseHex("78563412"), Map.of(), Map.of());
    Files.write(
        file,
        hex.parseHex(hex.formatHex(Files.readAllBytes(file)).replace("78563412", "79563412")));
    Path intact = directory.resolve("intact.parquet");
    SingleValueParquet.write(intact, hex.parseHex("79563412"), Map.of(), Map.of());
    assertThat(file).hasSameBinaryContentAs(intact);
    loadFiles("--create", "flipped_value", file);
    client.assertRows("TABLE flipped_value", String.valueOf(0x12345679));
  }
}
