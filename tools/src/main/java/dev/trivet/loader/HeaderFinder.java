package dev.trivet.loader;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.copy.TextRecord;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * Finds the delimiter and the header among a file's first records. Neither the header nor a row
 * above it is loaded, so a file is refused if one of them could be data.
 */
final class HeaderFinder {
  private static final List<Character> DELIMITERS = List.of(',', ';', '\t', '|');
  private static final int MAX_SEARCHED_RECORDS = 20;

  /** An email address, a URL, and a code with several digits. */
  private static final List<Pattern> VALUE_FORMATS =
      List.of(
          HeaderEvidence.EMAIL_ADDRESS, HeaderEvidence.URL, Pattern.compile("(?=.*\\d\\d)\\S+"));

  private final FileOptions options;
  private final Set<Character> malformedDelimiters = new HashSet<>();

  /** The nonblank records under every delimiter, in the order of their lines. */
  private final List<Row> rows = new ArrayList<>();

  private record Row(char delimiter, int recordIndex, long lineNumber, List<String> fields) {
    boolean hasValueAfterFirstField() {
      return fields.stream().skip(1).anyMatch(field -> !field.isBlank());
    }

    boolean isNumberOrDate(int field) {
      return matchesFormat(field, HeaderEvidence.NUMBER_OR_DATE);
    }

    boolean isBlank(int field) {
      return field >= fields.size() || fields.get(field).isBlank();
    }

    boolean matchesFormat(int field, Pattern format) {
      return field < fields.size() && format.matcher(fields.get(field)).matches();
    }
  }

  HeaderFinder(Path file, FileOptions options) throws IOException {
    this.options = options;
    if (options.delimiter() == null) {
      ForeignFormats.checkDelimitedText(CsvSource.readPrefix(file, options));
    }
    TrivetException firstError = null;
    for (char delimiter : options.delimiter() == null ? DELIMITERS : List.of(options.delimiter())) {
      try {
        readRows(file, delimiter);
      } catch (TrivetException error) {
        // Quoted fields are malformed under a wrong delimiter. The load reports a real error again.
        firstError = firstError == null ? error : firstError;
        malformedDelimiters.add(delimiter);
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
    return createHeader(header, matcher::hasExactName);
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
    return createHeader(header, _ -> false);
  }

  /**
   * Returns the only delimiter that gives all rows {@code fieldCount} fields. If none does, it
   * returns the one that fits the most rows, and the load locates the first other row.
   */
  char findDelimiter(int fieldCount) {
    if (options.delimiter() != null) {
      return options.delimiter();
    }
    List<Character> fitting =
        rows.stream()
            .map(Row::delimiter)
            .distinct()
            .filter(delimiter -> !malformedDelimiters.contains(delimiter))
            .filter(delimiter -> countRows(delimiter, count -> count != fieldCount) == 0)
            .toList();
    for (char other : DELIMITERS) {
      if (fieldCount > 1
          && !fitting.isEmpty()
          && other != fitting.getFirst()
          && (fitting.contains(other) || dividesRowsEqually(other))) {
        throw createAmbiguousDelimiter(rows.getFirst().lineNumber, fitting.getFirst(), other);
      }
    }
    return fitting.isEmpty()
        ? Collections.max(
            DELIMITERS,
            Comparator.comparingLong(
                delimiter -> countRows(delimiter, count -> count == fieldCount)))
        : fitting.getFirst();
  }

  /** Returns the error for a supposed header whose field {@code text} shows it to be data. */
  static TrivetException createDataHeaderError(long lineNumber, String text, String evidence) {
    return createError(
        "line %d may be data: its \"%s\" %s; if it is the header, use --header-line %1$d;"
                .formatted(lineNumber, text, evidence)
            + " if the file has none, create the table and use --no-header");
  }

  /** Returns whether the file may have another column count. Commas are usual within values. */
  private boolean dividesRowsEqually(char delimiter) {
    List<Integer> fieldCounts =
        rows.stream()
            .filter(row -> row.delimiter == delimiter)
            .map(row -> row.fields.size())
            .distinct()
            .toList();
    return delimiter != ','
        && !malformedDelimiters.contains(delimiter)
        && fieldCounts.size() == 1
        && fieldCounts.getFirst() > 1;
  }

  private long countRows(char delimiter, IntPredicate fieldCountFilter) {
    return rows.stream()
        .filter(row -> row.delimiter == delimiter && fieldCountFilter.test(row.fields.size()))
        .count();
  }

  private CsvHeader createHeader(Row row, Predicate<String> isExactName) {
    boolean isPadded =
        row.fields.size() > 1
            && row.fields.stream()
                .skip(1)
                .allMatch(name -> name.startsWith(" ") && !isExactName.test(name));
    List<Row> below = getRowsBelow(row);
    boolean isConfirmed =
        options.headerLine() != null || (!below.isEmpty() && hasTypedColumn(below));
    return new CsvHeader(
        row.delimiter, row.recordIndex, row.lineNumber, isConfirmed, isPadded, row.fields);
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
      throw createAmbiguousDelimiter(
          first.lineNumber, first.delimiter, consistent.get(1).delimiter);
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
    if (!below.isEmpty() && !hasTypedColumn(below)) {
      rejectValueFormats(header, below);
      rejectUnitRow(header, below.getFirst(), below.subList(1, below.size()));
    }
  }

  private static void rejectValueFormats(Row header, List<Row> below) {
    for (int index = 0; index < header.fields.size(); index++) {
      int field = index;
      for (Pattern format : VALUE_FORMATS) {
        if (header.matchesFormat(field, format)
            && below.stream().allMatch(row -> row.matchesFormat(field, format))) {
          throw createDataHeaderError(
              header.lineNumber, header.fields.get(field), "has the format of the values below it");
        }
      }
    }
  }

  /** Throws if {@code first} has no number or date, and has text above a column of those. */
  private void rejectUnitRow(Row header, Row first, List<Row> rest) {
    if (rest.size() > 1
        && IntStream.range(0, first.fields.size()).noneMatch(first::isNumberOrDate)
        && IntStream.range(0, first.fields.size())
            .filter(
                field ->
                    !first.isBlank(field) && !first.fields.get(field).equals(options.nullText()))
            .anyMatch(field -> rest.stream().allMatch(row -> row.isNumberOrDate(field)))) {
      throw ReportRowGuard.createError(
          first.lineNumber, "may be a row of units or a second header", header.lineNumber);
    }
  }

  private static TrivetException createAmbiguousDelimiter(
      long lineNumber, char first, char second) {
    return createError(
        "line %d: the delimiter may be \"%c\" or \"%c\"; use --delimiter"
            .formatted(lineNumber, first, second));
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
