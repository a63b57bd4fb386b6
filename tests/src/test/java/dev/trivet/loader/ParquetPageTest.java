package dev.trivet.loader;

import static dev.trivet.loader.SingleValueParquet.INT32;
import static dev.trivet.loader.SingleValueParquet.PLAIN;
import static dev.trivet.loader.SingleValueParquet.RLE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.loader.SingleValueParquet.Page;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Loads rare but valid pages, and refuses damaged ones. Page bodies are in hexadecimal. */
class ParquetPageTest extends LoadTestBase {
  private static final int UNCOMPRESSED = 0;
  private static final int SNAPPY = 1;
  private static final int GZIP = 2;
  private static final int LZ4_HADOOP = 5;
  private static final int BIT_PACKED = 4;
  private static final int RLE_DICTIONARY = 8;
  private static final int REQUIRED = 0;
  private static final int OPTIONAL = 1;

  @BeforeEach
  void createTable() throws SQLException {
    client.execute("DROP TABLE IF EXISTS pages; CREATE TABLE pages (value int)");
  }

  @Test
  void decodesDictionaryIndexesOf32Bits() throws IOException {
    byte[] indexes = parseHex("20 03 02000000 01000000" + " 00000000".repeat(2));
    assertValues(
        writePages(
            REQUIRED,
            UNCOMPRESSED,
            Page.createDictionaryPage(3, parseHex("07000000 08000000 09000000")),
            Page.createDataPage(2, RLE_DICTIONARY, RLE, indexes.length, indexes)),
        "8",
        "9");
  }

  @Test
  void decompressesLz4BlockThatIsAsLongAsItsData() throws IOException {
    // Four literal bytes, a copy of them, and twelve literal bytes.
    byte[] body = parseHex("00000014 00000014 40 01000000 0400 c0 02000000 03000000 04000000");
    assertValues(
        writePages(REQUIRED, LZ4_HADOOP, Page.createDataPage(5, PLAIN, RLE, 20, body)),
        "1",
        "1",
        "2",
        "3",
        "4");
  }

  @Test
  void decompressesLz4BlockOfSeveralChunks() throws IOException {
    byte[] body = parseHex("00000008 00000005 40 01000000 00000005 40 02000000");
    assertValues(
        writePages(REQUIRED, LZ4_HADOOP, Page.createDataPage(2, PLAIN, RLE, 8, body)), "1", "2");
  }

  @Test
  void decodesBitPackedDefinitionLevels() throws IOException {
    byte[] body = parseHex("a0 01000000 02000000");
    assertValues(
        writePages(
            OPTIONAL, UNCOMPRESSED, Page.createDataPage(3, PLAIN, BIT_PACKED, body.length, body)),
        "1",
        "2",
        "null");
  }

  @Test
  void skipsDataPagesWithoutValues() throws IOException {
    assertValues(
        writePages(
            REQUIRED,
            UNCOMPRESSED,
            createPlainPage(0, ""),
            createPlainPage(2, "01000000 02000000"),
            createPlainPage(0, ""),
            createPlainPage(1, "03000000")),
        "1",
        "2",
        "3");
  }

  @Test
  void ignoresZeroPaddingButNoOtherBytesAfterTheValues() throws IOException {
    assertRefused(writePages(REQUIRED, UNCOMPRESSED, createPlainPage(1, "01000000 02000000")));
    byte[] body = parseHex("02000000 0305 01000000 00000000 0000000000000000");
    assertValues(
        writePages(OPTIONAL, UNCOMPRESSED, Page.createDataPage(3, PLAIN, RLE, body.length, body)),
        "0",
        "1",
        "null");
  }

  @Test
  void loadsEachRowOnceIfOnlyALaterPageIsPadded() throws IOException {
    loadFiles(
        "pages",
        writePages(
            REQUIRED,
            UNCOMPRESSED,
            createPlainPage(10_000, "01000000".repeat(10_000)),
            createPlainPage(10_000, "02000000".repeat(10_000)),
            createPlainPage(1, "07000000 00")));
    client.assertRows("SELECT count(*), sum(value) FROM pages", "20001|30007");
  }

  @Test
  void refusesPageWithFewerValuesThanItsHeader() throws IOException {
    assertRefused(
        writePages(
            REQUIRED,
            SNAPPY,
            Page.createDataPage(2, PLAIN, RLE, 8, parseHex("08 1c 01000000 02000000")),
            Page.createDataPage(2, PLAIN, RLE, 4, parseHex("04 0c 03000000"))));
  }

  @Test
  void refusesGzipPageWithWrongSizeOrChecksum() throws IOException {
    ByteArrayOutputStream compressed = new ByteArrayOutputStream();
    try (OutputStream output = new GZIPOutputStream(compressed)) {
      output.write(parseHex("01000000"));
    }
    Page intact = Page.createDataPage(1, PLAIN, RLE, 4, compressed.toByteArray());
    byte[] body = compressed.toByteArray();
    assertRefused(writePages(REQUIRED, GZIP, intact, Page.createDataPage(1, PLAIN, RLE, 0, body)));
    body[body.length - 2 * Integer.BYTES] ^= 1;
    assertRefused(writePages(REQUIRED, GZIP, Page.createDataPage(1, PLAIN, RLE, 4, body)));
  }

  @Test
  void refusesFooterWhoseRowGroupHasLostItsRowCount() throws IOException {
    Path file = writePages(REQUIRED, UNCOMPRESSED, createPlainPage(1, "01000000"));
    // RowGroup.num_rows is the struct's last field: its type, its identifier, 1, and the end.
    String content = HexFormat.of().formatHex(Files.readAllBytes(file));
    assertThat(content).containsOnlyOnce("06060200");
    Files.write(file, parseHex(content.replace("06060200", "06060000")));
    assertThat(failLoad("pages", file)).contains("the footer is damaged");
  }

  private void assertValues(Path file, String... expected) {
    loadFiles("pages", file);
    client.assertRows("SELECT value FROM pages ORDER BY 1", expected);
  }

  private void assertRefused(Path file) {
    assertThat(failLoad("--threads=1", "pages", file)).contains("pages.parquet: cannot read");
  }

  private Path writePages(int repetition, int codec, Page... pages) throws IOException {
    Path file = directory.resolve("pages.parquet");
    SingleValueParquet.writePages(
        file, Map.of(1, INT32, 3, repetition, 4, "value"), codec, List.of(pages), Map.of());
    return file;
  }

  private static Page createPlainPage(int rowCount, String hex) {
    byte[] body = parseHex(hex);
    return Page.createDataPage(rowCount, PLAIN, RLE, body.length, body);
  }

  private static byte[] parseHex(String hex) {
    return HexFormat.of().parseHex(hex.replace(" ", ""));
  }
}
