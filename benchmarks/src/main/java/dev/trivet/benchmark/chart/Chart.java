package dev.trivet.benchmark.chart;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;

/** One panel with a linear vertical axis that starts at 0. Values that are not finite are gaps. */
public sealed interface Chart {
  String title();

  String yLabel();

  List<Series> series();

  /** The values of one legend entry, one for each x value or category. */
  record Series(String name, List<Double> values) {}

  /** One line for each series, over a linear horizontal axis that starts at 0. */
  record Lines(
      String title, String xLabel, String yLabel, List<Double> xValues, List<Series> series)
      implements Chart {
    public Lines {
      checkLengths(series, xValues.size());
    }
  }

  /** For each category, one bar of each series. */
  record Bars(String title, String yLabel, List<String> categories, List<Series> series)
      implements Chart {
    public Bars {
      checkLengths(series, categories.size());
    }
  }

  /** Writes {@code panels}, stacked vertically, as one SVG file. Creates its directory. */
  static void writeSvg(Path file, List<? extends Chart> panels) throws IOException {
    StringBuilder svg =
        new StringBuilder(
            """
            <svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 %d %d" font-family="sans-serif" font-size="12">
            <rect width="100%%" height="100%%" fill="white"/>
            """
                .formatted(PanelRenderer.WIDTH, PanelRenderer.HEIGHT * panels.size()));
    IntStream.range(0, panels.size())
        .forEach(index -> svg.append(new PanelRenderer(panels.get(index)).renderPanel(index)));
    Files.createDirectories(file.toAbsolutePath().getParent());
    Files.writeString(file, svg + "</svg>\n");
  }

  private static void checkLengths(List<Series> series, int expectedCount) {
    for (Series entry : series) {
      if (entry.values.size() != expectedCount) {
        throw new IllegalArgumentException(
            "series %s has %d values; expected %d"
                .formatted(entry.name, entry.values.size(), expectedCount));
      }
    }
  }
}
