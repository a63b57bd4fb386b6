package dev.trivet.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.trivet.columnar.DataType;
import dev.trivet.storage.table.TableLayout;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A logged precondition keeps its meaning, or a replay rejects an acknowledged commit. */
class StoredDependentsTest {
  private static final long TABLE_ID = 1;
  private static final String VIEW_SQL = "SELECT * FROM source";

  private final CatalogState initialState =
      CatalogState.EMPTY.applyChanges(
          List.of(
              new Change.CreateTable(
                  TABLE_ID,
                  "source",
                  TableLayout.of(
                      List.of(new TableLayout.ColumnLayout("id", DataType.BIGINT, false)),
                      TableLayout.Distribution.RANDOM,
                      List.of())),
              createView(VIEW_SQL, List.of("id"))));

  private final List<Change> loggedDrop =
      List.of(
          new Change.Require(
              List.of(
                  new Precondition.KnownDependents(
                      TABLE_ID, initialState.findDependents(TABLE_ID)))),
          new Change.DropTable(TABLE_ID, true));

  @Test
  void dropAppliesAfterAReplacementWithTheSameTextAndMoreColumns() {
    CatalogState state =
        initialState.applyChanges(List.of(createView(VIEW_SQL, List.of("id", "tax"))));
    assertThat(state.applyChanges(loggedDrop).tables()).isEmpty();
  }

  @Test
  void dropFailsAfterAReplacementWithAnotherText() {
    CatalogState state =
        initialState.applyChanges(List.of(createView(VIEW_SQL + " LIMIT 1", List.of("id"))));
    assertThatThrownBy(() -> state.applyChanges(loggedDrop))
        .hasMessageContaining("created or replaced view");
  }

  private static Change createView(String sql, List<String> columnNames) {
    return new Change.CreateView(new View("reader", sql, columnNames, List.of("source")), true);
  }
}
