package dev.trivet.coordinator.maintenance;

import static dev.trivet.coordinator.maintenance.CopyPlan.Purpose.MOVE;
import static dev.trivet.coordinator.maintenance.CopyPlan.Purpose.REPAIR;
import static dev.trivet.coordinator.maintenance.CopyPlan.Purpose.SUBSTITUTION;
import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.coordinator.maintenance.CopyPlan.Copy;
import dev.trivet.coordinator.maintenance.CopyPlan.Purpose;
import dev.trivet.coordinator.maintenance.CopyScheduler.Task;
import dev.trivet.io.Clock;
import dev.trivet.storage.table.StorageMessages.CopySections;
import dev.trivet.storage.table.StorageMessages.SectionSource;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class CopySchedulerTest {
  private static final long LARGE_BYTES = 1 << 30;

  private final CopyScheduler scheduler =
      new CopyScheduler(Clock.getSystemClock(), Duration.ofDays(1));
  private final BlockingQueue<Long> startedLoadIds = new LinkedBlockingQueue<>();
  private final Semaphore completions = new Semaphore(0);

  @AfterEach
  void endTasks() {
    completions.release(1000);
  }

  @Test
  void allWorkersCopyAtOnce() {
    scheduler.submitTasks(
        IntStream.range(0, 240)
            .mapToObj(
                index ->
                    createTask(index, REPAIR, "w" + index, "w" + (index + 1) % 240, LARGE_BYTES))
            .toList());
    assertThat(listStartedLoadIds()).hasSize(240);
  }

  @Test
  void repairsPassALargeMoveAndSmallOnesALargeRepair() {
    scheduler.submitTasks(List.of(createTask(1, MOVE, "a", "b", LARGE_BYTES)));
    scheduler.submitTasks(List.of(createTask(2, REPAIR, "a", "b", LARGE_BYTES)));
    scheduler.submitTasks(
        List.of(
            createTask(3, REPAIR, "c", "b", LARGE_BYTES), createTask(4, REPAIR, "a", "b", 1000)));
    assertThat(listStartedLoadIds()).containsOnly(1L, 2L, 4L);
  }

  @Test
  void targetSkipsACopyWhoseSourceIsBusy() {
    scheduler.submitTasks(
        List.of(
            createTask(1, REPAIR, "a", "x", LARGE_BYTES),
            createTask(2, REPAIR, "a", "y", LARGE_BYTES),
            createTask(3, REPAIR, "a", "z", LARGE_BYTES),
            createTask(4, REPAIR, "b", "z", LARGE_BYTES)));
    assertThat(listStartedLoadIds()).containsOnly(1L, 2L, 4L);
  }

  @Test
  void queuedCopiesStartByUrgencyAndSizeWithoutAnotherRound() throws InterruptedException {
    scheduler.submitTasks(
        List.of(
            createTask(3, SUBSTITUTION, "a", "b", LARGE_BYTES),
            createTask(2, REPAIR, "a", "b", 3 * LARGE_BYTES),
            createTask(1, REPAIR, "a", "b", 2 * LARGE_BYTES)));
    completions.release(2);
    for (long loadId = 1; loadId <= 3; loadId++) {
      assertThat(startedLoadIds.take()).isEqualTo(loadId);
    }
    assertThat(listStartedLoadIds()).containsOnly(1L, 2L, 3L);
    scheduler.beginRound();
    assertThat(listStartedLoadIds()).containsOnly(3L);
  }

  private List<Long> listStartedLoadIds() {
    return scheduler.beginPlanning().stream().map(copy -> copy.request().loadId()).toList();
  }

  private Task createTask(
      long loadId, Purpose purpose, String sourceId, String targetId, long bytes) {
    CopySections request =
        new CopySections(loadId, List.of(new SectionSource(0, List.of(sourceId))));
    return new Task(
        List.of(new Copy(purpose, targetId, request, bytes)),
        () -> {
          startedLoadIds.add(loadId);
          completions.acquireUninterruptibly();
        });
  }
}
