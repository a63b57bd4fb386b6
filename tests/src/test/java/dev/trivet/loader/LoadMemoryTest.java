package dev.trivet.loader;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Runs the loader in a JVM whose heap is smaller than its input. */
@Tag("external")
class LoadMemoryTest extends LoadTestBase {
  @Test
  void loadsLongStringsOfADictionary() throws Exception {
    Path file =
        writeParquet(
            "documents",
            "SELECT repeat('x', 30000) body FROM range(8200)",
            "STRING_DICTIONARY_PAGE_SIZE_LIMIT 1000000");
    assertThat(loadWithHeap("400m", "--create", "long_strings", file))
        .contains("Loaded 8,200 rows");
    client.assertRows("SELECT sum(length(body)) FROM long_strings", "246000000");
    client.execute("DROP TABLE long_strings");
  }

  @Test
  void usesOnlyAsManyThreadsAsTheHeapHoldsBuffersFor() throws Exception {
    // The short rows make the buffer double just before it is full.
    String rows =
        "id,review\n" + "1,x\n".repeat(1700) + ("1," + "x".repeat(3900) + "\n").repeat(18_000);
    Path file = directory.resolve("0.csv.gz");
    try (OutputStream output = new GZIPOutputStream(Files.newOutputStream(file))) {
      output.write(rows.getBytes(UTF_8));
    }
    Files.copy(file, directory.resolve("1.csv.gz"));
    client.execute("CREATE TABLE reviews (id int, review text)");
    assertThat(loadWithHeap("360m", "--threads=2", "reviews", directory))
        .contains("Loaded 39,400 rows");
    client.execute("DROP TABLE reviews");
  }
}
