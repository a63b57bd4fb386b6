package dev.trivet.benchmark.chart;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;

class ChartTableTest {
  @Test
  void readsOneSeriesForEachColumn() {
    Chart.Bars bars =
        ChartTable.parseBars(List.of("Times\told\tnew", "q1\t2\t1.5", "", "q2\t4\t3"), "s");
    assertThat(bars.categories()).containsExactly("q1", "q2");
    assertThat(bars.series())
        .containsExactly(
            new Chart.Series("old", List.of(2.0, 4.0)), new Chart.Series("new", List.of(1.5, 3.0)));
  }

  @Test
  void namesTheFieldThatIsMissing() {
    assertThatThrownBy(() -> ChartTable.parseBars(List.of("Times\told\tnew", "q1\t2"), "s"))
        .hasMessage("field 3 of row \"q1\" is not a number");
  }
}
