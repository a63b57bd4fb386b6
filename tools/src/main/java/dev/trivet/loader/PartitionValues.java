package dev.trivet.loader;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BatchReader;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.columnar.Vector;
import dev.trivet.columnar.VectorBuilder;
import dev.trivet.copy.FieldParser;
import dev.trivet.copy.ValueErrors;
import dev.trivet.expression.value.Constants;
import dev.trivet.plan.Expression.Constant;
import dev.trivet.storage.table.TableLayout.ColumnLayout;
import java.io.IOException;
import java.net.URLDecoder;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The {@code column=value} directories above a file. Spark, Hive and pyarrow store a partition
 * column only there.
 */
record PartitionValues(Map<String, String> valuesByName, FieldParsers parsers) {
  private static final String NULL_TEXT = "__HIVE_DEFAULT_PARTITION__";
  private static final String LOCATION = "partition directory";

  static PartitionValues parse(Path file, FieldParsers parsers) {
    return new PartitionValues(parseDirectories(file, file.normalize().getNameCount()), parsers);
  }

  /**
   * Throws if the files have a partition column that is not among {@code columns}. A directory that
   * the user has named, and that is the same for all files, may be no partition: it gives a notice.
   */
  static void checkColumnsExist(
      List<ListedFile> files, List<ColumnLayout> columns, LoadListener listener) {
    List<String> names =
        columns.stream().map(column -> ColumnMatcher.normalizeName(column.name())).toList();
    Map<String, String> ignoredValues = new LinkedHashMap<>();
    for (ListedFile file : files) {
      Path path = file.path();
      Map<String, String> belowArgument =
          parseDirectories(path, path.getNameCount() - file.argument().getNameCount());
      Map<String, String> unknownValues = parseDirectories(path, path.normalize().getNameCount());
      unknownValues.keySet().removeIf(names::contains);
      unknownValues.forEach(
          (name, value) -> {
            if (belowArgument.containsKey(name)
                || !value.equals(ignoredValues.computeIfAbsent(name, _ -> value))) {
              throw new TrivetException(
                  SqlState.UNDEFINED_COLUMN,
                  "%s: partition column \"%s\" is not among the table's columns %s; --skip-unknown-columns ignores it"
                      .formatted(path, name, names));
            }
          });
    }
    ignoredValues.forEach(
        (name, value) ->
            listener.reportNotice(
                "directory \"%s=%s\" names no column of the table, so its value is not loaded"
                    .formatted(name, value)));
  }

  /** Returns the encoded values of the directories among the last {@code nameCount} of a path. */
  private static Map<String, String> parseDirectories(Path file, int nameCount) {
    // A URI decodes the name's bytes as UTF-8. Path.toString() follows the locale, which may be C.
    String[] names = file.normalize().toUri().getPath().split("/", -1);
    Map<String, String> values = new LinkedHashMap<>();
    for (int index = names.length - nameCount; index < names.length - 1; index++) {
      String[] parts = names[index].split("=", 2);
      if (parts.length == 2 && !parts[0].isBlank()) {
        values.put(ColumnMatcher.normalizeName(decodePercent(parts[0])), parts[1]);
      }
    }
    return values;
  }

  /** A plus sign, and a percent sign without two hexadecimal digits, stand for themselves. */
  private static String decodePercent(String text) {
    return URLDecoder.decode(
        text.replaceAll("%(?!\\p{XDigit}{2})", "%25").replace("+", "%2B"), UTF_8);
  }

  /** Returns the evidence of {@code file}, and these values for the columns that it lacks. */
  Map<String, TypeInference> inferTypes(DataFile file, List<ColumnLayout> columns)
      throws IOException {
    Map<String, TypeInference> inferences = new HashMap<>();
    for (String name : valuesByName.keySet()) {
      TypeInference inference = new TypeInference(parsers);
      String text = getText(name);
      if (text != null) {
        inference.addText(
            text,
            error ->
                ValueErrors.createInvalidValue(file.path() + ": " + LOCATION, name, text, error));
      }
      inferences.put(name, inference);
    }
    inferences.putAll(file.inferTypes(columns));
    return inferences;
  }

  boolean hasValue(ColumnLayout column) {
    return valuesByName.containsKey(ColumnMatcher.normalizeName(column.name()));
  }

  /** Returns the splits of {@code file}, in which the columns that it lacks have these values. */
  List<DataFile.Split> createSplits(
      DataFile file, List<ColumnLayout> columns, Set<Integer> defaultIndexes) throws IOException {
    Set<Integer> filledIndexes =
        IntStream.range(0, columns.size())
            .filter(index -> defaultIndexes.contains(index) || hasValue(columns.get(index)))
            .boxed()
            .collect(Collectors.toSet());
    return file.createSplits(columns, filledIndexes).stream()
        .map(split -> fillSplit(split, columns))
        .toList();
  }

  private DataFile.Split fillSplit(DataFile.Split split, List<ColumnLayout> columns) {
    Map<Integer, Constant> values = new HashMap<>();
    for (int index : split.absentColumns()) {
      if (hasValue(columns.get(index))) {
        values.put(index, parseValue(columns.get(index)));
      }
    }
    return values.isEmpty()
        ? split
        : new DataFile.Split(
            split.name(),
            split.sizeBytes(),
            split.readerBytes(),
            split.absentColumns().stream().filter(index -> !values.containsKey(index)).toList(),
            () -> new FilledReader(split.opener().call(), values));
  }

  private Constant parseValue(ColumnLayout column) {
    String text = getText(ColumnMatcher.normalizeName(column.name()));
    FieldParser parser = parsers.create(column);
    parsers
        .guard()
        .getEvidence(column.name(), parsers.fileHasDecimalPoint())
        .recordPartitionValue();
    byte[] data = text == null ? new byte[0] : text.getBytes(UTF_8);
    if (text == null || parser.isNull(data, 0, data.length)) {
      if (column.notNull()) {
        throw ValueErrors.createNullViolation(LOCATION, column.name());
      }
      return Constant.ofNull(column.type());
    }
    VectorBuilder builder = VectorBuilder.create(column.type());
    try {
      parser.parse(data, 0, data.length, builder);
    } catch (TrivetException error) {
      throw ValueErrors.createInvalidValue(LOCATION, column.name(), text, error);
    }
    return Constants.fromVector(column.type(), builder.build(), 0);
  }

  private @Nullable String getText(String name) {
    String encoded = valuesByName.getOrDefault(name, NULL_TEXT);
    String text = decodePercent(encoded);
    if (decodePercent(encoded.replaceAll("(?i)%EF%BF%BD", "")).contains("\uFFFD")) {
      throw new TrivetException(
          SqlState.CHARACTER_NOT_IN_REPERTOIRE,
          "%s \"%s=%s\" is not valid UTF-8".formatted(LOCATION, name, encoded));
    }
    boolean isNull =
        text.equals(NULL_TEXT) || (!text.isEmpty() && text.equals(parsers.options().nullText()));
    return isNull ? null : text;
  }

  private record FilledReader(BatchReader rows, Map<Integer, Constant> valuesByColumn)
      implements BatchReader {
    @Override
    public @Nullable Batch read() {
      Batch batch = rows.read();
      if (batch == null) {
        return null;
      }
      Vector[] vectors = batch.columns().clone();
      valuesByColumn.forEach(
          (column, value) -> {
            VectorBuilder builder = VectorBuilder.create(value.type());
            builder.appendRows(
                Constants.toVector(value), new int[batch.rowCount()], 0, batch.rowCount());
            vectors[column] = builder.build();
          });
      return new Batch(batch.rowCount(), vectors);
    }

    @Override
    public void close() {
      rows.close();
    }
  }
}
