package dev.trivet.loader;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.copy.TextRecord;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Refuses rows that a report or a concatenation adds to the data: a second header, and a total. */
final class ReportRowGuard {
  private static final Pattern TOTAL_LABEL = Pattern.compile("(?i)((grand )?totals?|sum):?");
  private static final Pattern NUMBER =
      Pattern.compile("[-+\u2212\\p{Sc}\\h]*+[\\d.,'\\h]++[%\\p{Sc}]?");

  /** A spreadsheet's limit. A longer file is no report, and is spared the additions. */
  private static final int MAX_SUMMED_LINE_COUNT = 1 << 20;

  /** One for each decimal separator that the file may have. */
  private final List<ColumnSums> sums;

  private final CsvHeader header;
  private final HeaderMatcher headerMatcher;

  /** The line of the latest record if that resembles a total, and otherwise 0. */
  private long totalLineNumber;

  ReportRowGuard(CsvHeader header, boolean addsColumns) {
    sums =
        !addsColumns
            ? List.of()
            : Stream.of('.', ',')
                .map(separator -> new ColumnSums(header.names().size(), separator))
                .toList();
    this.header = header;
    headerMatcher = new HeaderMatcher(header.names());
  }

  void checkRecord(TextRecord record) {
    if (headerMatcher.matchesRecord(record)) {
      throw createError(record.getLineNumber(), "repeats the header", header.lineNumber());
    }
    boolean isTotal = isTotal(record);
    if (record.getLineNumber() <= MAX_SUMMED_LINE_COUNT) {
      for (ColumnSums reading : sums) {
        isTotal |= reading.addRecord(record);
      }
    }
    totalLineNumber = isTotal ? record.getLineNumber() : 0;
  }

  void checkEndOfFile() {
    if (totalLineNumber > 0) {
      throw createError(
          totalLineNumber, "may be the total of the rows above it", header.lineNumber());
    }
  }

  static TrivetException createError(long lineNumber, String problem, long headerLineNumber) {
    return new TrivetException(
        SqlState.BAD_COPY_FILE_FORMAT,
        "line %d %s; delete it, or use --header-line %d to load every row below the header"
            .formatted(lineNumber, problem, headerLineNumber));
  }

  private static boolean isTotal(TextRecord record) {
    // Most records are ruled out without an allocation.
    if (!record.startsWithLetters("total")
        && !record.startsWithLetters("grand")
        && !record.startsWithLetters("sum")) {
      return false;
    }
    List<String> texts =
        record.getTexts().stream().map(String::strip).filter(text -> !text.isEmpty()).toList();
    return texts.size() > 1
        && TOTAL_LABEL.matcher(texts.getFirst()).matches()
        && texts.stream().skip(1).allMatch(NUMBER.asMatchPredicate());
  }
}
