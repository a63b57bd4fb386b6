package dev.trivet.coordinator.membership;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.io.control.NodeRates;
import dev.trivet.io.control.NodeResource;
import dev.trivet.node.NodeAddress;
import dev.trivet.node.NodeMessages.ProbeRate;
import dev.trivet.node.NodeState;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Simulated workers report a link rate in heartbeats, and a probe measures the true one. */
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
  private final List<String> peerIds = new ArrayList<>();
  private final Random random = new Random(1140);

  /** The standard deviation of the natural logarithm of a measured rate. */
  private double noiseDeviation;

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
    addWorkers(5);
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

  /** At 1.7, a third of the pairs of probes differ by over 10 times, as in bug 1140. */
  @ParameterizedTest
  @ValueSource(doubles = {0.3, 0.7, 1.7})
  void noiseDegradesNoWorkerAndCausesFewProbes(double deviation) {
    addWorkers(240);
    noiseDeviation = deviation;
    runNoisyLoad(600);
    assertThat(probeCount).as("probes of one second").isLessThan(240 * 600 / 50);
  }

  @ParameterizedTest
  @CsvSource({"0.1, 25", "0.3, 5", "0.7, 1"})
  void slowdownBeyondTheNoiseIsDetected(double deviation, double rate) {
    addWorkers(240);
    noiseDeviation = deviation;
    runNoisyLoad(120);
    subject.setRate(rate);
    runNoisyLoad(60);
    assertThat(subject.isDegraded).isTrue();
  }

  @Test
  void unconfirmedSuspicionDoesNotDelayALargerSlowdown() {
    workers.get("w4").reportedRate = 30;
    advanceSeconds(1);
    degradeSubject();
  }

  @Test
  void slowRackIsProbedInGroupsWithDistinctPeers() {
    addWorkers(240);
    workers.values().stream().limit(20).forEach(worker -> worker.setRate(1));
    detector.updateVerdicts();
    assertThat(peerIds).hasSize(10).doesNotHaveDuplicates();
    advanceSeconds(2);
    assertThat(listWorkers()).filteredOn(WorkerStatus::isDegraded).hasSize(20);
  }

  @Test
  void workerThatIsSlowByItsProfileIsRarelyProbed() {
    subject.calibratedRate = 30;
    subject.setRate(30);
    runNoisyLoad(3600);
    assertThat(probeCount).isBetween(10, 20);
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

  private CompletableFuture<Double> probeWorker(String nodeId, ProbeRate request) {
    assertThat(request.linkPeerId()).isNotNull().isNotEqualTo(nodeId);
    probeCount++;
    peerIds.add(request.linkPeerId());
    SimulatedWorker worker = workers.get(nodeId);
    double rate = addNoise(worker.trueRate);
    if (request.mayRaiseRate()) {
      worker.reportedRate = Math.max(worker.reportedRate, rate);
    }
    return worker.failsProbes
        ? CompletableFuture.failedFuture(new IOException("disconnected"))
        : CompletableFuture.completedFuture(rate);
  }

  private double addNoise(double rate) {
    return rate * Math.exp(noiseDeviation * random.nextGaussian());
  }

  private void addWorkers(int totalCount) {
    for (int i = 0; i < totalCount; i++) {
      workers.computeIfAbsent("w" + i, _ -> new SimulatedWorker()).incarnation = i;
    }
  }

  /** Queries end all the time, and real work gives each worker a noisy sample every 10 s. */
  private void runNoisyLoad(int seconds) {
    for (int second = 0; second < seconds; second++) {
      for (SimulatedWorker worker : workers.values()) {
        worker.reportedRate =
            random.nextInt(10) == 0 ? addNoise(worker.trueRate) : worker.reportedRate;
      }
      detector.requestRefresh();
      advanceSeconds(1);
      assertThat(workers.values()).noneMatch(worker -> worker.isDegraded && worker.trueRate == 100);
    }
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
