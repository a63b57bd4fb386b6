package dev.trivet.loader;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.copy.RecordConverter;
import dev.trivet.sql.Identifiers;
import dev.trivet.storage.table.TableLayout.ColumnLayout;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;

/** Matches the column names of a file with a table's columns. */
final class ColumnMatcher {
  private final List<ColumnLayout> columns;
  private final List<String> names;
  private final List<String> normalizedNames;

  ColumnMatcher(List<ColumnLayout> columns) {
    this.columns = columns;
    names = columns.stream().map(ColumnLayout::name).toList();
    normalizedNames = names.stream().map(ColumnMatcher::normalizeName).toList();
  }

  /** Returns {@code name} as a lower-case identifier, with underscores between its words. */
  static String normalizeName(String name) {
    return Identifiers.truncateName(
        name.replaceAll("\\h+", " ").strip().toLowerCase(Locale.ROOT).replace(' ', '_'));
  }

  /** Returns the name of a field. One without a name, as pandas writes its index, is column_N. */
  static String getFieldName(List<String> fieldNames, int field) {
    return fieldNames.get(field).isBlank() ? "column_" + (field + 1) : fieldNames.get(field);
  }

  /** Returns the indexes of the columns that {@link #matchFields} found no field for. */
  static List<Integer> findAbsentColumns(int[] fieldIndexes) {
    return IntStream.range(0, fieldIndexes.length)
        .filter(column -> fieldIndexes[column] == RecordConverter.ABSENT)
        .boxed()
        .toList();
  }

  long countMatches(List<String> fieldNames) {
    return fieldNames.stream()
        .mapToInt(this::findColumn)
        .filter(column -> column >= 0)
        .distinct()
        .count();
  }

  boolean hasExactName(String fieldName) {
    return names.contains(fieldName);
  }

  /**
   * Returns the field of each column, or {@link RecordConverter#ABSENT}. An unnamed field needs no
   * column.
   */
  int[] matchFields(List<String> fieldNames, boolean skipUnknown) {
    int[] fieldIndexes = new int[columns.size()];
    Arrays.fill(fieldIndexes, RecordConverter.ABSENT);
    for (int field = 0; field < fieldNames.size(); field++) {
      String name = fieldNames.get(field);
      int column = findColumn(hasExactName(name) ? name : getFieldName(fieldNames, field));
      if (column >= 0 && fieldIndexes[column] != RecordConverter.ABSENT) {
        throw new TrivetException(
            SqlState.DUPLICATE_COLUMN, "column \"" + name + "\" appears more than once");
      } else if (column >= 0) {
        fieldIndexes[column] = field;
      } else if (!skipUnknown && !name.isBlank()) {
        throw new TrivetException(
            SqlState.UNDEFINED_COLUMN,
            "column \"%s\" is not among the table's columns %s; --skip-unknown-columns ignores it"
                .formatted(name, names));
      }
    }
    requireColumns(fieldIndexes);
    return fieldIndexes;
  }

  private void requireColumns(int[] fieldIndexes) {
    if (Arrays.stream(fieldIndexes).allMatch(field -> field == RecordConverter.ABSENT)) {
      throw new TrivetException(
          SqlState.UNDEFINED_COLUMN, "the file has none of the table's columns " + names);
    }
    for (int column = 0; column < fieldIndexes.length; column++) {
      if (fieldIndexes[column] == RecordConverter.ABSENT && columns.get(column).notNull()) {
        throw new TrivetException(
            SqlState.NOT_NULL_VIOLATION,
            "the file lacks column \"" + names.get(column) + "\", which is NOT NULL");
      }
    }
  }

  /** Prefers the exact name. A normalized name counts only if just one column has it. */
  private int findColumn(String name) {
    if (names.contains(name)) {
      return names.indexOf(name);
    }
    String normalized = normalizeName(name);
    int column = normalizedNames.indexOf(normalized);
    return column == normalizedNames.lastIndexOf(normalized) ? column : -1;
  }
}
