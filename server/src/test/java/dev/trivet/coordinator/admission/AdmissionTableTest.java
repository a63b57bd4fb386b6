package dev.trivet.coordinator.admission;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.coordinator.admission.AdmissionMessages.Claim;
import dev.trivet.coordinator.admission.AdmissionMessages.Report;
import dev.trivet.coordinator.admission.AdmissionMessages.SuspectLock;
import dev.trivet.optimizer.cost.Work;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class AdmissionTableTest {
  private static final String LEADER = "a";
  private static final double LEASE_SECONDS = 1000;

  private final AdmissionTable table = new AdmissionTable(LEADER, LEASE_SECONDS);
  private long sequenceNumber;

  @Test
  void reservesMemoryAcrossCoordinators() {
    sendReport("a", createClaim(1, 0.6, 1));
    sendReport("b", createClaim(2, 0.6, 1));
    assertThat(listRunningIds("b")).isEmpty();

    table.applyReport(new Report("a", 1, ++sequenceNumber, LEADER, List.of()));
    assertThat(table.scheduleQueries()).containsExactly("b");
    assertThat(listRunningIds("b")).containsExactly(2L);
  }

  @Test
  void aShortQueryPassesQueuedLongOnes() {
    Claim[] claims = new Claim[AdmissionTable.MAX_AHEAD_COUNT + 1];
    for (int i = 0; i < claims.length; i++) {
      claims[i] = createClaim(i, 0.1, 10 + i);
    }
    sendReport("a", claims);
    assertThat(listRunningIds("a")).hasSize(AdmissionTable.MAX_AHEAD_COUNT);

    sendReport("b", createClaim(100, 0.1, 1));
    assertThat(getRank("b", 100)).isLessThan(getRank("a", 0));
  }

  @Test
  void mispredictedSmallQueriesGiveUpTheirSlotsButNotTheirMemory() {
    Claim[] claims = new Claim[AdmissionTable.MAX_RUNNING_COUNT];
    Arrays.setAll(claims, id -> createClaim(id, 0.03, 0.1));
    sendReport("a", claims);
    sendReport("b", createClaim(100, 0.001, 0.1), createClaim(101, 0.03, 0.2));
    table.advanceTime(1);
    table.scheduleQueries();
    assertThat(listRunningIds("b")).isEmpty();

    table.advanceTime(3);
    table.scheduleQueries();
    assertThat(listRunningIds("b")).containsExactly(100L);
  }

  @Test
  void onlyAMuchShorterQueryMayTakeTheMemoryOfARunningOne() {
    sendReport("a", createClaim(1, 0.95, 100));
    sendReport("b", createClaim(2, 0.25, 2), createClaim(3, 0.25, 30), createClaim(4, 0.01, 0.1));
    assertThat(table.getGrants("b").preemptibleIds())
        .isEqualTo(Map.of(2L, Set.of(1L), 4L, Set.of()));
    assertThat(table.getGrants("a").preemptibleIds()).isEqualTo(Map.of(1L, Set.of()));
    assertThat(getRank("b", 2)).isLessThan(getRank("a", 1));
  }

  @Test
  void aQueryFarBeyondItsPredictionBecomesPreemptible() {
    sendReport("a", createClaim(1, 1, 2));
    table.advanceTime(15);
    sendReport("b", createClaim(2, 1, 2));
    assertThat(listRunningIds("b")).isEmpty();

    table.advanceTime(21);
    table.scheduleQueries();
    assertThat(table.getGrants("b").preemptibleIds()).isEqualTo(Map.of(2L, Set.of(1L)));
  }

  @Test
  void aRunningQueryMayTakeItsReservationBackFromAMispredictedOne() {
    sendReport("a", createClaim(1, 0.7, 3));
    table.advanceTime(7);
    sendReport("b", createClaim(2, 0.25, 1.5), createClaim(3, 0.25, 1.6));
    assertThat(table.getGrants("b").preemptibleIds()).isEqualTo(Map.of(2L, Set.of(1L)));
  }

  @Test
  void longQueriesInAllSlotsDoNotKeepAShortOneQueued() {
    for (int id = 0; id < AdmissionTable.MAX_RUNNING_COUNT; id++) {
      sendReport("coordinator-" + id, createClaim(id, 0.1, 1000 - id));
    }
    sendReport("b", createClaim(100, 0.1, 2), createClaim(101, 0.1, 500));
    assertThat(listRunningIds("b")).containsExactly(100L);
    assertThat(table.getLoad().runningCount()).isEqualTo(AdmissionTable.MAX_RUNNING_COUNT + 1);
  }

  @Test
  void theHeapForPlansIsNeverOvercommitted() {
    sendReport(
        "a", new Claim(1, new Demand(0.6, 1000, Work.NONE, false, 0.6), 0, null, SuspectLock.NONE));
    sendReport(
        "b", new Claim(2, new Demand(0.6, 2, Work.NONE, false, 0.6), 0, null, SuspectLock.NONE));
    assertThat(listRunningIds("b")).isEmpty();
  }

  @Test
  void ranksByRemainingWork() {
    sendReport("a", createClaim(1, 0.1, 10));
    table.advanceTime(8);
    sendReport("b", createClaim(2, 0.1, 5), createClaim(3, 0.1, 0.5));
    assertThat(getRank("a", 1)).isStrictlyBetween(getRank("b", 3), getRank("b", 2));
  }

  @Test
  void demotesAQueryThatExceedsItsPrediction() {
    sendReport("a", createClaim(1, 0.1, 1), createClaim(2, 0.1, 5));
    assertThat(listRunningIds("a")).containsExactly(1L, 2L);
    table.advanceTime(30);
    assertThat(table.scheduleQueries()).containsExactly("a");
    assertThat(listRunningIds("a")).containsExactly(2L, 1L);
  }

  @Test
  void anAgedLargeQueryBlocksSmallOnesUntilItRuns() {
    sendReport("a", createClaim(1, 0.5, 1));
    sendReport("b", createClaim(2, 5, 10));
    IntStream.rangeClosed(1, 100).forEach(table::advanceTime);
    sendReport("c", createClaim(3, 0.1, 1));
    assertThat(listRunningIds("c")).isEmpty();
    sendReport("a");
    assertThat(listRunningIds("b")).containsExactly(2L);
  }

  @Test
  void aShortQueryPassesAnAgedBacklogOfItsUser() {
    Claim[] claims = new Claim[50];
    Arrays.setAll(
        claims,
        id -> new Claim(id, new Demand(0.1, 10, Work.NONE, false), 500, null, SuspectLock.NONE));
    sendReport("a", claims);
    advanceInSteps(2);
    sendReport(
        "b", createClaim(100, 0.1, 2), createClaim(101, 0.001, 0.07), createClaim(102, 0.1, 9));
    assertThat(listRunningIds("b")).containsExactly(101L, 100L);
    assertThat(getRank("b", 100)).isLessThan(getRank("a", listRunningIds("a").getFirst()));
  }

  @Test
  void endlessShortQueriesDoNotStarveALongOne() {
    sendReport("a", createClaim(0, 0.1, 100));
    int seconds = 0;
    do {
      table.advanceTime(seconds++);
      sendReport("b", createClaim(seconds, 0.1, 1));
    } while (seconds < 10_000 && getRank("b", seconds) < getRank("a", 0));
    // The bound of 100 s / 3 must halve five times, after about 200 s of aging.
    assertThat(seconds).isBetween(650, 750);
  }

  @Test
  void aQueryPassesABlockedOneOnlyWithinTheMemoryThatItLeaves() {
    sendReport("a", createClaim(1, 0.5, 2));
    sendReport("b", createClaim(2, 0.7, 3), createClaim(3, 0.2, 4), createClaim(4, 0.2, 5));
    assertThat(listRunningIds("b")).containsExactly(3L);

    table.scheduleQueries();
    assertThat(listRunningIds("b")).containsExactly(3L);

    sendReport("a");
    assertThat(listRunningIds("b")).containsExactly(2L, 3L);
  }

  @Test
  void smallQueriesAndOneThatNeedsAllMemoryNeverWaitForEachOther() {
    sendReport("a", createClaim(1, 0.01, 0.1));
    sendReport("b", createClaim(2, 1, 100), createClaim(3, 1, 100));
    assertThat(listRunningIds("b")).hasSize(1);

    table.advanceTime(500);
    sendReport("c", createClaim(4, 0.01, 0.1));
    assertThat(listRunningIds("c")).containsExactly(4L);
  }

  @Test
  void queriesFarBeyondTheirPredictionsFallBehindANewOne() {
    sendReport("a", createClaim(1, 0.1, 2), createClaim(2, 0.1, 2), createClaim(3, 0.1, 2));
    advanceInSteps(299);

    sendReport("b", createClaim(4, 0.1, 2));
    assertThat(getRank("b", 4)).isLessThan(getRank("a", listRunningIds("a").getFirst()));
  }

  @Test
  void aNewLeaderWaitsForTheGrantsOfTheOldOne() {
    Claim queued = createClaim(1, 0.6, 5);
    table.applyReport(new Report("b", 1, ++sequenceNumber, "c", List.of(queued)));
    sendReport("a", createClaim(2, 0.6, 1));
    assertThat(listRunningIds("a")).isEmpty();

    sendReport("b", new Claim(1, queued.demand(), 0, 7.0, SuspectLock.NONE));
    assertThat(listRunningIds("a")).isEmpty();
    assertThat(listRunningIds("b")).containsExactly(1L);
  }

  @Test
  void releasesTheMemoryOfALostCoordinatorWhenItsLeaseEnds() {
    sendReport("b", createClaim(1, 1, 1));
    table.shortenLease("b", 1);
    sendReport("a", createClaim(2, 1, 1));
    assertThat(listRunningIds("a")).isEmpty();
    table.advanceTime(2);
    assertThat(table.scheduleQueries()).containsExactly("a");
  }

  @Test
  void ignoresAReorderedReport() {
    sendReport("b", createClaim(1, 1, 1));
    table.applyReport(new Report("b", 1, sequenceNumber - 1, LEADER, List.of()));
    assertThat(listRunningIds("b")).containsExactly(1L);
  }

  @Test
  void grantsTheSuspectLockToOneQueryOfAllCoordinators() {
    Demand demand = createClaim(1, 0.1, 5).demand();
    sendReport("c", new Claim(3, demand, 0, 3.0, SuspectLock.HELD));
    sendReport("b", new Claim(1, demand, 0, 1.0, SuspectLock.REQUESTED));
    assertThat(table.getGrants("b").lockHolderIds()).containsExactly(3L);

    sendReport("c");
    sendReport("a", new Claim(2, demand, 100, 2.0, SuspectLock.REQUESTED));
    sendReport("b", new Claim(1, demand, 0, 1.0, SuspectLock.REQUESTED));
    assertThat(table.getGrants("b").lockHolderIds()).containsExactly(1L);

    sendReport("b");
    assertThat(table.getGrants("a").lockHolderIds()).containsExactly(2L);
  }

  private void advanceInSteps(int endSeconds) {
    for (int seconds = 1; seconds <= endSeconds; seconds++) {
      table.advanceTime(seconds);
      table.scheduleQueries();
    }
  }

  private void sendReport(String coordinatorId, Claim... claims) {
    table.applyReport(new Report(coordinatorId, 1, ++sequenceNumber, LEADER, List.of(claims)));
    table.scheduleQueries();
  }

  private List<Long> listRunningIds(String coordinatorId) {
    return table.getGrants(coordinatorId).ranks().entrySet().stream()
        .sorted(Map.Entry.comparingByValue())
        .map(Map.Entry::getKey)
        .toList();
  }

  private double getRank(String coordinatorId, long queryId) {
    return table.getGrants(coordinatorId).ranks().getOrDefault(queryId, Double.NaN);
  }

  private static Claim createClaim(long queryId, double memoryFraction, double seconds) {
    return new Claim(
        queryId, new Demand(memoryFraction, seconds, Work.NONE, false), 0, null, SuspectLock.NONE);
  }
}
