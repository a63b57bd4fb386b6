package dev.trivet.io;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class FuturesTest {
  @Test
  void resultsIncludeSuccessfulFuturesWithoutAValue() {
    Map<String, CompletableFuture<Void>> futures =
        Map.of(
            "succeeded", CompletableFuture.completedFuture(null),
            "failed", CompletableFuture.failedFuture(new IllegalStateException()),
            "pending", new CompletableFuture<>());

    assertThat(Futures.getResults(futures)).containsOnlyKeys("succeeded");
  }
}
