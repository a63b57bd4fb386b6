package dev.trivet.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.trivet.execution.MemoryPool;
import dev.trivet.io.ManualClock;
import java.time.Duration;
import java.util.concurrent.CancellationException;
import org.junit.jupiter.api.Test;

/** Each poll advances the clock by one second. */
class WriteMarginTest {
  private static final int TIMEOUT_SECONDS = 15;
  private static final long FILE_BYTES = 125;

  private final ManualClock clock = new ManualClock();
  private final MemoryPool pool = new MemoryPool(1000);
  private final WriteMargin margin =
      new WriteMargin(pool, clock, Duration.ofSeconds(TIMEOUT_SECONDS));
  private final WriteMargin.Part filePart = new WriteMargin.Part(80);
  private int pollCount;

  @Test
  void writeBesideManySmallQueriesWaitsForTheTimeoutOnce() {
    for (int index = 0; index < 10; index++) {
      reserveQueryBytes(80);
    }
    Runnable release = awaitMemory(FILE_BYTES);
    assertThat(pollCount).isEqualTo(TIMEOUT_SECONDS);
    assertThat(pool.getUsedBytes()).isEqualTo(845);
    awaitMemory(new WriteMargin.Part(30), 30).run();
    assertThat(pollCount).isEqualTo(1);
    release.run();
    assertThat(pool.getUsedBytes()).isEqualTo(800);

    awaitMemory(FILE_BYTES).run();
    assertThat(pollCount).isEqualTo(1);

    clock.advance(Duration.ofSeconds(TIMEOUT_SECONDS));
    awaitMemory(FILE_BYTES).run();
    assertThat(pollCount).isEqualTo(TIMEOUT_SECONDS);
  }

  @Test
  void onlyOneWriteUsesTheMargin() {
    reserveQueryBytes(960);
    Runnable release = awaitMemory(10);
    assertThatThrownBy(() -> awaitMemory(10)).isInstanceOf(CancellationException.class);
    release.run();
    awaitMemory(10).run();
  }

  @Test
  void writeThatFitsThePoolDoesNotWait() {
    reserveQueryBytes(700);
    awaitMemory(FILE_BYTES).run();
    assertThat(pollCount).isZero();
  }

  private void reserveQueryBytes(long bytes) {
    pool.createGrant(Long.MAX_VALUE).createReservation().resize(bytes);
  }

  private Runnable awaitMemory(long bytes) {
    return awaitMemory(filePart, bytes);
  }

  private Runnable awaitMemory(WriteMargin.Part part, long bytes) {
    pollCount = 0;
    return margin.awaitMemory(
        part,
        bytes,
        _ -> {
          clock.advance(Duration.ofSeconds(1));
          if (++pollCount > 4 * TIMEOUT_SECONDS) {
            throw new CancellationException("no memory after pollCount = " + pollCount);
          }
        });
  }
}
