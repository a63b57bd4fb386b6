package dev.trivet.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.knownbugs.ExpectedFailure;
import dev.trivet.node.CoordinatorProcesses.ProcessId;
import org.junit.jupiter.api.Test;

/** An incarnation is the time of a process's start, by its own clock. */
class SuccessorClockTest {
  private static final ProcessId PREDECESSOR = new ProcessId("coordinator-0", 1000);

  @Test
  void processStaysRefusedAfterASuccessorWithAnEarlierClock() {
    assertThat(isResumedPredecessorRefused(PREDECESSOR.incarnation() + 1)).isTrue();

    boolean isRefused = isResumedPredecessorRefused(PREDECESSOR.incarnation() - 1);

    ExpectedFailure.assertBugShows(720, "to be true", () -> assertThat(isRefused).isTrue());
  }

  /**
   * The successor answers at the configured address, and then an outdated lookup finds the other.
   */
  private static boolean isResumedPredecessorRefused(long successorIncarnation) {
    CoordinatorProcesses processes = new CoordinatorProcesses();
    processes.confirmAddress(PREDECESSOR, false);
    processes.confirmAddress(new ProcessId(PREDECESSOR.nodeId(), successorIncarnation), false);
    processes.confirmAddress(PREDECESSOR, true);
    return processes.isRefused(PREDECESSOR);
  }
}
