package dev.trivet.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.trivet.columnar.DataType;
import dev.trivet.storage.table.TableLayout;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Each view names its input twice, so a chain of n views has 2^n paths. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ViewChainTest {
  private static final long TABLE_ID = 1;

  @Test
  void cycleThroughALongChainIsRejected() {
    CatalogState state = createChain(200);
    assertThat(state.applyChanges(List.of(createView(100, 98))).views()).hasSize(200);
    assertThatThrownBy(() -> state.applyChanges(List.of(createView(1, 200))))
        .hasMessage("view \"step_1\" would depend on itself");
    assertThatThrownBy(() -> state.applyChanges(List.of(createView(200, 200))))
        .hasMessage("view \"step_200\" would depend on itself");
  }

  @Test
  void cascadeNeedsNoStackFrameForEachView() {
    CatalogState state = createChain(10_000);
    assertThat(state.applyChanges(List.of(new Change.DropTable(TABLE_ID, true))).views()).isEmpty();
  }

  private static CatalogState createChain(int viewCount) {
    TableLayout layout =
        TableLayout.of(
            List.of(new TableLayout.ColumnLayout("id", DataType.BIGINT, false)),
            TableLayout.Distribution.RANDOM,
            List.of());
    List<Change> changes = new ArrayList<>();
    changes.add(new Change.CreateTable(TABLE_ID, "step_0", layout));
    for (int level = 1; level <= viewCount; level++) {
      changes.add(createView(level, level - 1));
    }
    return CatalogState.EMPTY.applyChanges(changes);
  }

  private static Change createView(int level, int inputLevel) {
    String input = "step_" + inputLevel;
    return new Change.CreateView(
        new View("step_" + level, "", List.of("id"), List.of(input, input)), true);
  }
}
