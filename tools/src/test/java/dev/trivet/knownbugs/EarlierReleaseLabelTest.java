package dev.trivet.knownbugs;

import dev.trivet.catalog.CatalogState;
import dev.trivet.catalog.CatalogState.LabelCommit;
import dev.trivet.catalog.LoadRecord;
import dev.trivet.catalog.Precondition;
import dev.trivet.catalog.RemovalState;
import dev.trivet.storage.CatalogHistory;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class EarlierReleaseLabelTest {
  /** A snapshot of format 2 has no table ids for a label, and its loads have left the history. */
  @Test
  void lateRetryMayLoadTheSecondTableOfALabel() {
    LoadRecord first =
        new LoadRecord(
            3,
            1,
            "orders",
            "daily",
            "coordinator-0",
            0,
            false,
            false,
            LoadRecord.State.COMMITTED,
            1);
    Map<String, LabelCommit> labels = Map.of("daily", new LabelCommit(5, first, null, false, null));
    CatalogState state =
        new CatalogState(
            5,
            CatalogHistory.EMPTY,
            List.of(),
            null,
            Map.of(),
            Map.of(),
            Map.of(),
            Map.of(),
            Map.of(),
            List.of(),
            labels,
            null,
            false,
            RemovalState.NONE,
            Map.of());

    ExpectedFailure.assertBugShows(
        84,
        "if this is a retry, the first attempt is stored",
        () -> new Precondition.LabelOfTable("daily", 2, "items").checkState(state));
  }
}
