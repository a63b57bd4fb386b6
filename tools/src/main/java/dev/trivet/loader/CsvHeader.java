package dev.trivet.loader;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.copy.TextRecord;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.ToLongFunction;

/**
 * A delimited file's dialect and header row.
 *
 * @param recordIndex how many records, such as titles, precede the header
 */
record CsvHeader(char delimiter, int recordIndex, List<String> names) {
  private static final List<Character> DELIMITERS = List.of(',', ';', '\t', '|');
  private static final int MAX_SEARCHED_RECORDS = 20;

  /**
   * Reads the first records under each delimiter, and returns the first one with the highest
   * positive {@code score}.
   */
  static Optional<CsvHeader> find(Path file, FileOptions options, ToLongFunction<CsvHeader> score)
      throws IOException {
    List<CsvHeader> candidates = new ArrayList<>();
    TrivetException firstError = null;
    for (char delimiter : options.delimiter() == null ? DELIMITERS : List.of(options.delimiter())) {
      try (CsvSource source =
          new CsvSource(file, CsvRange.ofFile(file), delimiter, false, options)) {
        TextRecord record;
        for (int i = 0; i < MAX_SEARCHED_RECORDS && (record = source.read()) != null; i++) {
          candidates.add(new CsvHeader(delimiter, i, record.getTexts()));
        }
      } catch (TrivetException error) {
        // Quoted fields are malformed under a wrong delimiter. The load reports a real error again.
        firstError = firstError == null ? error : firstError;
      }
    }
    if (candidates.isEmpty()) {
      throw firstError != null
          ? firstError
          : new TrivetException(SqlState.BAD_COPY_FILE_FORMAT, "the file is empty");
    }
    return candidates.stream()
        .filter(candidate -> score.applyAsLong(candidate) > 0)
        .reduce((best, next) -> score.applyAsLong(next) > score.applyAsLong(best) ? next : best);
  }

  /** Returns whether a space follows every delimiter, as in {@code id, name, city}. */
  boolean isPadded() {
    return recordIndex >= 0
        && names.size() > 1
        && names.stream().skip(1).allMatch(name -> name.startsWith(" "));
  }

  long countNamedFields() {
    return names.stream().filter(name -> !name.isBlank()).count();
  }
}
