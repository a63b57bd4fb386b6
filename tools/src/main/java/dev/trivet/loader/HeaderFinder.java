package dev.trivet.loader;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.copy.TextRecord;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * Finds the delimiter and the header among a file's first records. Neither the header nor a row
 * above it is loaded, so a file is refused if one of them could be data.
 */
final class HeaderFinder {
  private static final List<Character> DELIMITERS = List.of(',', ';', '\t', '|');
  private static final int MAX_SEARCHED_RECORDS = 20;
  private static final Pattern NUMBER_OR_DATE = Pattern.compile("[-+.\\h]*\\d[-+\\d.,:/'\\hTZeE]*");

  private final FileOptions options;

  /** The nonblank records under every delimiter, in the order of their lines. */
  private final List<Row> rows = new ArrayList<>();

  private record Row(char delimiter, int recordIndex, long lineNumber, List<String> fields) {
    boolean hasValueAfterFirstField() {
      return fields.stream().skip(1).anyMatch(field -> !field.isBlank());
    }

    boolean isNumberOrDate(int field) {
      return field < fields.size() && NUMBER_OR_DATE.matcher(fields.get(field)).matches();
    }

    boolean isBlank(int field) {
      return field >= fields.size() || fields.get(field).isBlank();
    }

    CsvHeader toHeader() {
      return new CsvHeader(delimiter, recordIndex, fields);
    }
  }

  HeaderFinder(Path file, FileOptions options) throws IOException {
    this.options = options;
    TrivetException firstError = null;
    for (char delimiter : options.delimiter() == null ? DELIMITERS : List.of(options.delimiter())) {
      try {
        readRows(file, delimiter);
      } catch (TrivetException error) {
        // Quoted fields are malformed under a wrong delimiter. The load reports a real error again.
        firstError = firstError == null ? error : firstError;
      }
    }
    if (rows.isEmpty() && options.header()) {
      throw firstError != null ? firstError : createError("the file is empty: it has no header");
    }
    rows.sort(Comparator.comparingLong(Row::lineNumber));
  }

  /** Returns the first row that names the most columns of a table. */
  CsvHeader findByNames(ColumnMatcher matcher) {
    Row header =
        getCandidates().stream()
            .filter(row -> matcher.countMatches(row.fields) > 0)
            .reduce(
                (best, next) ->
                    matcher.countMatches(next.fields) > matcher.countMatches(best.fields)
                        ? next
                        : best)
            .orElseThrow(
                () ->
                    createError(
                        "no row at the start names a column of the table;"
                            + " use --no-header if the file has no header row"));
    for (Row row : getRowsAbove(header)) {
      boolean isPaddedTitle =
          header.fields.size() > 1 && !row.hasValueAfterFirstField() && !row.isNumberOrDate(0);
      if (row.fields.size() >= header.fields.size() && !isPaddedTitle) {
        throw createError(
            "line %d may be data, but is above the header on line %d; --header-line %2$d skips it"
                .formatted(row.lineNumber, header.lineNumber));
      }
    }
    return header.toHeader();
  }

  /** Returns the header for a new table: the first row of several fields, or else the first row. */
  CsvHeader findByShape() {
    List<Row> candidates = getCandidates();
    List<Row> firstWideRows =
        candidates.stream()
            .filter(Row::hasValueAfterFirstField)
            .filter(row -> getRowsAbove(row).stream().noneMatch(Row::hasValueAfterFirstField))
            .toList();
    Row header = firstWideRows.isEmpty() ? candidates.getFirst() : chooseDelimiter(firstWideRows);
    if (header.fields.stream().anyMatch(name -> name.contains("\uFFFD") || name.contains("\0"))) {
      throw createError(
          "line %d is not valid %s text; --encoding names another encoding"
              .formatted(header.lineNumber, options.charset()));
    }
    if (options.headerLine() == null) {
      checkUnambiguous(header);
    }
    return header.toHeader();
  }

  /** Returns the first delimiter that gives a row {@code fieldCount} fields. */
  char findDelimiter(int fieldCount) {
    return rows.stream()
        .filter(row -> row.fields.size() == fieldCount)
        .map(Row::delimiter)
        .findFirst()
        .orElse(options.delimiter() == null ? DELIMITERS.getFirst() : options.delimiter());
  }

  private void readRows(Path file, char delimiter) throws IOException {
    int firstLine = options.headerLine() == null ? 1 : options.headerLine();
    int rowLimit = rows.size() + MAX_SEARCHED_RECORDS;
    try (CsvSource source = new CsvSource(file, CsvRange.ofFile(file), delimiter, false, options)) {
      TextRecord record;
      for (int index = 0; rows.size() < rowLimit && (record = source.read()) != null; index++) {
        if (record.getLineNumber() >= firstLine && !record.isBlank()) {
          rows.add(new Row(delimiter, index, record.getLineNumber(), record.getTexts()));
        }
      }
    }
  }

  private List<Row> getCandidates() {
    Integer headerLine = options.headerLine();
    List<Row> candidates =
        rows.stream().filter(row -> headerLine == null || row.lineNumber == headerLine).toList();
    if (candidates.isEmpty()) {
      throw createError("--header-line is %d, but no row starts there".formatted(headerLine));
    }
    return candidates;
  }

  /** Prefers a header that is as wide as all rows below it. The load locates a ragged row. */
  private Row chooseDelimiter(List<Row> headers) {
    List<Row> consistent =
        headers.stream()
            .filter(
                header ->
                    getRowsBelow(header).stream()
                        .allMatch(row -> row.fields.size() == header.fields.size()))
            .toList();
    Row first = (consistent.isEmpty() ? headers : consistent).getFirst();
    if (consistent.size() > 1 && consistent.get(1).lineNumber == first.lineNumber) {
      throw createError(
          "line %d: the delimiter may be \"%c\" or \"%c\"; use --delimiter"
              .formatted(first.lineNumber, first.delimiter, consistent.get(1).delimiter));
    }
    return first;
  }

  private void checkUnambiguous(Row header) {
    if (IntStream.range(0, header.fields.size()).anyMatch(header::isNumberOrDate)) {
      throw createError(
          "line %d has a number or date among the column names %s, so it may be data;"
                  .formatted(header.lineNumber, header.fields)
              + " --create needs a header: name it with --header-line, and check --delimiter");
    }
    List<Row> above = getRowsAbove(header);
    List<Row> below = getRowsBelow(header);
    if (!above.isEmpty()
        && (below.isEmpty()
            || !(hasBlankRowBetween(above.getLast(), header) || hasTypedColumn(below)))) {
      throw createAmbiguousHeader(above.getFirst(), header);
    }
    if (header.fields.size() == 1
        && !below.isEmpty()
        && hasBlankRowBetween(header, below.getFirst())) {
      throw createAmbiguousHeader(header, below.getFirst());
    }
  }

  private static boolean hasBlankRowBetween(Row upper, Row lower) {
    return lower.recordIndex > upper.recordIndex + 1;
  }

  /** Returns whether a column has only numbers or dates, which its name then differs from. */
  private static boolean hasTypedColumn(List<Row> data) {
    return IntStream.range(0, data.getFirst().fields.size())
        .filter(data.getFirst()::isNumberOrDate)
        .anyMatch(
            field ->
                data.stream().allMatch(row -> row.isNumberOrDate(field) || row.isBlank(field)));
  }

  private List<Row> getRowsAbove(Row header) {
    return rows.stream()
        .filter(row -> row.delimiter == header.delimiter && row.recordIndex < header.recordIndex)
        .toList();
  }

  private List<Row> getRowsBelow(Row header) {
    return rows.stream()
        .filter(row -> row.delimiter == header.delimiter && row.recordIndex > header.recordIndex)
        .toList();
  }

  private static TrivetException createAmbiguousHeader(Row upper, Row lower) {
    return createError(
        "the header may be line %d or line %d; name it with --header-line, and check --delimiter"
            .formatted(upper.lineNumber, lower.lineNumber));
  }

  private static TrivetException createError(String message) {
    return new TrivetException(SqlState.BAD_COPY_FILE_FORMAT, message);
  }
}
