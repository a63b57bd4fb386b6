package dev.trivet.loader;

import dev.trivet.copy.ByteWords;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * Whole records of a delimited file.
 *
 * @param precedingLineCount the lines before {@code startOffset}, for error messages
 */
record CsvRange(long startOffset, long endOffset, long precedingLineCount) {
  private static final int BUFFER_BYTES = 256 << 10;

  static CsvRange ofFile(Path file) throws IOException {
    return new CsvRange(0, Files.size(file), 0);
  }

  /**
   * Cuts an uncompressed UTF-8 file with an ASCII delimiter into ranges of at least {@code
   * minimumBytes}. Whether a line break is quoted depends on all that precedes it, so this scans
   * from the start; it is much faster than parsing. A wrong cut could not go unnoticed: it would
   * leave a range with an unclosed quote.
   */
  static List<CsvRange> splitFile(Path file, CsvHeader header, long minimumBytes)
      throws IOException {
    List<CsvRange> ranges = new ArrayList<>();
    CsvRange rest = ofFile(file);
    Scanner scanner = new Scanner(header.delimiter());
    try (InputStream input = new BufferedInputStream(Files.newInputStream(file))) {
      long offset = CsvSource.skipUtf8Mark(input);
      byte[] buffer = new byte[BUFFER_BYTES];
      for (int length; (length = input.read(buffer)) > 0; offset += length) {
        for (int index = 0; (index = scanner.findRecordEnd(buffer, index, length)) > 0; ) {
          long cut = offset + index;
          if (cut - rest.startOffset >= minimumBytes
              && cut < rest.endOffset
              && scanner.recordCount > header.recordIndex()) {
            ranges.add(new CsvRange(rest.startOffset, cut, rest.precedingLineCount));
            rest = new CsvRange(cut, rest.endOffset, scanner.lineCount);
          }
        }
      }
    }
    ranges.add(rest);
    return ranges;
  }

  long getSizeBytes() {
    return endOffset - startOffset;
  }

  /** Follows the quoting rule of the parser: a quote is special only at the start of a field. */
  private static final class Scanner {
    private final char delimiter;
    private boolean inQuotes;
    private boolean inQuotedField;
    private byte previous = '\n';
    long lineCount;
    long recordCount;

    Scanner(char delimiter) {
      this.delimiter = delimiter;
    }

    /** Returns the index after the next line feed that ends a record, or -1. */
    int findRecordEnd(byte[] data, int start, int end) {
      for (int i = skipOrdinaryBytes(data, start, end);
          i < end;
          i = skipOrdinaryBytes(data, i + 1, end)) {
        byte next = data[i];
        byte before = i == start ? previous : data[i - 1];
        if (next == '"') {
          scanQuote(before);
        } else if (next == '\r' || next == '\n') {
          if (next == '\r' || before != '\r') {
            lineCount++;
            recordCount += inQuotes ? 0 : 1;
          }
          if (next == '\n' && !inQuotes) {
            previous = next;
            return i + 1;
          }
        }
      }
      previous = start < end ? data[end - 1] : previous;
      return -1;
    }

    /** Returns an index that is not after the next quote or line break. */
    private static int skipOrdinaryBytes(byte[] data, int start, int end) {
      int index = start;
      for (; index + Long.BYTES <= end; index += Long.BYTES) {
        int count = ByteWords.findLineBreakOr(ByteWords.readWord(data, index), (byte) '"');
        if (count < Long.BYTES) {
          return index + count;
        }
      }
      return index;
    }

    private void scanQuote(byte before) {
      boolean startsField = before == delimiter || before == '\n' || before == '\r';
      inQuotedField = inQuotes || startsField || (inQuotedField && before == '"');
      inQuotes = inQuotedField && !inQuotes;
    }
  }
}
