package dev.trivet.loader;

import static dev.trivet.knownbugs.ExpectedFailure.assertBugShows;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Each file is also a valid file of another meaning, and is loaded as that one. */
class LoaderKnownBugsTest extends LoadTestBase {
  @Test
  void textFileWithoutHeaderIsRefused() throws IOException {
    Path file = writeFile("rows.csv", "Ann,Oslo\nBob,Rome\n");
    assertBugShows(86, "Loaded 1 rows", () -> failLoad("--create", "known_headless", file));
  }

  @Test
  void columnOfOnlyGroupedIntegersIsRefused() throws IOException {
    Path file = writeFile("rows.csv", "city,population\nVik,1.234\nVoss,15.875\n");
    assertBugShows(
        86, "numeric\\(18,3\\).*Loaded 2 rows", () -> failLoad("--create", "known_grouped", file));
  }

  @Test
  void totalOfTwoRowsWithAnotherLabelIsRefused() throws IOException {
    Path file = writeFile("rows.csv", "store,amount\nVik,1\nVoss,2\nAll stores,3\n");
    assertBugShows(86, "Loaded 3 rows", () -> failLoad("--create", "known_total", file));
  }

  @Test
  void flippedBitInPageWithoutChecksumIsRefused() throws IOException {
    Path file = directory.resolve("value.parquet");
    HexFormat hex = HexFormat.of();
    SingleValueParquet.write(file, hex.parseHex("78563412"), Map.of(), Map.of());
    Files.write(
        file,
        hex.parseHex(hex.formatHex(Files.readAllBytes(file)).replace("78563412", "79563412")));
    assertBugShows(101, "Loaded 1 rows", () -> failLoad("--create", "known_flipped", file));
  }
}
