package dev.trivet.loader;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.trivet.columnar.DataType;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.copy.FieldParser;
import dev.trivet.expression.TextFormat;
import java.time.ZoneOffset;
import java.util.function.UnaryOperator;

/** Creates parsers that accept PostgreSQL's input forms and the forms that spreadsheets write. */
record FieldParsers(FileOptions options, char delimiter) {
  FieldParser create(DataType type) {
    FieldParser parser = new TextFormat(type, ZoneOffset.UTC)::parse;
    if (type.isString()) {
      return (data, start, end, builder) -> {
        try {
          parser.parse(data, start, end, builder);
        } catch (TrivetException error) {
          throw error.getSqlState() != SqlState.CHARACTER_NOT_IN_REPERTOIRE
              ? error
              : new TrivetException(
                  error.getSqlState(),
                  "the text is not valid %s: name the file's encoding, as in --encoding windows-1252"
                      .formatted(options.charset()),
                  error);
        }
      };
    }
    return switch (type.kind()) {
      case DATE, TIMESTAMP, TIMESTAMPTZ ->
          normalizeUnless(
              DateNormalizer::startsWithYear,
              new DateNormalizer(options.dateOrder())::normalize,
              parser);
      case BOOLEAN, INTERVAL -> parser;
      default -> {
        // Semicolons separate the fields in locales whose numbers have decimal commas.
        NumberNormalizer numbers =
            new NumberNormalizer(options.decimalSeparator(), type.isInteger(), delimiter == ';');
        yield normalizeUnless(numbers::isPlain, numbers::normalize, parser);
      }
    };
  }

  /** Parses the text directly if {@code isStandard}, which is the path that allocates nothing. */
  private static FieldParser normalizeUnless(
      TextPredicate isStandard, UnaryOperator<String> normalizer, FieldParser parser) {
    return (data, start, end, builder) -> {
      if (isStandard.test(data, start, end)) {
        parser.parse(data, start, end, builder);
      } else {
        byte[] text =
            normalizer.apply(new String(data, start, end - start, UTF_8).strip()).getBytes(UTF_8);
        parser.parse(text, 0, text.length, builder);
      }
    };
  }

  private interface TextPredicate {
    boolean test(byte[] data, int start, int end);
  }
}
