package dev.trivet.expression.function;

import static dev.trivet.columnar.DataType.BIGINT;
import static dev.trivet.columnar.DataType.DATE;
import static dev.trivet.columnar.DataType.DOUBLE;
import static dev.trivet.columnar.DataType.INTEGER;
import static dev.trivet.columnar.DataType.INTERVAL;
import static dev.trivet.columnar.DataType.NUMERIC;
import static dev.trivet.columnar.DataType.REAL;
import static dev.trivet.columnar.DataType.TEXT;
import static dev.trivet.columnar.DataType.TIMESTAMP;
import static dev.trivet.columnar.DataType.TIMESTAMPTZ;
import static dev.trivet.columnar.DataType.UNKNOWN;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.trivet.columnar.BatchSplitter;
import dev.trivet.columnar.BytesVectorBuilder;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.HeapAccount;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.columnar.VectorBuilder;
import dev.trivet.expression.text.DateTemplate;
import dev.trivet.expression.text.DateTemplateFields;
import dev.trivet.expression.text.DateTemplateParser;
import dev.trivet.expression.text.NumberTemplate;
import dev.trivet.expression.text.NumberTemplateParser;
import dev.trivet.expression.text.NumberTemplatePrinter;
import dev.trivet.expression.text.TextFormat;
import dev.trivet.expression.value.Errors;
import dev.trivet.expression.value.Strings;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Functions that turn values into text, or text into values. */
public final class FormattingFunctions {
  private static final Overload.Trait ZONED = Overload.Trait.ZONED;
  private static final Overload.Trait VARIADIC = Overload.Trait.VARIADIC;
  private static final int MAX_TEMPLATE_LENGTH = 1_000_000;
  private static final long TEMPLATE_BYTES_PER_CHARACTER = 100;
  private static final Pattern PLAIN_IDENTIFIER = Pattern.compile("[a-z_][a-z0-9_]*");

  /** PostgreSQL's keywords, except those that it accepts as a name everywhere. */
  private static final Set<String> KEYWORDS =
      Set.of(
          """
          all analyse analyze and any array as asc asymmetric authorization between bigint binary
          bit boolean both case cast char character check coalesce collate collation column
          concurrently constraint create cross current_catalog current_date current_role
          current_schema current_time current_timestamp current_user dec decimal default
          deferrable desc distinct do else end except exists extract false fetch float for foreign
          freeze from full grant greatest group grouping having ilike in initially inner inout int
          integer intersect interval into is isnull join lateral leading least left like limit
          localtime localtimestamp national natural nchar none normalize not notnull null nullif
          numeric offset on only or order out outer overlaps overlay placing position precision
          primary real references returning right row select session_user setof similar smallint
          some substring symmetric table tablesample then time timestamp to trailing treat trim
          true union unique user using values varchar variadic verbose when where window with
          xmlattributes xmlconcat xmlelement xmlexists xmlforest xmlnamespaces xmlparse xmlpi
          xmlroot xmlserialize xmltable
          """
              .split("\\s+"));

  private static final Pattern SPECIFIER =
      Pattern.compile("%(?:([1-9][0-9]{0,2})\\$)?(-?)([0-9]{0,6})(.?)", Pattern.DOTALL);

  private FormattingFunctions() {}

  static void register(FunctionRegistry registry) {
    // Casts creates these calls, with the target type as their result type.
    registry
        .define("parse_text", TEXT, TEXT)
        .withTraits(ZONED)
        .computeRow(
            (row, type, output) -> {
              byte[] text = row.getBytes(0);
              new TextFormat(type, row.getZone()).parse(text, 0, text.length, output);
            });
    registry
        .define("format_text", TEXT, UNKNOWN)
        .withTraits(ZONED)
        .computeObject(row -> row.formatValue(0, row.getZone()));
    registry
        .define("concat", TEXT, UNKNOWN)
        .withTraits(ZONED, VARIADIC)
        .acceptNulls()
        .computeRow((row, _, output) -> joinValues(row, 0, new byte[0], output));
    registry
        .define("concat_ws", TEXT, TEXT, UNKNOWN)
        .withTraits(ZONED, VARIADIC)
        .acceptNulls()
        .computeRow(
            (row, _, output) -> {
              if (row.isNull(0)) {
                output.appendNull();
              } else {
                joinValues(row, 1, row.getBytes(0), output);
              }
            });
    registry.define("format", TEXT, TEXT).computeObject(row -> expandFormat(row, 0));
    registry
        .define("format", TEXT, TEXT, UNKNOWN)
        .withTraits(ZONED, VARIADIC)
        .acceptNulls()
        .computeObject(row -> row.isNull(0) ? null : expandFormat(row, row.getCount() - 2));
    registry
        .define("quote_ident", TEXT, TEXT)
        .computeObject(row -> quoteIdentifier(row.getString(0)));
    registry
        .define("quote_literal", TEXT, UNKNOWN)
        .withTraits(ZONED)
        .computeObject(row -> quoteLiteral(castToText(row)));
    registerTemplates(registry);
  }

  private static void registerTemplates(FunctionRegistry registry) {
    for (DataType type : List.of(TIMESTAMP, TIMESTAMPTZ, INTERVAL)) {
      registry
          .define("to_char", TEXT, type, TEXT)
          .withTraits(ZONED)
          .computeObject(
              row -> {
                DateTemplate template = getTemplate(row, DateTemplate::parse);
                return template.items().isEmpty()
                    ? null
                    : DateTemplatePrinter.format(template, row);
              });
    }
    for (DataType type : List.of(INTEGER, BIGINT, NUMERIC)) {
      registry
          .define("to_char", TEXT, type, TEXT)
          .computeObject(
              row ->
                  NumberTemplatePrinter.formatDecimal(getNumberTemplate(row), row.getDecimal(0)));
    }
    registry
        .define("to_char", TEXT, DOUBLE, TEXT)
        .computeObject(
            row -> NumberTemplatePrinter.formatFloat(getNumberTemplate(row), row.getDouble(0), 15));
    registry
        .define("to_char", TEXT, REAL, TEXT)
        .computeObject(
            row -> NumberTemplatePrinter.formatFloat(getNumberTemplate(row), row.getDouble(0), 6));
    registry
        .define("to_number", NUMERIC, TEXT, TEXT)
        .computeObject(
            row -> NumberTemplateParser.parseNumber(getNumberTemplate(row), row.getString(0)));
    registry
        .define("to_date", DATE, TEXT, TEXT)
        .computeLong(row -> parseWithTemplate(row).getDate().toEpochDay());
    registry
        .define("to_timestamp", TIMESTAMPTZ, TEXT, TEXT)
        .withTraits(ZONED)
        .computeLong(row -> parseWithTemplate(row).getInstant(row.getZone()));
  }

  private static NumberTemplate getNumberTemplate(Arguments row) {
    return getTemplate(row, NumberTemplate::new);
  }

  private static <T> T getTemplate(Arguments row, Function<String, T> parser) {
    return row.getParsed(
        1,
        text -> {
          if (text.length() > MAX_TEMPLATE_LENGTH) {
            throw new TrivetException(
                SqlState.PROGRAM_LIMIT_EXCEEDED,
                "a template of %d characters exceeds the limit of %d"
                    .formatted(text.length(), MAX_TEMPLATE_LENGTH));
          }
          return HeapAccount.allocateObject(
              text.length() * TEMPLATE_BYTES_PER_CHARACTER, () -> parser.apply(text));
        });
  }

  private static DateTemplateFields parseWithTemplate(Arguments row) {
    return DateTemplateParser.parseFields(row.getString(0), getTemplate(row, DateTemplate::parse));
  }

  /** A cast to text differs from the text output for two types. */
  private static String castToText(Arguments row) {
    return switch (row.getType(0).kind()) {
      case BOOLEAN -> Boolean.toString(row.getLong(0) != 0);
      case CHAR -> Strings.trim(row.getString(0), " ", false, true);
      default -> row.formatValue(0, row.getZone());
    };
  }

  /** Builds the result in {@code output}, which the statement's heap account is charged for. */
  private static void joinValues(
      Arguments row, int firstIndex, byte[] separator, VectorBuilder output) {
    BytesVectorBuilder result = (BytesVectorBuilder) output;
    result.append(separator, 0, 0);
    long resultBytes = 0;
    int separatorLength = 0;
    for (int index = firstIndex; index < row.getCount() - 1; index++) {
      if (!row.isNull(index)) {
        byte[] value = row.formatValue(index, row.getZone()).getBytes(UTF_8);
        resultBytes += (long) separatorLength + value.length;
        BatchSplitter.checkRowBytes(resultBytes);
        result.extendLastRow(separator, 0, separatorLength);
        result.extendLastRow(value, 0, value.length);
        separatorLength = separator.length;
      }
    }
  }

  private static String expandFormat(Arguments row, int valueCount) {
    Matcher specifier = SPECIFIER.matcher(row.getString(0));
    StringBuilder result = new StringBuilder();
    int index = 0;
    while (specifier.find()) {
      String text = "%";
      if (!specifier.group().equals("%%")) {
        index = specifier.group(1) == null ? index + 1 : Integer.parseInt(specifier.group(1));
        if (index > valueCount) {
          throw Errors.createInvalidParameter("too few arguments for format()");
        }
        text =
            convertValue(
                specifier.group(4),
                row.isNull(index) ? null : row.formatValue(index, row.getZone()));
        int width = Integer.parseInt("0" + specifier.group(3));
        String padding = " ".repeat(Math.max(0, width - Strings.getLength(text)));
        text = specifier.group(2).isEmpty() ? padding + text : text + padding;
      }
      specifier.appendReplacement(result, Matcher.quoteReplacement(text));
      Strings.checkLength(result.length());
    }
    return specifier.appendTail(result).toString();
  }

  private static String convertValue(String conversion, @Nullable String value) {
    return switch (conversion) {
      case "s" -> value == null ? "" : value;
      case "L" -> value == null ? "NULL" : quoteLiteral(value);
      case "I" -> {
        if (value == null) {
          throw new TrivetException(
              SqlState.NULL_VALUE_NOT_ALLOWED,
              "null values cannot be formatted as an SQL identifier");
        }
        yield quoteIdentifier(value);
      }
      default ->
          throw Errors.createInvalidParameter(
              "unrecognized format() type specifier \"" + conversion + "\"");
    };
  }

  /** Returns {@code name}, in double quotes if SQL needs them. */
  public static String quoteIdentifier(String name) {
    checkQuotedLength(name, "\"");
    return PLAIN_IDENTIFIER.matcher(name).matches() && !KEYWORDS.contains(name)
        ? name
        : '"' + name.replace("\"", "\"\"") + '"';
  }

  private static void checkQuotedLength(String text, String doubledCharacters) {
    if (text.length() > Strings.MAX_LENGTH) {
      long addedLength = text.chars().filter(code -> doubledCharacters.indexOf(code) >= 0).count();
      Strings.checkLength(addedLength);
    }
  }

  private static String quoteLiteral(String text) {
    checkQuotedLength(text, "'\\");
    return (text.contains("\\") ? "E'" : "'") + text.replace("\\", "\\\\").replace("'", "''") + "'";
  }
}
