package dev.trivet.benchmark.chart;

import dev.trivet.benchmark.chart.Chart.Bars;
import dev.trivet.benchmark.chart.Chart.Lines;
import dev.trivet.benchmark.chart.Chart.Series;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.List;
import java.util.stream.Stream;

/** Renders one {@link Chart} as an SVG group. */
final class PanelRenderer {
  static final int WIDTH = 760;
  static final int HEIGHT = 260;

  private static final int LEFT = 64;
  private static final int RIGHT = 580;
  private static final int TOP = 32;
  private static final int BOTTOM = 216;
  private static final int LEGEND_ROW_HEIGHT = 17;

  /** The Okabe-Ito palette, which readers with color blindness can distinguish. */
  private static final List<String> COLORS =
      List.of("#0072b2", "#e69f00", "#009e73", "#d55e00", "#cc79a7", "#56b4e9", "#000", "#999");

  /** Ticks at 1, 2 or 5 times a power of ten, from 0 to at least the largest value. */
  private record Axis(double step, int stepCount) {
    static Axis fitValues(Stream<Double> values) {
      double maximum =
          values.filter(v -> Double.isFinite(v) && v > 0).max(Double::compare).orElse(1.0);
      double power = Math.pow(10, Math.floor(Math.log10(maximum / 6)));
      double step =
          Stream.of(1, 2, 5).filter(m -> m * power * 6 >= maximum).findFirst().orElse(10) * power;
      return new Axis(step, (int) Math.ceil(maximum / step));
    }

    int toPixel(double value, int startPixel, int endPixel) {
      return (int) Math.round(startPixel + value / (step * stepCount) * (endPixel - startPixel));
    }

    String formatTick(int index) {
      return new BigDecimal(step * index, new MathContext(3)).stripTrailingZeros().toPlainString();
    }
  }

  private final Chart chart;
  private final Axis yAxis;
  private final StringBuilder svg = new StringBuilder();

  PanelRenderer(Chart chart) {
    this.chart = chart;
    yAxis = Axis.fitValues(chart.series().stream().flatMap(series -> series.values().stream()));
  }

  String renderPanel(int panelIndex) {
    svg.append("<g transform=\"translate(0 %d)\">\n".formatted(panelIndex * HEIGHT));
    addText(LEFT, TOP - 14, "font-weight=\"bold\"", chart.title());
    addYAxis();
    switch (chart) {
      case Lines lines -> addLines(lines);
      case Bars bars -> addBars(bars);
    }
    for (int i = 0; i < chart.series().size(); i++) {
      addRectangle(RIGHT + 16, TOP + i * LEGEND_ROW_HEIGHT, 10, 10, getColor(i));
      addText(RIGHT + 31, TOP + i * LEGEND_ROW_HEIGHT + 10, "", chart.series().get(i).name());
    }
    return svg + "</g>\n";
  }

  private void addYAxis() {
    for (int i = 0; i <= yAxis.stepCount; i++) {
      int y = toY(yAxis.step * i);
      addRectangle(LEFT, y, RIGHT - LEFT, 1, "#ddd");
      addText(LEFT - 6, y + 4, "text-anchor=\"end\"", yAxis.formatTick(i));
    }
    addText(
        -(TOP + BOTTOM) / 2,
        16,
        "transform=\"rotate(-90)\" text-anchor=\"middle\"",
        chart.yLabel());
  }

  private void addLines(Lines lines) {
    Axis xAxis = Axis.fitValues(lines.xValues().stream());
    for (int i = 0; i <= xAxis.stepCount; i++) {
      addCenteredText(xAxis.toPixel(xAxis.step * i, LEFT, RIGHT), BOTTOM + 16, xAxis.formatTick(i));
    }
    addCenteredText((LEFT + RIGHT) / 2, BOTTOM + 34, lines.xLabel());
    for (int i = 0; i < lines.series().size(); i++) {
      svg.append(
          "<path fill=\"none\" stroke=\"%s\" stroke-width=\"1.5\" stroke-linecap=\"round\" d=\"%s\"/>\n"
              .formatted(getColor(i), formatPath(lines.xValues(), xAxis, lines.series().get(i))));
    }
  }

  /** Each subpath starts with a segment of length 0, so that an isolated point is visible. */
  private String formatPath(List<Double> xValues, Axis xAxis, Series series) {
    StringBuilder path = new StringBuilder();
    List<Double> values = series.values();
    for (int i = 0; i < values.size(); i++) {
      if (Double.isFinite(values.get(i))) {
        boolean isConnected = i > 0 && Double.isFinite(values.get(i - 1));
        String point = xAxis.toPixel(xValues.get(i), LEFT, RIGHT) + " " + toY(values.get(i));
        path.append(isConnected ? "L" + point : "M" + point + "h0");
      }
    }
    return path.toString();
  }

  private void addBars(Bars bars) {
    int categoryCount = bars.categories().size();
    for (int category = 0; category < categoryCount; category++) {
      int groupWidth = (RIGHT - LEFT) / categoryCount;
      int center = LEFT + (RIGHT - LEFT) * (2 * category + 1) / (2 * categoryCount);
      int barWidth = Math.max(1, groupWidth * 4 / 5 / Math.max(1, bars.series().size()));
      addCenteredText(center, BOTTOM + 16, bars.categories().get(category));
      for (int i = 0; i < bars.series().size(); i++) {
        double value = bars.series().get(i).values().get(category);
        if (Double.isFinite(value)) {
          int x = center + barWidth * (2 * i - bars.series().size()) / 2;
          addRectangle(x, toY(value), barWidth, BOTTOM - toY(value), getColor(i));
        }
      }
    }
  }

  private int toY(double value) {
    return yAxis.toPixel(Math.max(0, value), BOTTOM, TOP);
  }

  private void addRectangle(int x, int y, int width, int height, String color) {
    svg.append(
        "<path d=\"M%d %dh%dv%dh%dz\" fill=\"%s\"/>\n"
            .formatted(x, y, width, height, -width, color));
  }

  private void addCenteredText(int x, int y, String text) {
    addText(x, y, "text-anchor=\"middle\"", text);
  }

  private void addText(int x, int y, String attributes, String text) {
    String escaped = text.replace("&", "&amp;").replace("<", "&lt;");
    svg.append("<text x=\"%d\" y=\"%d\" %s>%s</text>\n".formatted(x, y, attributes, escaped));
  }

  private static String getColor(int seriesIndex) {
    return COLORS.get(seriesIndex % COLORS.size());
  }
}
