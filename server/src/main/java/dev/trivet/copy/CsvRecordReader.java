package dev.trivet.copy;

import static java.nio.charset.StandardCharsets.UTF_8;

import de.siegmar.fastcsv.reader.CsvCallbackHandler;
import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.FieldMismatchStrategy;
import de.siegmar.fastcsv.reader.RecordType;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.CharsetDecoder;
import java.nio.charset.CharsetEncoder;
import java.nio.charset.CodingErrorAction;
import java.util.Arrays;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/**
 * Reads the file loader's CSV with FastCSV. A quote is special only at the start of a field, so
 * {@code 5" nail} is kept. Only an unquoted field can be NULL, so {@code ""} is an empty string.
 */
public final class CsvRecordReader implements RecordReader {
  /**
   * Undecodable input becomes a lone surrogate and then a byte that is invalid in UTF-8, so that
   * the error arises where the field is parsed and its line and column are known.
   */
  private static final String UNDECODABLE_CHARACTER = "\uDC00";

  private static final int INVALID_BYTE = 0xFF;
  private static final char MAX_ASCII = 0x7F;

  private final FieldCollector collector;
  private final TrackingReader characters;
  private final Iterator<TextRecord> records;

  /**
   * Creates a reader.
   *
   * @param precedingLineCount the number of lines of the file before {@code input}
   * @param padded whether unquoted spaces at the start of a field belong to the delimiter
   */
  public CsvRecordReader(
      InputStream input, CopyFormat format, long precedingLineCount, boolean padded) {
    collector = new FieldCollector(format.nullText(), precedingLineCount, padded);
    CharsetDecoder decoder =
        format
            .charset()
            .newDecoder()
            .onMalformedInput(CodingErrorAction.REPLACE)
            .onUnmappableCharacter(CodingErrorAction.REPLACE)
            .replaceWith(UNDECODABLE_CHARACTER);
    characters = new TrackingReader(input, decoder);
    records =
        CsvReader.builder()
            .fieldSeparator(format.delimiter())
            .quoteCharacter(format.quote())
            .trimWhitespacesAroundQuotes(padded)
            .skipEmptyLines(false)
            .allowUnclosedQuote(false)
            .extraFieldStrategy(FieldMismatchStrategy.IGNORE)
            .missingFieldStrategy(FieldMismatchStrategy.IGNORE)
            .maxBufferSize(TextRecord.MAX_RECORD_BYTES)
            .build(collector, characters)
            .iterator();
  }

  @Override
  public @Nullable TextRecord read() {
    try {
      return records.hasNext() ? records.next() : null;
    } catch (CsvParseException error) {
      if (error.getCause() != null) {
        throw TrivetException.from(error);
      }
      // FastCSV's own line number does not count the preceding lines.
      String problem = String.valueOf(error.getMessage()).replaceAll(" \\(record starting.*", "");
      throw new TrivetException(
          SqlState.BAD_COPY_FILE_FORMAT,
          "line %d is malformed CSV: %s".formatted(collector.record.getLineNumber(), problem),
          error);
    }
  }

  /** Returns whether the input ends with CR or LF, once {@link #read} has returned null. */
  public boolean endsWithLineTerminator() {
    return characters.lastCharacter == '\n' || characters.lastCharacter == '\r';
  }

  /** Records the last character of the only read method that FastCSV calls. */
  private static final class TrackingReader extends InputStreamReader {
    private char lastCharacter;

    TrackingReader(InputStream input, CharsetDecoder decoder) {
      super(input, decoder);
    }

    @Override
    public int read(char[] destination, int offset, int length) throws IOException {
      int count = super.read(destination, offset, length);
      if (count > 0) {
        lastCharacter = destination[offset + count - 1];
      }
      return count;
    }
  }

  private static final class FieldCollector extends CsvCallbackHandler<TextRecord> {
    private final TextRecord record = new TextRecord();
    private final CharsetEncoder encoder = UTF_8.newEncoder();
    private final char[] nullText;
    private final long precedingLineCount;
    private final boolean padded;

    FieldCollector(String nullText, long precedingLineCount, boolean padded) {
      this.padded = padded;
      this.precedingLineCount = precedingLineCount;
      this.nullText = nullText.toCharArray();
    }

    @Override
    protected void beginRecord(long lineNumber) {
      record.reset(precedingLineCount + lineNumber);
    }

    @Override
    protected void addField(char[] text, int offset, int length, boolean quoted) {
      int end = offset + length;
      int start = offset;
      while (padded && !quoted && start < end && text[start] == ' ') {
        start++;
      }
      int index = start;
      while (index < end && text[index] <= MAX_ASCII) {
        record.appendByte(text[index++]);
      }
      if (index < end) {
        appendEncoded(CharBuffer.wrap(text, index, end - index));
      }
      if (quoted) {
        record.markQuotedField();
      }
      record.endField(!quoted && Arrays.equals(text, start, end, nullText, 0, nullText.length));
    }

    @Override
    protected void setEmpty() {
      record.endField(nullText.length == 0);
    }

    @Override
    protected void setComment(char[] text, int start, int length) {
      throw new IllegalStateException("comments are disabled");
    }

    @Override
    protected RecordType getRecordType() {
      return RecordType.DATA;
    }

    @Override
    protected int getFieldCount() {
      return record.getFieldCount();
    }

    @Override
    protected TextRecord buildRecord() {
      return record;
    }

    private void appendEncoded(CharBuffer text) {
      try {
        for (ByteBuffer bytes = encoder.encode(text); bytes.hasRemaining(); ) {
          record.appendByte(bytes.get());
        }
      } catch (CharacterCodingException _) {
        record.appendByte(INVALID_BYTE);
      }
    }
  }
}
