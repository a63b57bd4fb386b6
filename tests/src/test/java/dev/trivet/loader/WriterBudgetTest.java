package dev.trivet.loader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.io.Futures;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class WriterBudgetTest {
  private final WriterBudget budget = new WriterBudget(1000);

  @Test
  void concurrentLoadsShareTheBudget() {
    assertThat(budget.reserveThreads(6, 100)).isEqualTo(6);
    assertThat(budget.reserveThreads(6, 150)).isEqualTo(2);
    CompletableFuture<Integer> third = Futures.supplyAsync(() -> budget.reserveThreads(6, 200));
    assertThat(third).failsWithin(Duration.ofMillis(100));
    budget.releaseThreads(6, 100);
    assertThat(Futures.await(third)).isEqualTo(3);
  }

  @Test
  void onlyLoadGetsOneThreadOfAnySize() {
    assertThat(budget.reserveThreads(6, 5000)).isEqualTo(1);
  }
}
