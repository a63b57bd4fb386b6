package dev.trivet.loader;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.trivet.columnar.DataType;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.columnar.VectorBuilder;
import dev.trivet.copy.FieldParser;
import dev.trivet.copy.TextRecord;
import dev.trivet.expression.TextFormat;
import java.time.ZoneOffset;
import java.util.function.UnaryOperator;

/** Creates parsers that accept PostgreSQL's input forms and the forms that spreadsheets write. */
record FieldParsers(FileOptions options, char delimiter) {
  FieldParser create(DataType type) {
    TextFormat format = new TextFormat(type, ZoneOffset.UTC);
    return switch (type.kind()) {
      case CHAR, VARCHAR, TEXT -> createStringParser(format);
      case DATE, TIMESTAMP, TIMESTAMPTZ ->
          new NormalizingParser(
              DateNormalizer::startsWithYear,
              new DateNormalizer(options.dateOrder())::normalize,
              format);
      case BOOLEAN, INTERVAL -> new NormalizingParser((_, _, _) -> true, text -> text, format);
      default -> {
        // Semicolons separate the fields in locales whose numbers have decimal commas.
        NumberNormalizer numbers =
            new NumberNormalizer(options.decimalSeparator(), type.isInteger(), delimiter == ';');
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
