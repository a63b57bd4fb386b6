package dev.trivet.coordinator.admission;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.trivet.coordinator.admission.AdmissionMessages.Claim;
import dev.trivet.coordinator.admission.AdmissionMessages.Report;
import dev.trivet.coordinator.admission.AdmissionMessages.SuspectLock;
import dev.trivet.node.UserLimits;
import dev.trivet.optimizer.cost.Work;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Simulates a cluster that serves only the query with the first rank. */
class UserSharingTest {
  private static final String LEADER = "a";
  private static final double STEP_SECONDS = 0.25;
  private static final UserShare ANALYST = new UserShare(1, 1, UserLimits.UNLIMITED, 100);
  private static final UserShare HEAVY_USER = new UserShare(2, 1, UserLimits.UNLIMITED, 100);

  private final AdmissionTable table = new AdmissionTable(LEADER, 1000);
  private final Map<Long, Claim> claims = new HashMap<>();
  private final Map<Long, Double> remainingSeconds = new HashMap<>();
  private final Map<UserShare, Double> servedSeconds = new HashMap<>();
  private long sequenceNumber;
  private double nowSeconds;

  @ParameterizedTest
  @ValueSource(doubles = {0.01, 0.3, 1})
  void anAgedBacklogAtMostDoublesTheWaitOfAnotherUser(double memoryFraction) {
    Random random = new Random(38);
    for (int i = 0; i < 100; i++) {
      submitQuery(HEAVY_USER, memoryFraction, random.nextInt(10, 40));
    }
    for (int i = 0; i < 50; i++) {
      int seconds = random.nextInt(1, 12);
      for (int step = random.nextInt(40, 120); step > 0; step--) {
        runStep();
      }
      double startSeconds = nowSeconds;
      for (long queryId = submitQuery(ANALYST, 0.5, seconds); claims.containsKey(queryId); ) {
        runStep();
      }
      assertThat(nowSeconds - startSeconds).isLessThanOrEqualTo(2 * seconds + STEP_SECONDS);
    }
    assertThat(claims).isNotEmpty();
  }

  @Test
  void usersWithBacklogsShareByWeight() {
    UserShare tripleUser = new UserShare(3, 3, UserLimits.UNLIMITED, 100);
    for (int i = 0; i < 80; i++) {
      submitQuery(tripleUser, 0.1, 10);
      submitQuery(ANALYST, 0.1, 3);
    }
    while (nowSeconds < 800) {
      runStep();
    }
    assertThat(servedSeconds.get(tripleUser)).isCloseTo(600, within(10.0));
  }

  @Test
  void anEndlessSeriesOfShortQueriesStarvesNoOtherUser() {
    long longId = submitQuery(HEAVY_USER, 1, 60);
    while (claims.containsKey(longId) && nowSeconds < 1000) {
      if (claims.size() == 1) {
        submitQuery(ANALYST, 0.01, 1);
      }
      runStep();
    }
    // It waits for twice its time, and near its end is assumed to need another quarter of it.
    assertThat(nowSeconds).isLessThanOrEqualTo(3.25 * 60);
  }

  @Test
  void aUserAtItsLimitsBlocksNoOtherUser() {
    UserShare countLimited = new UserShare(3, 1, 1, 100);
    UserShare memoryLimited = new UserShare(4, 1, UserLimits.UNLIMITED, 0.3);
    long first = submitQuery(countLimited, 0.1, 5);
    submitQuery(countLimited, 0.001, 0.1);
    long second = submitQuery(memoryLimited, 0.2, 5);
    submitQuery(memoryLimited, 0.2, 6);
    submitQuery(memoryLimited, 0.05, 7);
    long third = submitQuery(ANALYST, 0.1, 100);
    assertThat(table.getGrants(LEADER).ranks()).containsOnlyKeys(first, second, third);
  }

  private long submitQuery(UserShare user, double memoryFraction, double seconds) {
    long queryId = sequenceNumber;
    claims.put(
        queryId,
        new Claim(
            queryId,
            new Demand(memoryFraction, seconds, Work.NONE, false, 0, user),
            0,
            null,
            SuspectLock.NONE));
    remainingSeconds.put(queryId, seconds);
    sendReport();
    return queryId;
  }

  private void runStep() {
    long queryId =
        Collections.min(table.getGrants(LEADER).ranks().entrySet(), Map.Entry.comparingByValue())
            .getKey();
    nowSeconds += STEP_SECONDS;
    table.advanceTime(nowSeconds);
    servedSeconds.merge(
        Objects.requireNonNull(claims.get(queryId)).demand().user(), STEP_SECONDS, Double::sum);
    if (remainingSeconds.merge(queryId, -STEP_SECONDS, Double::sum) <= 0) {
      claims.remove(queryId);
    }
    sendReport();
  }

  private void sendReport() {
    table.applyReport(
        new Report(LEADER, 1, ++sequenceNumber, LEADER, List.copyOf(claims.values())));
    table.scheduleQueries();
  }
}
