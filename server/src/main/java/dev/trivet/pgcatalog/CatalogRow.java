package dev.trivet.pgcatalog;

import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A row of a system table, as text by column name. A column that is not set has its default. */
public final class CatalogRow {
  private final Map<String, String> values = new HashMap<>();

  /** Sets a column to the value that the text of {@code value} denotes. Null has no effect. */
  public CatalogRow setValue(String columnName, @Nullable Object value) {
    if (value != null) {
      // SQL text cannot hold a null character, but an error message or a login name can.
      values.put(columnName, value.toString().replace('\0', '\uFFFD'));
    }
    return this;
  }

  /** Returns a text that denotes the array of {@code elements}. */
  static String formatArray(Stream<String> elements) {
    return elements
        .map(element -> '"' + element.replace("\\", "\\\\").replace("\"", "\\\"") + '"')
        .collect(Collectors.joining(",", "{", "}"));
  }

  Optional<String> findValue(String columnName) {
    return Optional.ofNullable(values.get(columnName));
  }
}
