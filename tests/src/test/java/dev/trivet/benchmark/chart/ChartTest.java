package dev.trivet.benchmark.chart;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.trivet.benchmark.chart.Chart.Series;
import dev.trivet.benchmark.chart.UtilizationTrace.Utilization;
import dev.trivet.benchmark.chart.UtilizationTrace.WorkerTotals;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import javax.xml.parsers.DocumentBuilderFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.w3c.dom.Document;

class ChartTest {
  @Test
  void writesWellFormedPanelsWithGapsForInfiniteValues(@TempDir Path directory) throws Exception {
    List<Series> series = List.of(new Series("a < b", List.of(1.0, Double.POSITIVE_INFINITY, 4.0)));
    Path file = directory.resolve("charts/test.svg");
    Chart.writeSvg(
        file,
        List.of(
            new Chart.Lines("lines", "x", "y", List.of(0.0, 1.0, 2.0), series),
            new Chart.Bars("bars", "y", List.of("q1", "q2", "q3"), series)));

    Document svg = DocumentBuilderFactory.newInstance().newDocumentBuilder().parse(file.toFile());
    assertThat(svg.getElementsByTagName("g").getLength()).isEqualTo(2);
    assertThat(svg.getDocumentElement().getTextContent()).contains("a < b", "q3");
    assertThat(file).content().contains("d=\"M64 170h0M580 32h0\"");
  }

  @Test
  void rejectsSeriesOfAnotherLength() {
    List<Series> series = List.of(new Series("a", List.of(1.0)));
    assertThatThrownBy(() -> new Chart.Bars("bars", "y", List.of("q1", "q2"), series))
        .hasMessage("series a has 1 values; expected 2");
  }

  @Test
  void computesUtilizationAcrossMissingSamples() {
    UtilizationTrace trace =
        new UtilizationTrace(
            List.of(
                Map.of("one", createTotals(0, 1, 0)),
                Map.of("one", createTotals(10, 1, 8), "two", createTotals(10, 2, 0)),
                Map.of("two", createTotals(20, 2, 4))));

    assertThat(trace.computeMeansByDiskCount())
        .isEqualTo(Map.of(1, new Utilization(80, 40, 20), 2, new Utilization(40, 20, 10)));
  }

  private static WorkerTotals createTotals(double timeSeconds, int diskCount, double busySeconds) {
    return new WorkerTotals(
        timeSeconds, diskCount, 4, busySeconds, busySeconds / 4, busySeconds / 2, busySeconds, 0);
  }
}
