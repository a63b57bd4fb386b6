package dev.trivet.benchmark;

import dev.trivet.benchmark.Workload.Table;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The tables of a workload's {@code schema.sql}. */
final class SchemaFile {
  private static final Pattern CREATE_TABLE =
      Pattern.compile(
          "(?:^-- slices per scale factor: (\\d+(?:\\.\\d+)?)\\R)?"
              + "^CREATE TABLE (\\w+) \\(([^;]*?)\\)\\s+DISTRIBUTED ([^;]+);",
          Pattern.MULTILINE);

  private final Map<Table, Double> slicesPerScaleFactor = new LinkedHashMap<>();

  SchemaFile(Path workloadDirectory) {
    Path schema = workloadDirectory.resolve("schema.sql");
    Matcher match = CREATE_TABLE.matcher(WorkloadFiles.readSql(schema));
    while (match.find()) {
      slicesPerScaleFactor.put(
          new Table(match.group(2), match.group(3), match.group(4)),
          match.group(1) == null ? 0 : Double.parseDouble(match.group(1)));
    }
    if (slicesPerScaleFactor.isEmpty()) {
      throw new TrivetException(
          SqlState.INVALID_PARAMETER_VALUE,
          schema + " has no statement of the form CREATE TABLE name (...) DISTRIBUTED ...;");
    }
  }

  List<Table> getTables() {
    return List.copyOf(slicesPerScaleFactor.keySet());
  }

  /** A small dataset gets up to 8 smaller slices, so that its generation still uses many cores. */
  int getSliceCount(Table table, double scaleFactor) {
    double sliceCount = slicesPerScaleFactor.getOrDefault(table, 0.0) * scaleFactor;
    return (int) Math.ceil(Math.max(sliceCount, Math.clamp(10 * sliceCount, 1, 8)));
  }
}
