package dev.trivet.loader;

import java.util.List;

/**
 * A delimited file's dialect and header row.
 *
 * @param recordIndex how many records, such as titles, precede the header; -1 without a header
 * @param isConfirmed whether the user named the line, or a column of numbers or dates sets it apart
 * @param isPadded whether a space follows every delimiter, as in {@code id, name, city}
 */
record CsvHeader(
    char delimiter,
    int recordIndex,
    long lineNumber,
    boolean isConfirmed,
    boolean isPadded,
    List<String> names) {}
