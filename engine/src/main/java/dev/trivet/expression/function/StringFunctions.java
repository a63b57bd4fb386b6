package dev.trivet.expression.function;

import static dev.trivet.columnar.DataType.BOOLEAN;
import static dev.trivet.columnar.DataType.INTEGER;
import static dev.trivet.columnar.DataType.TEXT;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.trivet.columnar.ByteStringVector;
import dev.trivet.columnar.BytesVectorBuilder;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.expression.kernel.StringKernels;
import dev.trivet.expression.value.CharacterType;
import dev.trivet.expression.value.Errors;
import dev.trivet.expression.value.LetterCase;
import dev.trivet.expression.value.Strings;
import dev.trivet.io.cpu.TimeSlice;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.time.ZoneOffset;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;

/** Functions on strings. Positions count characters from 1. */
final class StringFunctions {
  private static final Overload.Trait INFALLIBLE = Overload.Trait.INFALLIBLE;

  private StringFunctions() {}

  static void register(FunctionRegistry registry) {
    registerMeasures(registry);
    registerSlices(registry);
    registerTransformations(registry);
    for (CharacterType characterType : CharacterType.values()) {
      registerCaseConversions(registry, characterType);
    }
  }

  private static void registerMeasures(FunctionRegistry registry) {
    registry
        .define("length char_length character_length", INTEGER, TEXT)
        .withTraits(INFALLIBLE)
        .computeLong(
            row ->
                StringKernels.countCharacters((ByteStringVector) row.getVector(0), row.getRow()));
    registry
        .define("octet_length", INTEGER, TEXT)
        .computeLong(row -> row.formatValue(0, ZoneOffset.UTC).getBytes(UTF_8).length);
    registry.define("bit_length", INTEGER, TEXT).computeLong(row -> row.getBytes(0).length * 8L);
    registry
        .define("ascii", INTEGER, TEXT)
        .computeLong(row -> row.getString(0).codePoints().findFirst().orElse(0));
    registry
        .define("strpos position", INTEGER, TEXT, TEXT)
        .withTraits(INFALLIBLE)
        .computeLong(row -> findPosition(row.getString(0), row.getString(1)));
    registry
        .define("starts_with ^@", BOOLEAN, TEXT, TEXT)
        .withTraits(INFALLIBLE)
        .computeBoolean(row -> row.getString(0).startsWith(row.getString(1)));
  }

  private static void registerSlices(FunctionRegistry registry) {
    registry
        .define("substring substr", TEXT, TEXT, INTEGER, INTEGER)
        .withOptional(1)
        .computeRow((row, _, output) -> appendSubstring(row, (BytesVectorBuilder) output));
    registry
        .define("left", TEXT, TEXT, INTEGER)
        .withTraits(INFALLIBLE)
        .computeObject(
            row ->
                Strings.slice(
                    row.getString(0),
                    0,
                    row.getLong(1)
                        + (row.getLong(1) < 0 ? Strings.getLength(row.getString(0)) : 0)));
    registry
        .define("right", TEXT, TEXT, INTEGER)
        .withTraits(INFALLIBLE)
        .computeObject(
            row ->
                Strings.slice(
                    row.getString(0),
                    (row.getLong(1) < 0 ? 0 : Strings.getLength(row.getString(0))) - row.getLong(1),
                    Long.MAX_VALUE));
    registry
        .define("split_part", TEXT, TEXT, TEXT, INTEGER)
        .computeObject(row -> findPart(row.getString(0), row.getString(1), row.getInt(2)));
    for (String name : List.of("btrim", "ltrim", "rtrim")) {
      boolean leading = !name.equals("rtrim");
      boolean trailing = !name.equals("ltrim");
      registry
          .define(name, TEXT, TEXT, TEXT)
          .withOptional(1)
          .withTraits(INFALLIBLE)
          .computeObject(
              row -> Strings.trim(row.getString(0), row.getString(1, " "), leading, trailing));
    }
  }

  private static void registerCaseConversions(
      FunctionRegistry registry, CharacterType characterType) {
    registry
        .define(characterType.qualifyFunction("initcap"), TEXT, TEXT)
        .withTraits(INFALLIBLE)
        .computeRow(
            (row, _, output) ->
                ((BytesVectorBuilder) output)
                    .append(LetterCase.capitalizeWords(row.getBytes(0), characterType)));
    for (String name : List.of("lower", "upper")) {
      boolean upper = name.equals("upper");
      registry
          .define(characterType.qualifyFunction(name), TEXT, TEXT)
          .withTraits(INFALLIBLE)
          .computeRow(
              (row, _, output) ->
                  ((BytesVectorBuilder) output)
                      .append(LetterCase.convertBytes(row.getBytes(0), upper, characterType)));
    }
  }

  private static void registerTransformations(FunctionRegistry registry) {
    Map.<String, UnaryOperator<String>>of(
            "reverse",
            text -> new StringBuilder(text).reverse().toString(),
            "md5",
            StringFunctions::computeMd5)
        .forEach(
            (name, function) ->
                registry
                    .define(name, TEXT, TEXT)
                    .withTraits(INFALLIBLE)
                    .computeObject(row -> function.apply(row.getString(0))));
    registry
        .define("||", TEXT, TEXT, TEXT)
        .withTraits(INFALLIBLE)
        .computeRow((row, _, output) -> appendConcatenation(row, (BytesVectorBuilder) output));
    registry
        .define("replace", TEXT, TEXT, TEXT, TEXT)
        .computeObject(row -> replace(row.getString(0), row.getString(1), row.getString(2)));
    registry
        .define("translate", TEXT, TEXT, TEXT, TEXT)
        .computeObject(row -> translate(row.getString(0), row.getString(1), row.getString(2)));
    registry
        .define("overlay", TEXT, TEXT, TEXT, INTEGER, INTEGER)
        .withOptional(1)
        .computeObject(StringFunctions::overlay);
    registry
        .define("repeat", TEXT, TEXT, INTEGER)
        .computeObject(row -> repeat(row.getString(0), row.getInt(1)));
    registry
        .define("lpad", TEXT, TEXT, INTEGER, TEXT)
        .withOptional(1)
        .computeObject(
            row -> createPadding(row) + Strings.slice(row.getString(0), 0, row.getInt(1)));
    registry
        .define("rpad", TEXT, TEXT, INTEGER, TEXT)
        .withOptional(1)
        .computeObject(
            row -> Strings.slice(row.getString(0), 0, row.getInt(1)) + createPadding(row));
    registry.define("chr", TEXT, INTEGER).computeObject(row -> createCharacter(row.getInt(0)));
  }

  private static void appendConcatenation(Arguments row, BytesVectorBuilder output) {
    ByteStringVector second = (ByteStringVector) row.getVector(1);
    output.appendRow(row.getVector(0), row.getRow());
    output.extendLastRow(second.data(), second.getStart(row.getRow()), second.getEnd(row.getRow()));
  }

  private static int findPosition(String text, String substring) {
    int index = Strings.findSubstring(text, substring, 0);
    return index < 0 ? 0 : text.codePointCount(0, index) + 1;
  }

  private static void appendSubstring(Arguments row, BytesVectorBuilder output) {
    long length = row.getCount() > 2 ? row.getLong(2) : Long.MAX_VALUE;
    checkSubstringLength(length);
    long skipped = row.getLong(1) - 1;
    ByteStringVector text = (ByteStringVector) row.getVector(0);
    int textEnd = text.getEnd(row.getRow());
    int start = Strings.skipCharacters(text.data(), text.getStart(row.getRow()), textEnd, skipped);
    int end = Strings.skipCharacters(text.data(), start, textEnd, length + Math.min(0, skipped));
    output.append(text.data(), start, end);
  }

  private static void checkSubstringLength(long length) {
    if (length < 0) {
      throw new TrivetException(SqlState.SUBSTRING_ERROR, "negative substring length not allowed");
    }
  }

  private static String overlay(Arguments row) {
    String text = row.getString(0);
    String inserted = row.getString(1);
    long start = row.getLong(2) - 1;
    checkSubstringLength(start);
    long length = row.getCount() > 3 ? row.getLong(3) : Strings.getLength(inserted);
    return Strings.slice(text, 0, start)
        + inserted
        + Strings.slice(text, start + length, Long.MAX_VALUE);
  }

  private static String findPart(String text, String delimiter, int position) {
    if (position == 0) {
      throw Errors.createInvalidParameter("field position must not be zero");
    }
    int skippedCount = position > 0 ? position - 1 : countParts(text, delimiter) + position;
    int start = 0;
    int end = findPartEnd(text, delimiter, start);
    for (; skippedCount > 0 && end < text.length(); skippedCount--) {
      start = end + delimiter.length();
      end = findPartEnd(text, delimiter, start);
    }
    return skippedCount == 0 ? text.substring(start, end) : "";
  }

  private static int countParts(String text, String delimiter) {
    int count = 1;
    for (int end = findPartEnd(text, delimiter, 0); end < text.length(); count++) {
      end = findPartEnd(text, delimiter, end + delimiter.length());
    }
    return count;
  }

  private static int findPartEnd(String text, String delimiter, int start) {
    int end = delimiter.isEmpty() ? -1 : Strings.findSubstring(text, delimiter, start);
    return end < 0 ? text.length() : end;
  }

  private static String replace(String text, String target, String replacement) {
    if (target.isEmpty()) {
      return text;
    }
    StringBuilder result = new StringBuilder();
    int start = 0;
    long insertedLength = 0;
    for (int end;
        (end = Strings.findSubstring(text, target, start)) >= 0;
        start = end + target.length()) {
      insertedLength += replacement.length();
      if (replacement.length() > target.length()) {
        Strings.checkLength(insertedLength);
      }
      result.append(text, start, end).append(replacement);
    }
    return start == 0 ? text : result.append(text, start, text.length()).toString();
  }

  private static String translate(String text, String from, String to) {
    StringBuilder result = new StringBuilder();
    for (int codePoint : text.codePoints().toArray()) {
      String character = Character.toString(codePoint);
      TimeSlice.chargeWork(1L + from.length() + to.length());
      int position = findPosition(from, character);
      result.append(position == 0 ? character : Strings.slice(to, position - 1L, position));
    }
    return result.toString();
  }

  private static String repeat(String text, int count) {
    Strings.checkLength((long) text.length() * count);
    return text.repeat(Math.max(0, count));
  }

  private static String createPadding(Arguments row) {
    long missing = row.getLong(1) - Strings.getLength(row.getString(0));
    String fill = row.getString(2, " ");
    if (missing <= 0 || fill.isEmpty()) {
      return "";
    }
    return Strings.slice(
        repeat(fill, Math.ceilDiv((int) missing, Strings.getLength(fill))), 0, missing);
  }

  private static String createCharacter(int codePoint) {
    if (codePoint < 0) {
      throw Errors.createInvalidParameter("character number must be positive");
    }
    if (codePoint == 0
        || !Character.isValidCodePoint(codePoint)
        || Character.getType(codePoint) == Character.SURROGATE) {
      throw new TrivetException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "requested character not valid for encoding: " + codePoint);
    }
    return Character.toString(codePoint);
  }

  private static String computeMd5(String text) {
    try {
      return HexFormat.of()
          .formatHex(MessageDigest.getInstance("MD5").digest(text.getBytes(UTF_8)));
    } catch (NoSuchAlgorithmException exception) {
      throw new IllegalStateException("this JDK has no MD5", exception);
    }
  }
}
