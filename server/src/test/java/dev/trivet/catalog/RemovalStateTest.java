package dev.trivet.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.catalog.Change.ConfirmRemoval;
import dev.trivet.io.message.Serialization;
import dev.trivet.storage.table.CatalogHistory;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class RemovalStateTest {
  @Test
  void keepsTheHighestConfirmationOfEachWorker() {
    RemovalState state =
        RemovalState.NONE
            .withConfirmation(new ConfirmRemoval(9, List.of("a")))
            .withConfirmation(new ConfirmRemoval(5, List.of("a", "b", "c")))
            .withConfirmation(new ConfirmRemoval(9, List.of("b")));

    assertThat(state).isEqualTo(new RemovalState(9, List.of("a", "b"), Map.of("c", 5L), 9, 9L));
    assertThat(state.withConfirmation(new ConfirmRemoval(12, List.of())).findMaxConfirmedVersion())
        .isEqualTo(9);
  }

  @Test
  void startAdvancesOnlyTheTargetVersion() {
    RemovalState state =
        RemovalState.NONE
            .withRemoval(5)
            .withStart(9)
            .withConfirmation(new ConfirmRemoval(9, List.of("a")));

    assertThat(state).isEqualTo(new RemovalState(9, List.of("a"), Map.of(), 9, 5L));
  }

  @Test
  void targetVersionOfFormat5CountsAsARemoval() {
    byte[] bytes = Serialization.toBytes(new Format5State(5, List.of("a"), Map.of(), 9));

    assertThat(Serialization.fromBytes(bytes, RemovalState.class).lastRemovalVersion())
        .isEqualTo(9);
  }

  @Test
  void decodesASnapshotWithOnlyTheLastConfirmation() {
    Map<String, String> none = Map.of();
    ConfirmRemoval removal = new ConfirmRemoval(9, List.of("a", "b"));
    byte[] bytes =
        Serialization.toBytes(
            new EarlierState(
                10,
                CatalogHistory.EMPTY,
                List.of(),
                null,
                none,
                none,
                none,
                none,
                none,
                List.of(),
                none,
                removal,
                false));

    assertThat(Serialization.fromBytes(bytes, CatalogState.class).removals())
        .isEqualTo(new RemovalState(9, List.of("a", "b"), Map.of(), 9, 9L));
  }

  record Format5State(
      long version, List<String> nodeIds, Map<String, Long> earlierVersions, long targetVersion) {}

  record EarlierState(
      long version,
      CatalogHistory history,
      List<String> foreignNodeIds,
      @Nullable Placement placement,
      Map<String, String> tables,
      Map<String, String> views,
      Map<String, String> users,
      Map<String, String> replicaMaps,
      Map<String, String> runningLoads,
      List<String> loadHistory,
      Map<String, String> labels,
      ConfirmRemoval lastRemoval,
      boolean lacksSingleRecord) {}
}
