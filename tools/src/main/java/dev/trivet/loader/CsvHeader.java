package dev.trivet.loader;

import java.util.List;

/**
 * A delimited file's dialect and header row.
 *
 * @param recordIndex how many records, such as titles, precede the header; -1 without a header
 */
record CsvHeader(char delimiter, int recordIndex, List<String> names) {
  /** Returns whether a space follows every delimiter, as in {@code id, name, city}. */
  boolean isPadded() {
    return recordIndex >= 0
        && names.size() > 1
        && names.stream().skip(1).allMatch(name -> name.startsWith(" "));
  }
}
