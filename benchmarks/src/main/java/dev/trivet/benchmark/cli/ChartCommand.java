package dev.trivet.benchmark.cli;

import dev.trivet.benchmark.chart.Chart;
import dev.trivet.benchmark.chart.ChartTable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code trivet benchmark chart}. */
@Command(
    name = "chart",
    description = "Draw the times of several runs or engines side by side, as an SVG bar chart.",
    footer = {"", "Example:", "  trivet benchmark chart --output times.svg docs/figures/*.tsv"})
@SuppressWarnings("NullAway.Init") // picocli sets the annotated fields.
final class ChartCommand implements Callable<Integer> {
  @Option(names = "--output", required = true, paramLabel = "FILE", description = "The SVG file.")
  Path output;

  @Parameters(
      arity = "1..*",
      paramLabel = "TABLE",
      description =
          "A tab-separated file for each panel: the title and the series' names, then a query and its seconds on each line.")
  List<Path> tables;

  @Override
  public Integer call() throws IOException {
    List<Chart> panels = new ArrayList<>();
    for (Path table : tables) {
      panels.add(ChartTable.parseBars(Files.readAllLines(table), "seconds"));
    }
    Chart.writeSvg(output, panels);
    return 0;
  }
}
