package dev.trivet.knownbugs;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.catalog.CatalogState;
import dev.trivet.catalog.Change;
import dev.trivet.catalog.Placement;
import dev.trivet.catalog.User;
import dev.trivet.storage.table.CatalogHistory;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class CommitClockTest {
  private static final long NOW_MICROS = TimeUnit.SECONDS.toMicros(1_800_000_000);

  @Test
  void commitOfClocksThatAreAheadIsMarkedIfNothingHappensUntilItsDate() {
    Placement placement = Placement.create(List.of(new Placement.Node("a", "a", 1)));
    Change initialize =
        new Change.Initialize(placement, User.createAdministrator("admin", "verifier"));
    long aheadMicros = NOW_MICROS + TimeUnit.DAYS.toMicros(2);
    long laterMicros = aheadMicros + TimeUnit.MINUTES.toMicros(1);
    List<Change> changes = List.of(new Change.RecordDisks("a", List.of()));

    CatalogState state =
        CatalogState.EMPTY
            .applyEntry(CatalogHistory.MIN_ID_OFFSET, NOW_MICROS, List.of(initialize))
            .applyEntry(CatalogHistory.MIN_ID_OFFSET, aheadMicros, changes)
            .applyEntry(CatalogHistory.MIN_ID_OFFSET, laterMicros, changes);

    ExpectedFailure.assertBugShows(
        2471,
        "false",
        () -> assertThat(state.retention().anomalies().isFutureDated(aheadMicros)).isTrue());
  }
}
