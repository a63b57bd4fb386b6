package dev.trivet.benchmark.faults;

import static dev.trivet.benchmark.faults.LedgerClient.ABSENT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.benchmark.faults.Event.Call;
import dev.trivet.benchmark.faults.Event.Failure;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class LedgerCheckerTest {
  private static final Event INSERT = writeRow(1, null);
  private static final Failure UNKNOWN = new Failure("08007", "the outcome is unknown");

  @Test
  void findsALostUpdateOrDelete() {
    assertThat(findViolations(INSERT, writeRow(2, null), readRows("7:2"))).isEmpty();
    assertThat(findViolations(INSERT, writeRow(2, null), readRows("7:1")))
        .containsOnly(Promise.DURABILITY);
    assertThat(findViolations(INSERT, writeRow(ABSENT, null), readRows("7:1")))
        .containsOnly(Promise.DURABILITY);
  }

  @Test
  void anUnknownOutcomeAppliesEntirelyOrNotAtAll() {
    Event update = writeRow(2, UNKNOWN);
    assertThat(findViolations(INSERT, update, readRows("7:1"), readRows("7:2"))).isEmpty();
    assertThat(findViolations(INSERT, update, readRows())).isNotEmpty();
    assertThat(findViolations(INSERT, update, readRows("7:1", "7:2"))).isNotEmpty();
  }

  @Test
  void findsAWriteThatOutlivesItsTimeout() {
    assertThat(findViolations(new Event.LedgerWrite(7, 1, 1000, createCall(4, null), 0L)))
        .containsOnly(Promise.TIMEOUT);
  }

  @Test
  void onlyOverlappingFaultsOfOtherNodesExcuseAnError() {
    Event write =
        new Event.LedgerWrite(7, 1, QuerySpec.FULL_TIMEOUT_MILLIS, createCall(1, UNKNOWN), 0L);
    Event first = new Event.Fault(FaultKind.KILL_WORKER, List.of("worker-0"), 0, 0, 5, 5);
    Event later = new Event.Fault(FaultKind.KILL_WORKER, List.of("worker-1"), 6, 6, 9, 9);
    Event overlapping = new Event.Fault(FaultKind.KILL_WORKER, List.of("worker-1"), 4, 4, 9, 9);
    assertThat(findViolations(write, first, later)).containsOnly(Promise.AVAILABILITY);
    assertThat(findViolations(write, first, overlapping)).isEmpty();
  }

  private static List<Promise> findViolations(Event... events) {
    return HistoryChecker.checkEvents(List.of(events)).violations().stream()
        .map(Violation::promise)
        .toList();
  }

  private static Event writeRow(int version, Failure error) {
    return new Event.LedgerWrite(7, version, 1000, createCall(1, error), 0L);
  }

  private static Event readRows(String... rows) {
    return new Event.LedgerRead(createCall(1, null), List.of(rows));
  }

  private static Call createCall(int seconds, Failure error) {
    return new Call("ledger", "coordinator-0", 0, Duration.ofSeconds(seconds).toNanos(), error);
  }
}
