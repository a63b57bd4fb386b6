package dev.trivet.reuse;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.columnar.DataType;
import dev.trivet.coordinator.query.QueryProgress;
import dev.trivet.io.Futures;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class ConcurrentReuseTest {
  @Test
  void waitEndsOnceTheQueryOfAnotherUserIsQueued() {
    RunningComputations computations = new RunningComputations();
    QueryProgress limited = new QueryProgress();
    QueryProgress unlimited = new QueryProgress();
    String result =
        computations.runAfterCurrent(
            "key",
            1,
            limited,
            () -> {
              CompletableFuture<String> waiter =
                  Futures.supplyAsync(
                      () -> computations.runAfterCurrent("key", 2, unlimited, () -> "rows"));
              while (unlimited.getPhase() != QueryProgress.Phase.QUEUED) {
                Thread.onSpinWait();
              }
              limited.setPhase(QueryProgress.Phase.QUEUED);
              return Futures.await(waiter);
            });
    assertThat(result).isEqualTo("rows");
  }

  @Test
  void expandedStatesShareOneLimit() {
    List<StoredRows> states =
        List.of(new StoredRows(List.of(DataType.BIGINT), List.of(), 1000, 0, 8000));
    ExpansionMemory memory = new ExpansionMemory(2 * states.getFirst().getExpandedBytes());
    for (int run = 0; run < 2; run++) {
      Optional<Optional<Optional<String>>> third =
          memory.callIfFits(
              states,
              () -> memory.callIfFits(states, () -> memory.callIfFits(states, () -> "rows")));
      assertThat(third).contains(Optional.of(Optional.empty()));
    }
  }
}
