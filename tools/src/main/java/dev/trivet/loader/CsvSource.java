package dev.trivet.loader;

import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.trivet.copy.CopyFormat;
import dev.trivet.copy.RecordReader;
import dev.trivet.copy.TextRecord;
import dev.trivet.copy.Utf8CsvReader;
import java.io.BufferedInputStream;
import java.io.EOFException;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;
import org.jspecify.annotations.Nullable;

/** The records of a delimited file, which may be compressed or have a byte-order mark. */
final class CsvSource implements RecordReader, AutoCloseable {
  private static final String UTF_8_MARK = "efbbbf";

  private static final String GZIP_MAGIC = "1f8b";

  /** A data frame, or a skippable frame such as pzstd writes first. */
  private static final String ZSTANDARD_MAGIC = "28b52ffd|5.2a4d18";

  private static final String UTF_16_MARK = "fffe|feff";
  private static final int BUFFER_BYTES = 64 << 10;
  private static final int PREFIX_BYTES = 1 << 10;

  private final RangeInputStream stored;
  private final InputStream input;
  private final Charset charset;
  private final Utf8CsvReader records;

  CsvSource(Path file, CsvRange range, char delimiter, boolean padded, FileOptions options)
      throws IOException {
    stored = new RangeInputStream(Files.newInputStream(file), range.getSizeBytes());
    try {
      stored.skipNBytes(range.startOffset());
      boolean isStart = range.startOffset() == 0;
      InputStream buffered = new BufferedInputStream(stored, BUFFER_BYTES);
      input =
          isStart && isCompressed(buffered)
              ? new BufferedInputStream(openDecompressor(buffered), BUFFER_BYTES)
              : buffered;
      charset = isStart ? consumeByteOrderMark(input, options.charset()) : UTF_8;
      CopyFormat format =
          new CopyFormat(CopyFormat.Kind.CSV, delimiter, '"', options.nullText(), false, charset);
      records = new Utf8CsvReader(input, format, range.precedingLineCount(), padded);
    } catch (IOException | RuntimeException error) {
      stored.close();
      throw error;
    }
  }

  /** Returns whether the file is uncompressed UTF-8, so that reading can start at any record. */
  static boolean isSplittable(Path file, FileOptions options) throws IOException {
    try (InputStream input = new BufferedInputStream(Files.newInputStream(file))) {
      return !isCompressed(input) && consumeByteOrderMark(input, options.charset()).equals(UTF_8);
    }
  }

  /** Returns the first characters of {@code file}, decompressed and decoded. */
  static String readPrefix(Path file, FileOptions options) throws IOException {
    try (CsvSource source = new CsvSource(file, CsvRange.ofFile(file), ',', false, options)) {
      return new String(source.input.readNBytes(PREFIX_BYTES), source.charset);
    }
  }

  /** Skips a UTF-8 byte-order mark, and returns its length or 0. */
  static int skipUtf8Mark(InputStream input) throws IOException {
    return startsWith(input, UTF_8_MARK) ? input.readNBytes(UTF_8_MARK.length() / 2).length : 0;
  }

  @Override
  public @Nullable TextRecord read() {
    return records.read();
  }

  boolean endsWithLineTerminator() {
    return records.endsWithLineTerminator();
  }

  /** Returns how many stored bytes of the range have not been read. */
  long getRemainingBytes() {
    return stored.remainingBytes;
  }

  @Override
  public void close() {
    try {
      input.close();
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    }
  }

  private static boolean isCompressed(InputStream input) throws IOException {
    return startsWith(input, GZIP_MAGIC + "|" + ZSTANDARD_MAGIC);
  }

  /** Returns a stream that throws if {@code input} ends inside a frame or a member. */
  private static InputStream openDecompressor(InputStream input) throws IOException {
    if (startsWith(input, ZSTANDARD_MAGIC)) {
      return new ZstandardInputStream(input);
    }
    // The JDK's stream takes a damaged member header for the end of the file (JDK-8322256).
    return GzipCompressorInputStream.builder()
        .setInputStream(input)
        .setDecompressConcatenated(true)
        .get();
  }

  private static Charset consumeByteOrderMark(InputStream input, Charset defaultCharset)
      throws IOException {
    if (skipUtf8Mark(input) > 0) {
      return UTF_8;
    }
    // The UTF-16 decoder consumes the mark itself.
    return startsWith(input, UTF_16_MARK) ? UTF_16 : defaultCharset;
  }

  private static boolean startsWith(InputStream input, String hexPattern) throws IOException {
    input.mark(Integer.BYTES);
    byte[] prefix = input.readNBytes(Integer.BYTES);
    input.reset();
    return HexFormat.of().formatHex(prefix).matches("(" + hexPattern + ").*");
  }

  /** Ends after a number of bytes. Skipped bytes do not count. */
  private static final class RangeInputStream extends FilterInputStream {
    long remainingBytes;

    RangeInputStream(InputStream input, long sizeBytes) {
      super(input);
      remainingBytes = sizeBytes;
    }

    @Override
    public int read() throws IOException {
      byte[] single = new byte[1];
      return read(single, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(single[0]);
    }

    @Override
    public int read(byte[] destination, int offset, int length) throws IOException {
      int count =
          remainingBytes == 0
              ? -1
              : in.read(destination, offset, (int) Math.min(length, remainingBytes));
      if (count < 0 && remainingBytes > 0) {
        throw new EOFException("the file has become %d bytes shorter".formatted(remainingBytes));
      }
      remainingBytes -= Math.max(count, 0);
      return count;
    }
  }
}
