package dev.trivet.io;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;

/** The bounds are in CPU time, so they hold on a loaded machine. */
class WorkMeterTest {
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
  private static final long MILLISECOND_NANOS = 1_000_000;

  private final WorkMeter outer = new WorkMeter();
  private final WorkMeter inner = new WorkMeter();

  @Test
  void excludesTheCpuTimeOfANestedMeter() {
    consumeCpu(1);
    outer.runTask(
        () -> {
          consumeCpu(20);
          inner.runTask(() -> consumeCpu(200));
          consumeCpu(20);
        });
    assertThat(outer.getCpuNanos() / MILLISECOND_NANOS).isBetween(39L, 120L);
    assertThat(inner.getCpuNanos() / MILLISECOND_NANOS).isBetween(199L, 239L);
  }

  @Test
  void excludesWaitsThatDoNotSuspendTheMeter() {
    for (int count = 0; count < 20; count++) {
      outer.runTask(() -> LockSupport.parkNanos(20 * MILLISECOND_NANOS));
    }

    assertThat(outer.getCpuNanos() / MILLISECOND_NANOS).isLessThan(100);
  }

  @Test
  void excludesASuspendedWaitOfAVirtualThread() {
    Futures.await(
        outer.callTask(
            () ->
                Futures.supplyAsync(
                    () ->
                        Futures.awaitQuietly(
                            List.of(new CompletableFuture<>()), Duration.ofMillis(400)))));
    assertThat(outer.getCpuNanos()).isBetween(1L, 100 * MILLISECOND_NANOS);
  }

  @Test
  void passesTheMeterToAnAsynchronousTask() {
    assertThat(outer.callTask(() -> Futures.await(Futures.supplyAsync(WorkMeter::getCurrent))))
        .isSameAs(outer);
    assertThat(WorkMeter.getCurrent()).isSameAs(WorkMeter.NONE);
  }

  @Test
  void countsThePeakMemoryOfAllPhasesTogether() {
    WorkMeter phase = new WorkMeter(outer, new LaneLedger().build);
    phase.addMemoryBytes(100);
    outer.addMemoryBytes(30);
    phase.addMemoryBytes(-100);
    outer.addMemoryBytes(60);
    assertThat(outer.getPeakMemoryBytes()).isEqualTo(130);
  }

  private static void consumeCpu(long millis) {
    long endNanos = THREADS.getCurrentThreadCpuTime() + millis * MILLISECOND_NANOS;
    while (THREADS.getCurrentThreadCpuTime() < endNanos) {
      Thread.onSpinWait();
    }
  }
}
