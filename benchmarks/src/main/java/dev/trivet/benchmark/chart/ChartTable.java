package dev.trivet.benchmark.chart;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import java.util.List;
import java.util.stream.IntStream;

/** Reads bars from tab-separated lines: a header, then a category and one number per series. */
public final class ChartTable {
  private ChartTable() {}

  /** Parses {@code lines}. The header's first field is the title. */
  public static Chart.Bars parseBars(List<String> lines, String yLabel) {
    List<List<String>> rows =
        lines.stream()
            .filter(line -> !line.isBlank())
            .map(line -> List.of(line.split("\t", -1)))
            .toList();
    if (rows.size() < 2 || rows.getFirst().size() < 2) {
      throw new TrivetException(
          SqlState.INVALID_PARAMETER_VALUE,
          "a table needs a header and a row, each with at least two tab-separated fields");
    }
    List<String> header = rows.getFirst();
    List<List<String>> body = rows.subList(1, rows.size());
    return new Chart.Bars(
        header.getFirst(),
        yLabel,
        body.stream().map(List::getFirst).toList(),
        IntStream.range(1, header.size())
            .mapToObj(
                index ->
                    new Chart.Series(
                        header.get(index),
                        body.stream().map(row -> parseValue(row, index)).toList()))
            .toList());
  }

  private static double parseValue(List<String> row, int index) {
    try {
      return Double.parseDouble(row.get(index));
    } catch (NumberFormatException | IndexOutOfBoundsException e) {
      throw new TrivetException(
          SqlState.INVALID_PARAMETER_VALUE,
          "field %d of row \"%s\" is not a number".formatted(index + 1, row.getFirst()),
          e);
    }
  }
}
