package dev.trivet.io.cpu;

import static dev.trivet.io.Priority.ServiceClass.RANKED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.io.Clock;
import dev.trivet.io.Futures;
import dev.trivet.io.IoAccount;
import dev.trivet.io.Priority;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CpuSchedulerTest {
  private static final long BUSY_NANOS = 50_000_000;

  private CpuScheduler cpu =
      new CpuScheduler(1, Integer.MAX_VALUE, System::nanoTime, LockSupport::parkNanos);
  private final List<String> events = new CopyOnWriteArrayList<>();

  @Test
  void aThreadDefersUntilNoLowerRankIsRunnable() {
    CpuScheduler.Group first = openGroup(1);
    CpuScheduler.Group second = openGroup(2);
    CompletableFuture<Void> firstStarted = new CompletableFuture<>();
    CompletableFuture<Boolean> deferred =
        Futures.supplyAsync(
            () -> {
              second.checkpoint();
              Futures.await(firstStarted);
              Clock.getSystemClock().sleep(Duration.ofMillis(5));
              second.checkpoint();
              return events.add("second continues");
            });
    Futures.await(
        Futures.supplyAsync(
            () -> {
              first.checkpoint();
              firstStarted.complete(null);
              for (long start = System.nanoTime(); System.nanoTime() - start < BUSY_NANOS; ) {
                first.checkpoint();
              }
              events.add("first blocks");
              return Futures.await(deferred);
            }));

    assertThat(events).containsExactly("first blocks", "second continues");
  }

  @Test
  void anOutrankedThreadProgressesBesideAnEndlessOne() {
    cpu = new CpuScheduler(1);
    CpuScheduler.Group first = openGroup(1);
    CpuScheduler.Group second = openGroup(2);
    CompletableFuture<Boolean> secondEnded = new CompletableFuture<>();
    Runnable outranked =
        () -> {
          second.checkpoint();
          Clock.getSystemClock().sleep(Duration.ofMillis(5));
          second.checkpoint();
          secondEnded.complete(true);
        };

    Thread.startVirtualThread(
        () -> {
          first.checkpoint();
          Thread.startVirtualThread(outranked);
          while (!secondEnded.isDone()) {
            first.checkpoint();
          }
        });

    assertThat(Futures.await(secondEnded, Duration.ofSeconds(30))).isTrue();
  }

  /** On the simulated clock, each pause lasts 20 ms, as it does beside a CPU-bound query. */
  @ParameterizedTest
  @ValueSource(longs = {20_000, 1_000_000, 50_000_000})
  void aLoadGetsItsShareWithStepsOfAnyLength(long stepNanos) {
    AtomicLong nowNanos = simulateCpuBoundQuery();
    long loadNanos = 0;
    for (; loadNanos < 1_000_000_000; loadNanos += stepNanos) {
      nowNanos.addAndGet(stepNanos);
      cpu.deferToQueries(stepNanos);
    }
    assertThat((double) loadNanos / nowNanos.get()).isBetween(0.21, 0.23);
  }

  @Test
  void theCreditOfALoadIsBounded() {
    AtomicLong nowNanos = simulateCpuBoundQuery();
    long stepEndNanos = nowNanos.addAndGet(Duration.ofHours(1).toNanos());
    int stepCount = 0;
    for (; nowNanos.get() == stepEndNanos; stepCount++) {
      stepEndNanos = nowNanos.addAndGet(1_000_000);
      cpu.deferToQueries(1_000_000);
    }
    assertThat(stepCount).as("steps of 1 ms before the first pause").isEqualTo(29);
  }

  /** Registers the calling thread as a runnable query, and returns the scheduler's clock. */
  private AtomicLong simulateCpuBoundQuery() {
    AtomicLong nowNanos = new AtomicLong();
    cpu = new CpuScheduler(1, 1, nowNanos::get, _ -> nowNanos.addAndGet(20_000_000));
    openGroup(1).checkpoint();
    return nowNanos;
  }

  @Test
  void aPrioritySurvivesItsEncoding() {
    for (Priority priority :
        List.of(new Priority(RANKED, -2.25), Priority.FAIR, Priority.MAINTENANCE)) {
      assertThat(Priority.decode(priority.encode())).isEqualTo(priority);
    }
  }

  private CpuScheduler.Group openGroup(double rank) {
    IoAccount account = new IoAccount();
    account.setPriority(new Priority(RANKED, rank));
    return cpu.openGroup(account);
  }
}
