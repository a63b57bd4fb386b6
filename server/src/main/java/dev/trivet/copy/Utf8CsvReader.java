package dev.trivet.copy;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.io.UncheckedIOException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Returns the records of a {@link CsvRecordReader} without decoding the bytes, where that is
 * possible. The first record that is malformed, unterminated or larger than the buffer, or that has
 * a lone CR, leaves the rest of the input to that reader.
 */
public final class Utf8CsvReader implements RecordReader {
  private static final int BUFFER_BYTES = 64 << 10;
  private static final char MAX_ASCII = 0x7F;

  private enum Outcome {
    COMPLETE,
    NEEDS_INPUT,
    UNUSUAL
  }

  private final InputStream input;
  private final CopyFormat format;
  private final byte[] nullText;
  private final TextRecord record = new TextRecord();

  /** An LF at {@link #limit} ends every search, and a word may be read from there. */
  private final byte[] buffer = new byte[BUFFER_BYTES + Long.BYTES];

  private int position;
  private int limit;
  private long lineCount;
  private @Nullable CsvRecordReader generalReader;

  /** Has the parameters of {@link CsvRecordReader}, and reads nothing yet. */
  public Utf8CsvReader(
      InputStream input, CopyFormat format, long precedingLineCount, boolean padded) {
    this.input = input;
    this.format = format;
    nullText = format.nullText().getBytes(UTF_8);
    lineCount = precedingLineCount;
    if (padded
        || !format.charset().equals(UTF_8)
        || Math.max(format.delimiter(), format.quote()) > MAX_ASCII
        || ("\r\n" + format.quote()).indexOf(format.delimiter()) >= 0) {
      generalReader = new CsvRecordReader(input, format, precedingLineCount, padded);
    }
  }

  @Override
  public @Nullable TextRecord read() {
    while (generalReader == null) {
      Outcome outcome = position == limit ? Outcome.NEEDS_INPUT : parseRecord();
      if (outcome == Outcome.COMPLETE) {
        return record;
      }
      if (outcome == Outcome.UNUSUAL || !fillBuffer()) {
        if (position == limit) {
          return null;
        }
        InputStream rest =
            new SequenceInputStream(
                new ByteArrayInputStream(buffer, position, limit - position), input);
        generalReader = new CsvRecordReader(rest, format, lineCount, false);
      }
    }
    return generalReader.read();
  }

  /**
   * Returns whether the input is empty or ends with CR or LF, once {@link #read} has returned null.
   */
  public boolean endsWithLineTerminator() {
    return generalReader == null || generalReader.endsWithLineTerminator();
  }

  /** Moves {@link #position} only past a complete record. */
  private Outcome parseRecord() {
    byte[] source = buffer;
    byte[] target = record.resetForBytes(lineCount + 1, source.length);
    byte delimiter = (byte) format.delimiter();
    byte quote = (byte) format.quote();
    int index = position;
    int length = 0;
    int quotedLineCount = 0;
    while (true) {
      int fieldStart = length;
      boolean isQuoted = source[index] == quote;
      byte terminator = isQuoted ? quote : delimiter;
      index += isQuoted ? 1 : 0;
      while (true) {
        long word = ByteWords.readWord(source, index);
        int count = ByteWords.findLineBreakOr(word, terminator);
        ByteWords.writeWord(target, length, word);
        index += count;
        length += count;
        if (count == Long.BYTES) {
          continue;
        }
        if (!isQuoted) {
          break;
        }
        if (index + 1 >= limit) {
          return Outcome.NEEDS_INPUT;
        }
        byte special = source[index++];
        if (special == quote && source[index] != quote) {
          record.markQuotedField();
          break;
        }
        if (special == '\r' && source[index] != '\n') {
          return Outcome.UNUSUAL;
        }
        // The word has already copied this byte.
        length++;
        index += special == quote ? 1 : 0;
        quotedLineCount += special == '\n' ? 1 : 0;
      }
      boolean isNull =
          !isQuoted
              && length - fieldStart == nullText.length
              && Arrays.equals(target, fieldStart, length, nullText, 0, nullText.length);
      if (!record.tryEndField(length, isNull)) {
        return Outcome.UNUSUAL;
      }
      if (source[index] != delimiter) {
        return endRecord(index, quotedLineCount);
      }
      index++;
    }
  }

  private Outcome endRecord(int fieldEnd, int quotedLineCount) {
    int index = buffer[fieldEnd] == '\r' ? fieldEnd + 1 : fieldEnd;
    if (index == limit) {
      return Outcome.NEEDS_INPUT;
    }
    if (buffer[index] != '\n') {
      return Outcome.UNUSUAL;
    }
    position = index + 1;
    lineCount += 1 + quotedLineCount;
    return Outcome.COMPLETE;
  }

  /** Returns false if the input has ended, or if one record fills the buffer. */
  private boolean fillBuffer() {
    System.arraycopy(buffer, position, buffer, 0, limit - position);
    limit -= position;
    position = 0;
    try {
      int count = input.readNBytes(buffer, limit, BUFFER_BYTES - limit);
      limit += count;
      buffer[limit] = '\n';
      return count > 0;
    } catch (IOException error) {
      throw new UncheckedIOException("reading failed after line " + lineCount, error);
    }
  }
}
