package dev.trivet.testcluster;

import dev.trivet.columnar.TrivetException;
import dev.trivet.node.NodeMessages.WorkerUsage;
import java.util.function.Supplier;

/** The check at the teardown of a test cluster. */
public final class LeakCheck {

  private LeakCheck() {}

  /** Fails unless the worker releases all of its queries, temporary files and reserved memory. */
  public static void checkWorker(String nodeId, Supplier<WorkerUsage> usage) {
    try {
      InProcessCluster.waitUntil(nodeId + " is idle", () -> isIdle(usage.get()));
    } catch (TrivetException e) {
      throw new AssertionError(nodeId + " has leaked " + usage.get(), e);
    }
  }

  private static boolean isIdle(WorkerUsage usage) {
    return usage.queryCount() == 0
        && usage.temporaryBytes() == 0
        && usage.reservedBytes() <= usage.indexBytes();
  }
}
