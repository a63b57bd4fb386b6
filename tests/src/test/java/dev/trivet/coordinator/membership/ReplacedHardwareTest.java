package dev.trivet.coordinator.membership;

import static dev.trivet.knownbugs.ExpectedFailure.assertBugShows;
import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.io.control.NodeRates;
import dev.trivet.io.control.NodeResource;
import dev.trivet.node.NodeAddress;
import dev.trivet.node.NodeState;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One of four simulated workers is degraded, and then restarts on a slower but healthy link. */
class ReplacedHardwareTest {
  private static final String SUBJECT_ID = "subject";
  private static final double PEER_RATE = 100;

  private double subjectRate;
  private boolean hasRestarted;
  private boolean isDegraded;
  private long nowNanos;
  private final DegradationDetector detector =
      new DegradationDetector(
          () -> Stream.of(SUBJECT_ID, "a", "b", "c").map(this::createStatus).toList(),
          new RateProber((nodeId, _) -> CompletableFuture.completedFuture(getRate(nodeId))),
          (_, _, verdict) -> isDegraded = verdict,
          () -> nowNanos);

  @Test
  void workerRecoversAtTheRateOfItsNewHardware() {
    restartDegradedWorker(1, 30);
    assertThat(isDegraded).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"1, 1", "1, 5", "8, 12"})
  void restartNearTheDegradedRateOrAtAVeryLowOneKeepsTheVerdict(
      double degradedRate, double calibratedRate) {
    restartDegradedWorker(degradedRate, calibratedRate);
    assertThat(isDegraded).isTrue();
  }

  @Test
  void laterRateIsNotTakenForACalibration() {
    restartDegradedWorker(1, 1);
    runAtRate(30);
    assertThat(isDegraded).isTrue();
  }

  @Test
  void workerRecoversOnHardwareAsSlowAsTheDegradedOne() {
    restartDegradedWorker(25, 30);
    assertBugShows(2321, "isDegraded", () -> assertThat(isDegraded).as("isDegraded").isFalse());
  }

  private void restartDegradedWorker(double degradedRate, double calibratedRate) {
    runAtRate(degradedRate);
    assertThat(isDegraded).isTrue();
    hasRestarted = true;
    runAtRate(calibratedRate);
  }

  private void runAtRate(double rate) {
    subjectRate = rate;
    for (int minute = 0; minute < 24 * 60; minute++) {
      nowNanos += Duration.ofMinutes(1).toNanos();
      detector.updateVerdicts();
    }
  }

  private double getRate(String nodeId) {
    return nodeId.equals(SUBJECT_ID) ? subjectRate : PEER_RATE;
  }

  private WorkerStatus createStatus(String nodeId) {
    boolean isSubject = nodeId.equals(SUBJECT_ID);
    Set<NodeResource> link = Set.of(NodeResource.LINK);
    return new WorkerStatus(
        new NodeAddress(nodeId, "host", 1),
        nodeId.hashCode() + (isSubject && hasRestarted ? 1 : 0),
        false,
        NodeState.READY,
        1,
        1,
        1,
        new NodeRates(List.of(1.0), getRate(nodeId), 1)
            .withSlowedResources(isSubject && !hasRestarted ? link : Set.of()),
        isSubject && isDegraded ? link : Set.of());
  }
}
