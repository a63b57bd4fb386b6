package dev.trivet.knownbugs;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.catalog.CatalogState;
import dev.trivet.catalog.Change;
import dev.trivet.catalog.Placement;
import dev.trivet.catalog.Retention;
import dev.trivet.catalog.User;
import dev.trivet.storage.table.CatalogHistory;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class CommitClockTest {
  private static final long NOW_MICROS = TimeUnit.SECONDS.toMicros(1_800_000_000);
  private static final long DAY_MICROS = TimeUnit.DAYS.toMicros(1);

  @Test
  void commitOfClocksThatAreAheadIsMarkedIfNothingHappensUntilItsDate() {
    long aheadMicros = NOW_MICROS + 2 * DAY_MICROS;
    Retention retention = applyEntries(aheadMicros, aheadMicros + TimeUnit.MINUTES.toMicros(1));

    ExpectedFailure.assertBugShows(
        2471, "false", () -> assertThat(retention.anomalies().isFutureDated(aheadMicros)).isTrue());
  }

  @Test
  void commitOfACorrectClockIsNotInTheFutureAfterOneOfAClockThatIsAhead() {
    long aheadMicros = NOW_MICROS + 2 * DAY_MICROS;
    long laterMicros = NOW_MICROS + TimeUnit.MINUTES.toMicros(1);
    Retention retention = applyEntries(aheadMicros, laterMicros);

    ExpectedFailure.assertBugShows(
        2471,
        Long.toString(aheadMicros + 1),
        () -> assertThat(retention.commitMicros()).isLessThanOrEqualTo(laterMicros));
  }

  @Test
  void startWithClocksUnderAnHourAheadShortensNoRetention() {
    long aheadMicros = NOW_MICROS + TimeUnit.MINUTES.toMicros(59);
    long retentionMicros = applyEntries().removeUnobservedGaps(aheadMicros, 0, DAY_MICROS);

    ExpectedFailure.assertBugShows(
        2471, Long.toString(aheadMicros), () -> assertThat(retentionMicros).isEqualTo(NOW_MICROS));
  }

  @Test
  void thirdStartWithClocksFurtherAheadShortensNoRetention() {
    long retentionMicros =
        applyEntries(NOW_MICROS + 2 * DAY_MICROS, NOW_MICROS + 4 * DAY_MICROS)
            .removeUnobservedGaps(NOW_MICROS + 6 * DAY_MICROS, 0, DAY_MICROS);

    ExpectedFailure.assertBugShows(
        2471,
        Long.toString(NOW_MICROS + 2 * DAY_MICROS),
        () -> assertThat(retentionMicros).isEqualTo(NOW_MICROS));
  }

  /** Initializes a catalog at {@code NOW_MICROS}, and applies one entry for each clock reading. */
  private static Retention applyEntries(long... clockMicros) {
    Placement placement = Placement.create(List.of(new Placement.Node("a", "a", 1)));
    Change initialize =
        new Change.Initialize(placement, User.createAdministrator("admin", "verifier"));
    CatalogState state =
        CatalogState.EMPTY.applyEntry(
            CatalogHistory.MIN_ID_OFFSET, NOW_MICROS, List.of(initialize));
    for (long micros : clockMicros) {
      state =
          state.applyEntry(
              CatalogHistory.MIN_ID_OFFSET,
              micros,
              List.of(new Change.RecordDisks("a", List.of())));
    }
    return state.retention();
  }
}
