package dev.trivet.coordinator.query;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.io.control.NodeRates;
import dev.trivet.node.QueryMessages.WorkerProgress;
import dev.trivet.plan.FragmentProgress;
import dev.trivet.plan.TaskLayout;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class DiskLagDetectorTest {
  /** Worker c has half the buckets of the others. */
  private static final TaskLayout LAYOUT =
      new TaskLayout(List.of("a", "b", "c"), new int[] {0, 0, 1, 1, 2}, new int[5]);

  @Test
  void reportsADiskThatSlowsDownDuringTheAttemptOnce() {
    DiskLagDetector detector = createDetector(1000, 3000);
    assertThat(detector.findNewLaggingWorkers(createReports(1000, 1, 1), 1)).isEmpty();
    assertThat(detector.findNewLaggingWorkers(createReports(250, 2, 2), 2)).containsExactly("a");
    assertThat(detector.findNewLaggingWorkers(createReports(250, 3, 3), 3)).isEmpty();
  }

  @Test
  void ignoresASlowDiskThatIsMostlyIdle() {
    DiskLagDetector detector = createDetector(1000, 3000);
    assertThat(detector.findNewLaggingWorkers(createReports(250, 0.2, 1), 1)).isEmpty();
  }

  @Test
  void ignoresASlowDiskWhoseLinkIsNoFaster() {
    DiskLagDetector detector = createDetector(1000, 300);
    assertThat(detector.findNewLaggingWorkers(createReports(250, 1, 1), 1)).isEmpty();
  }

  @Test
  void ignoresASlowDiskThatThePlanKnewOf() {
    DiskLagDetector detector = createDetector(250, 3000);
    assertThat(detector.findNewLaggingWorkers(createReports(250, 1, 1), 1)).isEmpty();
  }

  private static DiskLagDetector createDetector(double plannedDiskRate, double linkRate) {
    NodeRates rates = new NodeRates(List.of(plannedDiskRate), linkRate, 1);
    return new DiskLagDetector(LAYOUT, Map.of("a", rates, "b", rates, "c", rates));
  }

  /** Workers b and c read at the rates that their shares assume. */
  private static Map<String, WorkerProgress> createReports(
      double rateOfA, double busySecondsOfA, int seconds) {
    long[] none = {};
    FragmentProgress counters = new FragmentProgress(none, none, none, none, none);
    return Map.of(
        "a", new WorkerProgress(counters, busySecondsOfA, rateOfA, none, false),
        "b", new WorkerProgress(counters, seconds, 1000, none, false),
        "c", new WorkerProgress(counters, seconds, 500, none, false));
  }
}
