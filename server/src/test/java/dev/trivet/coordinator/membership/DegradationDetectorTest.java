package dev.trivet.coordinator.membership;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.io.control.NodeRates;
import dev.trivet.io.control.NodeResource;
import dev.trivet.node.NodeAddress;
import dev.trivet.node.NodeMessages.ProbeRates;
import dev.trivet.node.NodeState;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Simulated workers report a link rate in heartbeats, and a probe replaces it by the true one. */
class DegradationDetectorTest {
  private static final class SimulatedWorker {
    long incarnation;
    double calibratedRate = 100;
    double reportedRate = 100;
    double trueRate = 100;
    boolean isDegraded;
    boolean failsProbes;

    NodeRates getRates() {
      return new NodeRates(List.of(1.0), reportedRate, 1)
          .withSlowedResources(
              reportedRate < 0.6 * calibratedRate ? Set.of(NodeResource.LINK) : Set.of());
    }

    void setRate(double rate) {
      reportedRate = rate;
      trueRate = rate;
    }
  }

  private final Map<String, SimulatedWorker> workers = new TreeMap<>();
  private long nowNanos;
  private int probeCount;
  private final DegradationDetector detector =
      new DegradationDetector(
          this::listWorkers,
          new RateProber(this::probeWorker),
          (worker, _, isDegraded) -> workers.get(worker.getNodeId()).isDegraded = isDegraded,
          () -> nowNanos);
  private final SimulatedWorker subject;

  DegradationDetectorTest() {
    for (int i = 0; i < 5; i++) {
      workers.computeIfAbsent("w" + i, _ -> new SimulatedWorker()).incarnation = i;
    }
    subject = workers.get("w0");
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "healthy, 100, 100, 100, 100, 100, false, 0",
    "at half the rate, 100, 50, 50, 100, 100, false, 0",
    "slow by its profile, 5, 5, 5, 100, 100, false, 0",
    "all have slowed, 100, 5, 5, 5, 5, false, 0",
    "all have slowed but only one has noticed, 100, 5, 5, 100, 5, false, 3",
    "a wrong sample, 100, 5, 100, 100, 100, false, 3",
    "at a quarter, 100, 25, 25, 100, 100, true, 9",
    "at a hundredth, 100, 1, 1, 100, 100, true, 3",
  })
  void classifiesCase(
      String name,
      double calibratedRate,
      double reportedRate,
      double trueRate,
      double peerReportedRate,
      double peerTrueRate,
      boolean isDegraded,
      int expectedProbeCount) {
    for (SimulatedWorker worker : workers.values()) {
      worker.reportedRate = peerReportedRate;
      worker.trueRate = peerTrueRate;
    }
    subject.calibratedRate = calibratedRate;
    subject.reportedRate = reportedRate;
    subject.trueRate = trueRate;
    detector.updateVerdicts();
    assertThat(listWorkers())
        .as(name)
        .filteredOn(WorkerStatus::isDegraded)
        .hasSize(isDegraded ? 1 : 0);
    assertThat(probeCount).isEqualTo(expectedProbeCount);
  }

  @Test
  void recoveryNeedsAHigherRateThanDegradation() {
    degradeSubject();
    subject.trueRate = 50;
    advanceSeconds(20);
    assertThat(subject.isDegraded).isTrue();
    subject.trueRate = 90;
    advanceSeconds(7);
    assertThat(subject.isDegraded).isFalse();
  }

  /** A probe of one worker borrows the resources of its idle neighbors. */
  @Test
  void recoveryIsComparedWithControls() {
    degradeSubject();
    workers.values().forEach(worker -> worker.trueRate = 400);
    subject.trueRate = 100;
    probeCount = 0;
    advanceSeconds(120);
    assertThat(subject.isDegraded).isTrue();
    assertThat(probeCount).isLessThan(20);
  }

  @Test
  void workerThatIsSlowByItsProfileRecoversAtItsOwnRate() {
    subject.calibratedRate = 30;
    degradeSubject();
    subject.trueRate = 30;
    advanceSeconds(7);
    assertThat(subject.isDegraded).isFalse();
  }

  @Test
  void restartDoesNotHideDegradation() {
    degradeSubject();
    subject.incarnation = 99;
    subject.calibratedRate = subject.trueRate;
    advanceSeconds(20);
    assertThat(subject.isDegraded).isTrue();
  }

  @Test
  void failedControlPostponesTheVerdict() {
    workers.get("w1").failsProbes = true;
    subject.setRate(1);
    advanceSeconds(1);
    assertThat(subject.isDegraded).isFalse();
    workers.remove("w1");
    advanceSeconds(6);
    assertThat(subject.isDegraded).isTrue();
  }

  private void degradeSubject() {
    subject.setRate(1);
    advanceSeconds(1);
    assertThat(subject.isDegraded).isTrue();
  }

  private void advanceSeconds(int seconds) {
    for (int i = 0; i < seconds; i++) {
      nowNanos += 1_000_000_000L;
      detector.updateVerdicts();
    }
  }

  private CompletableFuture<NodeRates> probeWorker(String nodeId, ProbeRates request) {
    assertThat(request.linkPeerId()).isNotNull().isNotEqualTo(nodeId);
    probeCount++;
    SimulatedWorker worker = workers.get(nodeId);
    worker.reportedRate = worker.trueRate;
    return worker.failsProbes
        ? CompletableFuture.failedFuture(new IOException("disconnected"))
        : CompletableFuture.completedFuture(worker.getRates());
  }

  private List<WorkerStatus> listWorkers() {
    return workers.keySet().stream()
        .map(nodeId -> createStatus(nodeId, workers.get(nodeId)))
        .toList();
  }

  private static WorkerStatus createStatus(String nodeId, SimulatedWorker worker) {
    return new WorkerStatus(
        new NodeAddress(nodeId, "host", 1),
        worker.incarnation,
        false,
        NodeState.READY,
        1,
        1,
        1,
        worker.getRates(),
        worker.isDegraded ? Set.of(NodeResource.LINK) : Set.of());
  }
}
