package dev.trivet.loader;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BatchReader;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.Vector;
import dev.trivet.columnar.VectorBuilder;
import dev.trivet.expression.Constants;
import dev.trivet.expression.TextFormat;
import dev.trivet.plan.Expression.Constant;
import dev.trivet.storage.TableLayout.ColumnLayout;
import java.io.IOException;
import java.net.URLDecoder;
import java.nio.file.Path;
import java.time.ZoneOffset;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The {@code column=value} directories above a file. Spark, Hive and pyarrow store a partition
 * column only there.
 */
record PartitionValues(Map<String, String> valuesByName) {
  private static final String NULL_TEXT = "__HIVE_DEFAULT_PARTITION__";

  static PartitionValues parse(Path file) {
    Map<String, String> values = new LinkedHashMap<>();
    for (int index = 0; index < file.getNameCount() - 1; index++) {
      String[] parts = file.getName(index).toString().split("=", 2);
      if (parts.length == 2) {
        values.put(ColumnMatcher.normalizeName(parts[0]), parts[1]);
      }
    }
    return new PartitionValues(values);
  }

  /** Returns the partition columns of the first of {@code files}, with types that fit all. */
  static List<ColumnLayout> inferColumns(List<PartitionValues> files) {
    return files.getFirst().valuesByName.keySet().stream()
        .map(name -> new ColumnLayout(name, inferType(name, files), false))
        .toList();
  }

  boolean hasValue(ColumnLayout column) {
    return valuesByName.containsKey(ColumnMatcher.normalizeName(column.name()));
  }

  /** Returns the splits of {@code file}, in which the columns that it lacks have these values. */
  List<DataFile.Split> createSplits(DataFile file, List<ColumnLayout> columns) throws IOException {
    // The writer checks NOT NULL once the values are filled in.
    List<ColumnLayout> fileColumns =
        columns.stream()
            .map(
                column ->
                    hasValue(column)
                        ? new ColumnLayout(column.name(), column.type(), false)
                        : column)
            .toList();
    return file.createSplits(fileColumns).stream().map(split -> fillSplit(split, columns)).toList();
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
            split.file(),
            split.sizeBytes(),
            split.absentColumns().stream().filter(index -> !values.containsKey(index)).toList(),
            () -> new FilledReader(split.opener().call(), values));
  }

  private Constant parseValue(ColumnLayout column) {
    String text = valuesByName.getOrDefault(ColumnMatcher.normalizeName(column.name()), NULL_TEXT);
    return text.equals(NULL_TEXT)
        ? Constant.ofNull(column.type())
        : new TextFormat(column.type(), ZoneOffset.UTC)
            .parse(URLDecoder.decode(text.replace("+", "%2B"), UTF_8));
  }

  private static DataType inferType(String name, List<PartitionValues> files) {
    List<String> texts =
        files.stream()
            .map(file -> file.valuesByName.getOrDefault(name, NULL_TEXT))
            .filter(text -> !text.equals(NULL_TEXT))
            .toList();
    if (texts.stream().allMatch(text -> text.matches("0|-?[1-9]\\d{0,17}"))) {
      return DataType.BIGINT;
    }
    return texts.stream().allMatch(text -> text.matches("\\d{4}-\\d\\d-\\d\\d"))
        ? DataType.DATE
        : DataType.TEXT;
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
