package dev.trivet.loader;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.trivet.columnar.DataType;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.columnar.VectorBuilder;
import dev.trivet.copy.FieldParser;
import dev.trivet.copy.TextRecord;
import dev.trivet.expression.text.TextFormat;
import dev.trivet.storage.table.TableLayout.ColumnLayout;
import java.time.ZoneOffset;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.UnaryOperator;

/**
 * Creates the parsers of all text in one load: CSV fields, Parquet strings and partition values.
 * They accept PostgreSQL's input forms and the forms that spreadsheets write.
 *
 * @param inferredTypes whether the loader may have chosen the types, in this load or an earlier one
 * @param commaLocale whether the file's dialect suggests that a point may group digits
 * @param fileHasDecimalPoint whether the file has a point that cannot group digits, as in 19.99
 */
record FieldParsers(
    FileOptions options,
    boolean inferredTypes,
    boolean commaLocale,
    DecimalPointGuard guard,
    AtomicBoolean fileHasDecimalPoint) {
  static FieldParsers forLoad(LoadRequest request) {
    return new FieldParsers(
        request.options(),
        request.createTable(),
        false,
        new DecimalPointGuard(),
        new AtomicBoolean());
  }

  FieldParsers forFile() {
    return new FieldParsers(options, inferredTypes, commaLocale, guard, new AtomicBoolean());
  }

  /** Semicolons separate the fields in locales whose numbers have decimal commas. */
  FieldParsers forDelimiter(char delimiter) {
    return new FieldParsers(options, inferredTypes, delimiter == ';', guard, fileHasDecimalPoint);
  }

  /** Has its own guard, which nothing checks, because an export never groups digits. */
  FieldParsers forExport() {
    return new FieldParsers(
        options, inferredTypes, false, new DecimalPointGuard(), new AtomicBoolean());
  }

  /** Has its own guard, because a column that is tried as a number may turn out to be text. */
  FieldParsers forInference() {
    return new FieldParsers(
        options.withoutRounding(), true, commaLocale, new DecimalPointGuard(), new AtomicBoolean());
  }

  FieldParser create(ColumnLayout column) {
    DataType type = column.type();
    TextFormat format = new TextFormat(type, ZoneOffset.UTC);
    return switch (type.kind()) {
      case CHAR, VARCHAR, TEXT -> createStringParser(format);
      case DATE, TIMESTAMP, TIMESTAMPTZ -> {
        DateNormalizer dates =
            new DateNormalizer(type, options.dateOrder(), options.allowRounding());
        yield new NormalizingParser(dates::isPlain, dates::normalize, format);
      }
      case INTERVAL ->
          new NormalizingParser(
              IntervalChecker::isPlain,
              new IntervalChecker(options.allowRounding())::checkText,
              format);
      case TIME ->
          new NormalizingParser(
              TimeChecker::isPlain, new TimeChecker(options.allowRounding())::checkText, format);
      case UUID ->
          new NormalizingParser(
              (data, start, end) -> start < end && data[start] > ' ' && data[end - 1] > ' ',
              text -> text,
              format);
      case BOOLEAN -> new NormalizingParser((_, _, _) -> true, text -> text, format);
      default -> {
        NumberNormalizer numbers = new NumberNormalizer(column, this);
        yield new NormalizingParser(numbers::isPlain, numbers::normalize, format);
      }
    };
  }

  private FieldParser createStringParser(TextFormat format) {
    return (data, start, end, builder) -> {
      try {
        format.parse(data, start, end, builder);
      } catch (TrivetException error) {
        throw error.getSqlState() != SqlState.CHARACTER_NOT_IN_REPERTOIRE
            ? error
            : new TrivetException(
                error.getSqlState(),
                "the text has a NUL character or is not valid %s; --encoding names another encoding"
                    .formatted(options.charset()),
                error);
      }
    };
  }

  /** Parses the text directly if {@code isStandard}, which is the path that allocates nothing. */
  private record NormalizingParser(
      TextPredicate isStandard, UnaryOperator<String> normalizer, TextFormat format)
      implements FieldParser {
    @Override
    public void parse(byte[] data, int start, int end, VectorBuilder builder) {
      if (isStandard.test(data, start, end)) {
        format.parse(data, start, end, builder);
      } else {
        parseNonstandard(new String(data, start, end - start, UTF_8).strip(), builder);
      }
    }

    private void parseNonstandard(String value, VectorBuilder builder) {
      try {
        byte[] text = normalizer.apply(value).getBytes(UTF_8);
        format.parse(text, 0, text.length, builder);
      } catch (TrivetException error) {
        throw value.chars().anyMatch(Character::isDigit)
            ? error
            : new TrivetException(
                error.getSqlState(),
                error.getMessage() + "; --null names a text that stands for NULL",
                error);
      }
    }

    /** Only a string can be blank, so for other types even a quoted blank field is NULL. */
    @Override
    public boolean isNull(byte[] data, int start, int end) {
      return TextRecord.isBlank(data, start, end);
    }
  }

  private interface TextPredicate {
    boolean test(byte[] data, int start, int end);
  }
}
