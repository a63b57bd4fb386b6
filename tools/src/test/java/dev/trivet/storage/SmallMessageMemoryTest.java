package dev.trivet.storage;

import static dev.trivet.knownbugs.ExpectedFailure.assertBugShows;
import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.cluster.InProcessCluster;
import dev.trivet.cluster.InProcessOptions;
import dev.trivet.columnar.DataType;
import dev.trivet.coordinator.transaction.Transaction;
import dev.trivet.io.Futures;
import dev.trivet.io.IoAccount;
import dev.trivet.io.Transport;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** The expected failure of the memory limit for load messages that need no permit. */
@Timeout(120)
@Execution(ExecutionMode.CONCURRENT)
class SmallMessageMemoryTest {
  private static final int MESSAGE_BYTES = 255 << 10;

  /** Too short for expiring permits to admit the worker's memory size, at a tenth in each 10 s. */
  private static final Duration RECEIVE_TIMEOUT = Duration.ofSeconds(60);

  private static final TableLayout LAYOUT =
      TableLayout.of(
          List.of(new TableLayout.ColumnLayout("id", DataType.BIGINT, true)),
          TableLayout.Distribution.HASH,
          List.of(0));

  @Test
  void pendingMessagesOfManyWritersFitInTheWorkersMemory(@TempDir Path directory) {
    InProcessOptions options = InProcessOptions.ofWorkers(2);
    AtomicLong pendingBytes = new AtomicLong();
    CompletableFuture<Void> memoryExceeded = new CompletableFuture<>();
    CompletableFuture<Void> testEnd = new CompletableFuture<>();
    try (InProcessCluster cluster = InProcessCluster.start(directory, options);
        Transaction transaction =
            cluster.getCoordinator("coordinator-0").getTransactions().begin(false)) {
      long tableId = transaction.createTable("t", LAYOUT).id();
      long loadId = transaction.beginLoad(tableId, null).getTarget().loadId();
      cluster
          .getNode("worker-0")
          .getTransport()
          .setRequestInterceptor(
              request -> {
                if (request instanceof AppendRows) {
                  if (pendingBytes.addAndGet(MESSAGE_BYTES) > options.memoryBytes()) {
                    memoryExceeded.complete(null);
                  }
                  Futures.await(testEnd);
                }
              });
      Transport sender = cluster.getNode("coordinator-0").getTransport();
      byte[] payload = new byte[MESSAGE_BYTES];
      for (long writerId = 0; writerId <= options.memoryBytes() / MESSAGE_BYTES; writerId++) {
        AppendRows request = new AppendRows(loadId, writerId, 0);
        var _ = AppendPermits.sendRows(sender, "worker-0", request, payload, new IoAccount());
      }

      assertBugShows(
          32,
          "pending messages exceed memory_bytes",
          () ->
              assertThat(Futures.awaitQuietly(List.of(memoryExceeded), RECEIVE_TIMEOUT))
                  .as("pending messages exceed memory_bytes=%d", options.memoryBytes())
                  .isFalse());
    } finally {
      // Cancellation fails the calls before a handler decodes their placeholder payload.
      testEnd.cancel(false);
    }
  }
}
