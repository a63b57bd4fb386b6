package dev.trivet.copy;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.expression.text.TextFormat;
import dev.trivet.expression.value.Constants;
import java.io.InputStream;
import java.nio.charset.Charset;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.ObjIntConsumer;

/** The options of COPY. The binary format uses none but {@code kind}. */
public record CopyFormat(
    Kind kind, char delimiter, char quote, String nullText, boolean header, Charset charset) {
  private static final Set<String> OPTION_NAMES =
      Set.of("format", "delimiter", "quote", "escape", "null", "header", "encoding", "freeze");

  /** The values of the FORMAT option. */
  public enum Kind {
    TEXT,
    CSV,
    BINARY
  }

  /** Validates the options, so that both directions read and write the same bytes. */
  public CopyFormat {
    boolean csv = kind == Kind.CSV;
    if (delimiter == '\n' || delimiter == '\r' || delimiter == (csv ? quote : '\\')) {
      throw createInvalidOption("delimiter cannot be a line break, the quote or the escape");
    }
    if (quote == '\n' || quote == '\r') {
      throw createInvalidOption("quote cannot be a line break");
    }
    if (!csv
        && (Character.isLowerCase(delimiter) || Character.isDigit(delimiter) || delimiter == '.')) {
      throw createInvalidOption("delimiter cannot be \"" + delimiter + "\" in the text format");
    }
    if (nullText.chars().anyMatch(c -> c == delimiter || c == '\n' || c == '\r')) {
      throw createInvalidOption("null text cannot contain the delimiter or a line break");
    }
    if (csv && nullText.indexOf(quote) >= 0) {
      throw createInvalidOption("null text cannot contain the quote");
    }
  }

  /** Parses the options of a COPY statement, by lower-case name. */
  public static CopyFormat parse(Map<String, String> options) {
    for (String name : options.keySet()) {
      if (!OPTION_NAMES.contains(name)) {
        throw createUnsupported("option \"" + name + "\"");
      }
    }
    Kind kind = parseKind(options.getOrDefault("format", "text"));
    if (kind == Kind.BINARY && !Set.of("format", "freeze").containsAll(options.keySet())) {
      throw createInvalidOption("in the binary format takes no other option: " + options.keySet());
    }
    if (!options.getOrDefault("encoding", "utf8").matches("(?i)utf-?8|unicode")) {
      throw createUnsupported("with an encoding other than UTF8");
    }
    boolean csv = kind == Kind.CSV;
    if (!csv && (options.containsKey("quote") || options.containsKey("escape"))) {
      throw createUnsupported("with a quote or an escape in the text format");
    }
    char quote = getCharacter(options, "quote", '"');
    if (getCharacter(options, "escape", quote) != quote) {
      throw createUnsupported("with an escape character other than the quote");
    }
    return new CopyFormat(
        kind,
        getCharacter(options, "delimiter", csv ? ',' : '\t'),
        quote,
        options.getOrDefault("null", csv ? "" : "\\N"),
        parseHeader(options.getOrDefault("header", "false")),
        UTF_8);
  }

  public boolean binary() {
    return kind == Kind.BINARY;
  }

  boolean csv() {
    return kind == Kind.CSV;
  }

  /** Returns the parser of the fields that {@link #openReader} gives for a column. */
  public FieldParser createParser(TextFormat column) {
    if (!binary()) {
      return column::parse;
    }
    ValueCodec codec = new ValueCodec(column, true);
    return (data, start, end, builder) ->
        Constants.append(codec.read(Arrays.copyOfRange(data, start, end)), builder);
  }

  /** {@code consumer} gets an array that starts with one record, and the record's length. */
  public RecordWriter openWriter(
      List<String> names, List<TextFormat> columns, ObjIntConsumer<byte[]> consumer) {
    if (binary()) {
      return new BinaryRecords.Writer(columns, consumer);
    }
    RecordFormatter formatter = new RecordFormatter(this, columns, consumer);
    if (header) {
      formatter.writeHeader(names);
    }
    return formatter;
  }

  /** Returns the data records of a COPY stream: after the header, up to the end-of-data marker. */
  public RecordReader openReader(InputStream input) {
    if (binary()) {
      return new BinaryRecords.Reader(input);
    }
    RecordReader records = new CopyRecordReader(input, this);
    if (header) {
      records.read();
    }
    return records;
  }

  private static Kind parseKind(String value) {
    return Arrays.stream(Kind.values())
        .filter(kind -> kind.name().equalsIgnoreCase(value))
        .findAny()
        .orElseThrow(() -> createUnsupported("format \"" + value + "\""));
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
