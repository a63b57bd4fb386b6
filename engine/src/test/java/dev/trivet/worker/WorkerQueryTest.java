package dev.trivet.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.execution.MemoryPool;
import dev.trivet.execution.TemporarySpace;
import dev.trivet.io.IoAccount;
import dev.trivet.io.disk.Disk;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WorkerQueryTest {
  /** Each checkpointed range counts as an attempt, so a query can have dozens. */
  @Test
  void endReleasesTheOutputsOfAnyNumberOfAttempts(@TempDir Path directory) {
    MemoryPool pool = new MemoryPool(1 << 20);
    TemporarySpace space = new TemporarySpace(List.of(new Disk(directory)), pool);
    for (int attemptCount = 1; attemptCount <= 50; attemptCount++) {
      WorkerQuery query = new WorkerQuery("coordinator-0", space, pool);
      for (long attemptId = 1; attemptId <= attemptCount; attemptId++) {
        query.openOutput(attemptId, 0, 1).append(new byte[100], new IoAccount(attemptId));
      }
      assertThat(pool.getUsedBytes()).isPositive();
      assertThat(query.end()).isCompleted();
      assertThat(pool.getUsedBytes()).isZero();
    }
  }
}
