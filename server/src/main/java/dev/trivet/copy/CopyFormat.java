package dev.trivet.copy;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import java.io.InputStream;
import java.nio.charset.Charset;
import java.util.Locale;
import java.util.Map;
import java.util.Set;

/** The options of COPY. If {@code csv} is false, the format is PostgreSQL's text format. */
public record CopyFormat(
    boolean csv, char delimiter, char quote, String nullText, boolean header, Charset charset) {
  private static final Set<String> OPTION_NAMES =
      Set.of("format", "delimiter", "quote", "escape", "null", "header", "encoding", "freeze");

  /** Validates the options, so that both directions read and write the same bytes. */
  public CopyFormat {
    if (delimiter == '\n' || delimiter == '\r' || delimiter == (csv ? quote : '\\')) {
      throw createInvalidOption("delimiter cannot be a line break, the quote or the escape");
    }
    if (quote == '\n' || quote == '\r') {
      throw createInvalidOption("quote cannot be a line break");
    }
    if (!csv && (Character.isLowerCase(delimiter) || Character.isDigit(delimiter))) {
      throw createInvalidOption("delimiter cannot be \"" + delimiter + "\" in the text format");
    }
    if (nullText.chars().anyMatch(c -> c == delimiter || c == '\n' || c == '\r')) {
      throw createInvalidOption("null text cannot contain the delimiter or a line break");
    }
  }

  /** Parses the options of a COPY statement, by lower-case name. */
  public static CopyFormat parse(Map<String, String> options) {
    for (String name : options.keySet()) {
      if (!OPTION_NAMES.contains(name)) {
        throw createUnsupported("option \"" + name + "\"");
      }
    }
    String format = options.getOrDefault("format", "text").toLowerCase(Locale.ROOT);
    if (!format.equals("csv") && !format.equals("text")) {
      throw createUnsupported("format \"" + format + "\"");
    }
    if (!options.getOrDefault("encoding", "utf8").matches("(?i)utf-?8|unicode")) {
      throw createUnsupported("with an encoding other than UTF8");
    }
    boolean csv = format.equals("csv");
    char quote = getCharacter(options, "quote", '"');
    if (getCharacter(options, "escape", quote) != quote) {
      throw createUnsupported("with an escape character other than the quote");
    }
    return new CopyFormat(
        csv,
        getCharacter(options, "delimiter", csv ? ',' : '\t'),
        quote,
        options.getOrDefault("null", csv ? "" : "\\N"),
        parseHeader(options.getOrDefault("header", "false")),
        UTF_8);
  }

  /** Returns the data records of a COPY stream: after the header, up to the end-of-data marker. */
  public RecordReader openReader(InputStream input) {
    RecordReader records =
        csv ? new CsvRecordReader(input, this, 0) : new EscapedRecordReader(input, this);
    if (header) {
      records.read();
    }
    return () -> {
      TextRecord record = records.read();
      if (record == null || !record.isEndMarker()) {
        return record;
      }
      TextRecord following = records.read();
      if (following != null) {
        throw new TrivetException(
            SqlState.BAD_COPY_FILE_FORMAT,
            "line %d follows the end-of-data marker \\.".formatted(following.getLineNumber()));
      }
      return null;
    };
  }

  private static boolean parseHeader(String value) {
    return switch (value.toLowerCase(Locale.ROOT)) {
      case "true", "on", "1" -> true;
      case "false", "off", "0" -> false;
      default -> throw createUnsupported("header \"" + value + "\"");
    };
  }

  private static char getCharacter(Map<String, String> options, String name, char defaultValue) {
    String value = options.getOrDefault(name, String.valueOf(defaultValue));
    if (value.getBytes(UTF_8).length != 1) {
      throw createInvalidOption(name + " must be a single one-byte character: \"" + value + "\"");
    }
    return value.charAt(0);
  }

  private static TrivetException createInvalidOption(String problem) {
    return new TrivetException(SqlState.INVALID_PARAMETER_VALUE, "COPY " + problem);
  }

  private static TrivetException createUnsupported(String feature) {
    return new TrivetException(
        SqlState.FEATURE_NOT_SUPPORTED, "COPY " + feature + " is not supported");
  }
}
