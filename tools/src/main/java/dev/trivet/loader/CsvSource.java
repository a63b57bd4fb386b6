package dev.trivet.loader;

import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.trivet.copy.CopyFormat;
import dev.trivet.copy.CsvRecordReader;
import dev.trivet.copy.RecordReader;
import dev.trivet.copy.TextRecord;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.charset.Charset;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.zip.GZIPInputStream;
import org.jspecify.annotations.Nullable;

/** The records of a delimited file, which may be compressed with gzip or have a byte-order mark. */
final class CsvSource implements RecordReader, AutoCloseable {
  private static final int BUFFER_BYTES = 64 << 10;

  private final FileChannel channel;
  private final InputStream input;
  private final RecordReader records;

  CsvSource(Path file, char delimiter, FileOptions options) throws IOException {
    channel = FileChannel.open(file);
    try {
      InputStream stored = new BufferedInputStream(Channels.newInputStream(channel), BUFFER_BYTES);
      input =
          startsWith(stored, "1f8b")
              ? new BufferedInputStream(new GZIPInputStream(stored, BUFFER_BYTES))
              : stored;
      Charset charset = consumeByteOrderMark(input, options.charset());
      records =
          new CsvRecordReader(
              input, new CopyFormat(true, delimiter, '"', options.nullText(), false, charset));
    } catch (IOException | RuntimeException error) {
      channel.close();
      throw error;
    }
  }

  @Override
  public @Nullable TextRecord read() {
    return records.read();
  }

  /** Returns how many bytes of the stored file have been read. */
  long getPosition() {
    try {
      return channel.position();
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    }
  }

  @Override
  public void close() {
    try {
      input.close();
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    }
  }

  private static Charset consumeByteOrderMark(InputStream input, Charset defaultCharset)
      throws IOException {
    if (startsWith(input, "efbbbf")) {
      input.skipNBytes(3);
      return UTF_8;
    }
    // The UTF-16 decoder consumes the mark itself.
    return startsWith(input, "fffe") || startsWith(input, "feff") ? UTF_16 : defaultCharset;
  }

  private static boolean startsWith(InputStream input, String hexPrefix) throws IOException {
    input.mark(hexPrefix.length());
    byte[] prefix = input.readNBytes(hexPrefix.length() / 2);
    input.reset();
    return HexFormat.of().formatHex(prefix).equals(hexPrefix);
  }
}
