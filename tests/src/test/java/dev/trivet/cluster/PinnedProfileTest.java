package dev.trivet.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import dev.trivet.io.cpu.CpuAffinity;
import dev.trivet.node.NodeConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Profiles whose workers have cores of their own, round trips and changing CPU speeds. */
@Timeout(300)
class PinnedProfileTest {
  private static final String SPEEDS = "[cpu_speeds]\nminimum = 0.9\ninterval_millis = 1000\n";
  private static final String SHARED_GROUP = "[[workers]]\ncount = 2\nmemory_bytes = 256_000_000\n";

  @TempDir private Path directory;

  @Test
  void workersGetDisjointCoresAndCoordinatorsTheRest() {
    ClusterLayout layout = createLayout(List.of("worker-0"));
    CoreAssignment assignment = layout.assignCores(IntStream.range(4, 36).boxed().toList());
    List<String> coreLists =
        layout.createNodes().stream()
            .map(node -> assignment.createCommandPrefix(node).getLast())
            .toList();
    assertThat(coreLists).hasSize(16).endsWith("28,29", "30,31");
    assertThat(coreLists.subList(2, 5)).containsExactly("32,33,34,35", "6,7", "8,9");
    assertThat(layout.getLaneCount(layout.createNodes().getLast())).isEqualTo(2);
    assertThat(layout.getWorkerIndex(layout.createNodes().getLast())).isEqualTo(13);
  }

  @Test
  void tooFewCoresAreRefused() {
    assertThatThrownBy(() -> createLayout(List.of()).assignCores(List.of(0, 1)))
        .hasMessageContaining("14 workers need 28 cores, but the cluster may use only 2 (0,1)");
  }

  @Test
  void incompleteProfilesAreRefused() {
    assertThatThrownBy(() -> readProfile(SPEEDS + SHARED_GROUP))
        .hasMessageContaining("a core_count in every group");
    assertThatThrownBy(() -> readProfile(SHARED_GROUP + SHARED_GROUP + "core_count = 1\n"))
        .hasMessageContaining("a core_count in every group");
    assertThatThrownBy(() -> readProfile(SPEEDS.replace("0.9", "1.5") + SHARED_GROUP))
        .hasMessageContaining("cpu_speeds.minimum = 1.5; expected a number from 0.1 to 1");
  }

  @Test
  void speedsCoverTheirRangeAndDependOnSeedAndWorker() {
    CpuSpeeds speeds = new CpuSpeeds(0.5, 3000, 1);
    DoubleSummaryStatistics statistics =
        LongStream.range(0, 10_000)
            .mapToDouble(index -> speeds.computeSpeed(3, index * 3000))
            .summaryStatistics();
    assertThat(statistics.getMin()).isBetween(0.5, 0.51);
    assertThat(statistics.getMax()).isBetween(0.99, 1.0);
    assertThat(statistics.getAverage()).isCloseTo(0.75, within(0.01));
    assertThat(speeds.computeSpeed(3, 7000))
        .isEqualTo(new CpuSpeeds(0.5, 3000, 1).computeSpeed(3, 7000))
        .isNotEqualTo(new CpuSpeeds(0.5, 3000, 2).computeSpeed(3, 7000))
        .isNotEqualTo(speeds.computeSpeed(4, 7000));
  }

  @Test
  void meanSpeedEqualsTheMeanOfEachMillisecond() {
    CpuSpeeds speeds = new CpuSpeeds(0.5, 3000, 1);
    double expected =
        LongStream.range(1234, 11_111)
            .mapToDouble(millis -> speeds.computeSpeed(2, millis))
            .average()
            .orElseThrow();
    assertThat(speeds.computeMeanSpeed(2, Instant.ofEpochMilli(1234), Instant.ofEpochMilli(11_111)))
        .isCloseTo(expected, within(1e-9));
  }

  /** Needs taskset, chrt and the privilege of real-time scheduling. */
  @Test
  @Tag("external")
  void eachWorkerAndItsThrottleRunOnTheWorkersCores()
      throws IOException, InterruptedException, ExecutionException {
    Profile profile =
        readProfile(
            "coordinator_count = 1\n"
                + SPEEDS
                + SHARED_GROUP
                + "core_count = 1\nround_trip_micros = 2000\n");
    List<Integer> cores = CpuAffinity.readCores();
    LocalCluster cluster =
        LocalCluster.start(directory.resolve("cluster"), profile, FreePorts.findBasePort());
    try {
      for (int index = 0; index < 2; index++) {
        ClusterNode worker = cluster.getWorkers().get(index);
        ProcessHandle process = worker.findProcess().orElseThrow();
        ProcessHandle throttle = findThrottle(process);
        assertThat(List.of(readCores(process), readCores(throttle)))
            .containsOnly(List.of(cores.get(index)));
        assertThat(NodeConfig.read(worker.getConfigFile()).throttles().roundTripMicros())
            .isEqualTo(2000);
        worker.kill();
        assertThat(throttle.onExit().get().isAlive()).isFalse();
      }
    } finally {
      cluster.stop();
      cluster.close();
    }
  }

  private static ProcessHandle findThrottle(ProcessHandle worker) {
    String arguments = CpuThrottle.class.getName() + "\0" + worker.pid() + "\0";
    return ProcessHandle.current()
        .children()
        .filter(child -> readCommandLine(child).contains(arguments))
        .findAny()
        .orElseThrow();
  }

  /** The JDK truncates a command line that is longer than a page. */
  private static String readCommandLine(ProcessHandle process) {
    try {
      return Files.readString(Path.of("/proc/" + process.pid() + "/cmdline"));
    } catch (IOException _) {
      return ""; // A process of another test has ended.
    }
  }

  private static List<Integer> readCores(ProcessHandle process) throws IOException {
    String prefix = "Cpus_allowed_list:";
    return Files.readAllLines(Path.of("/proc/" + process.pid() + "/status")).stream()
        .filter(line -> line.startsWith(prefix))
        .map(line -> CpuAffinity.parseCores(line.substring(prefix.length())))
        .findAny()
        .orElseThrow();
  }

  private Profile readProfile(String text) throws IOException {
    return Profile.read(Files.writeString(directory.resolve("profile.toml"), text));
  }

  private ClusterLayout createLayout(List<String> retiredNodeIds) {
    Profile profile = Profile.read(WorkloadDirectory.findProfile("eighth-14-variable"));
    return new ClusterLayout(
        new ClusterDirectory(directory),
        new ClusterSettings(profile, 7000, true, Map.of(), null, null, retiredNodeIds));
  }
}
