package dev.trivet.loader;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import java.util.Map;
import java.util.regex.Pattern;

/** Recognizes unsupported formats. Any text would otherwise parse as CSV with one column. */
final class ForeignFormats {
  private static final Map<String, Pattern> PREFIXES_BY_FORMAT =
      Map.of(
          "JSON or JSON Lines",
          Pattern.compile(
              "[\\s\\[]*+\\{\\s*(\"[^\"]*\"\\s*:|})|\\s*\\[[\\s\\[]*+((\"[^\"]*\"|-?[\\d.]+)\\s*,|]\\s*\\z)"),
          "XML or HTML",
          Pattern.compile("(?i)\\s*<(\\?xml|!doctype|html|\\w[^<>]*>[ \\r\\n]*<)"),
          "ZIP or XLSX",
          Pattern.compile("PK\\x03\\x04"),
          "Avro",
          Pattern.compile("Obj\\x01"),
          "Arrow IPC",
          Pattern.compile("ARROW1\\x00"),
          "SQLite",
          Pattern.compile("SQLite format 3\\x00"));

  private ForeignFormats() {}

  /** Throws if {@code prefix}, the first characters of a file, identifies another format. */
  static void checkDelimitedText(String prefix) {
    PREFIXES_BY_FORMAT.forEach(
        (formatName, pattern) -> {
          if (pattern.matcher(prefix).lookingAt()) {
            throw new TrivetException(
                SqlState.FEATURE_NOT_SUPPORTED,
                "the file's format is %s, which is not supported; convert it to CSV or Parquet, or use --delimiter if it is delimited text"
                    .formatted(formatName));
          }
        });
  }
}
