package dev.trivet.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.catalog.ObjectProperties;
import dev.trivet.cluster.InProcessCluster;
import dev.trivet.cluster.InProcessOptions;
import dev.trivet.columnar.DataType;
import dev.trivet.coordinator.transaction.Transaction;
import dev.trivet.io.Futures;
import dev.trivet.io.IoAccount;
import dev.trivet.io.network.Transport;
import dev.trivet.storage.table.TableLayout;
import dev.trivet.storage.write.AppendPermits;
import dev.trivet.storage.write.AppendRows;
import dev.trivet.storage.write.BatchEntry;
import dev.trivet.storage.write.BatchSummary;
import dev.trivet.storage.write.ReplicaSender;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

@Timeout(120)
@Execution(ExecutionMode.CONCURRENT)
class SmallMessageMemoryTest {
  private static final int MESSAGE_BYTES = 255 << 10;

  private static final TableLayout LAYOUT =
      TableLayout.of(
          List.of(new TableLayout.ColumnLayout("id", DataType.BIGINT, true)),
          TableLayout.Distribution.HASH,
          List.of(0));

  @Test
  void pendingMessagesOfManyWritersFitInTheWorkersMemory(@TempDir Path directory) {
    InProcessOptions options = InProcessOptions.ofWorkers(2);
    AtomicLong pendingBytes = new AtomicLong();
    Set<Long> startedWriterIds = ConcurrentHashMap.newKeySet();
    long writerCount = options.memoryBytes() / MESSAGE_BYTES + 1;
    CompletableFuture<Void> overflow = new CompletableFuture<>();
    CompletableFuture<Void> testEnd = new CompletableFuture<>();
    try (InProcessCluster cluster = InProcessCluster.start(directory, options);
        Transaction transaction =
            cluster.getCoordinator("coordinator-0").getTransactions().begin(false)) {
      long tableId = transaction.createTable("t", LAYOUT, ObjectProperties.LEGACY).id();
      long loadId = transaction.beginLoad(tableId, null).getTarget().loadId();
      cluster
          .getNode("worker-0")
          .getTransport()
          .setRequestInterceptor(
              request -> {
                if (request instanceof AppendPermits.AcquirePermit permit) {
                  startedWriterIds.add(permit.writerId());
                } else if (request instanceof AppendRows rows) {
                  if (pendingBytes.addAndGet(MESSAGE_BYTES) >= options.memoryBytes()) {
                    overflow.complete(null);
                  }
                  startedWriterIds.add(rows.writerId());
                  Futures.await(testEnd);
                }
              });
      Transport sender = cluster.getNode("coordinator-0").getTransport();
      byte[] payload = new byte[MESSAGE_BYTES];
      for (long writerId = 0; writerId < writerCount; writerId++) {
        new ReplicaSender(sender, "worker-0", loadId, writerId, new IoAccount())
            .addBatch(
                new BatchEntry(0, 0, new BatchSummary(1, MESSAGE_BYTES, new long[0]), payload));
      }

      InProcessCluster.waitUntil(
          "each writer has sent a request",
          () -> startedWriterIds.size() == writerCount && pendingBytes.get() > 0);
      // Messages that already have a permit may still be on their way.
      Futures.awaitQuietly(List.of(overflow), Duration.ofSeconds(10));
      assertThat(pendingBytes).hasValueLessThan(options.memoryBytes());
    } finally {
      // Cancellation fails the calls before a handler decodes their placeholder payload.
      testEnd.cancel(false);
    }
  }
}
