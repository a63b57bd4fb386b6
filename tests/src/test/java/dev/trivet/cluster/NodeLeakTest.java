package dev.trivet.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.UnixOperatingSystemMXBean;
import dev.trivet.coordinator.transaction.Transaction;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;

@Isolated
class NodeLeakTest extends LoadFixture {
  /** Threads that are shared by the JVM, or that end by themselves when idle. */
  private static final String SHARED_THREADS =
      "ForkJoinPool.*|VirtualThread.*|.*Poller|disk-sync|clock.*|globalEventExecutor.*|.*Timer.*";

  @Test
  void restartsAndAbortedLoadsLeaveNoFileThreadOrSocket() throws IOException, InterruptedException {
    Set<Thread> threadsBefore = Thread.getAllStackTraces().keySet();
    startClusterWithTable(InProcessOptions.ofWorkers(3).withCoordinatorCount(3));
    runFaults(0);
    long descriptorCount = getDescriptorCount();
    runFaults(1);
    assertLoads(0, 1);
    // Connections are dialed on demand, so the count may differ by the pairs of workers.
    InProcessCluster.waitUntil(
        "descriptors are closed", () -> getDescriptorCount() <= descriptorCount + 6);
    for (String nodeId : cluster.getWorkerIds()) {
      assertThat(listFiles(nodeId, ".*/disk-0/.*/.*"))
          .allMatch(file -> file.toString().endsWith(".data"));
    }
    cluster.close();
    for (Thread thread : listNewThreads(threadsBefore)) {
      assertThat(thread.join(Duration.ofSeconds(30))).as(thread.getName()).isTrue();
    }
  }

  private void runFaults(int loadIndex) {
    try (Transaction transaction = beginTransaction(COORDINATOR)) {
      writeRows(COORDINATOR, transaction.beginLoad(tableId, null), loadIndex);
    }
    commitLoad(loadIndex);
    for (String nodeId : cluster.getNodeIds()) {
      cluster.killNode(nodeId);
      restartNode(nodeId);
    }
    waitForExactlyTwoCopies();
  }

  private static Set<Thread> listNewThreads(Set<Thread> threadsBefore) {
    Set<Thread> threads = new HashSet<>(Thread.getAllStackTraces().keySet());
    threads.removeAll(threadsBefore);
    threads.removeIf(thread -> thread.getName().matches(SHARED_THREADS));
    return threads;
  }

  private static long getDescriptorCount() {
    return ((UnixOperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean())
        .getOpenFileDescriptorCount();
  }
}
