package dev.trivet.io;

import static dev.trivet.io.Priority.ServiceClass.RANKED;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;

class CpuSchedulerTest {
  private static final long BUSY_NANOS = 50_000_000;

  private CpuScheduler cpu = new CpuScheduler(1, Integer.MAX_VALUE);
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
