package dev.trivet.catalog;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.trivet.catalog.CatalogState.LabelCommit;
import dev.trivet.columnar.SqlState;
import dev.trivet.storage.table.CatalogHistory;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class EarlierReleaseLabelTest {
  /** A snapshot of format 2 has no table ids for a label, and its loads have left the history. */
  @Test
  void lateRetryIntoTheSecondTableOfALabelIsRefused() {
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
            Database.INITIAL,
            Map.of(),
            Map.of(),
            List.of(),
            labels,
            null,
            false,
            RemovalState.NONE,
            Map.of(),
            Retention.NONE);

    assertThatThrownBy(() -> new Precondition.LabelOfTable("daily", 2, "items").checkState(state))
        .hasFieldOrPropertyWithValue("sqlState", SqlState.DUPLICATE_OBJECT)
        .hasMessageContaining("if this is a retry, the first attempt is stored");
  }
}
