package dev.trivet.session.monitoring;

import dev.trivet.io.Futures;
import dev.trivet.io.disk.Disk;
import dev.trivet.io.message.MessageId;
import dev.trivet.io.message.Request;
import dev.trivet.node.NodeAddress;
import dev.trivet.node.PeriodicTask;
import dev.trivet.session.Services;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Decides when a coordinator stores its history entries: periodically, early, or on request. */
public final class HistoryService implements AutoCloseable {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(250);
  private static final Duration JOURNAL_TIMEOUT = Duration.ofSeconds(2);
  public static final Duration FLUSH_TIMEOUT = Duration.ofSeconds(5);

  /** Has a coordinator try to store its entries. The reply is whether that has ended in time. */
  @MessageId("session.flush_history")
  public record FlushHistory() implements Request<Boolean> {}

  private final HistoryBuffer buffer;
  private final HistoryJournal journal;
  private final HistorySpool spool;
  private final HistoryWriter writer;
  private final Duration interval;
  private final PeriodicTask task =
      new PeriodicTask("query-history", POLL_INTERVAL, this::writeIfDue);
  private final AtomicReference<@Nullable CompletableFuture<Void>> requestedWrite =
      new AtomicReference<>();

  // Used only by the thread of the task.
  private long intervalNumber;
  private boolean hasFailed;

  /**
   * With an {@code interval} of zero, only a request or a filling buffer causes a write, and {@code
   * disk} gets no journal. {@code readColumn} returns the one column of a query of all stored
   * entries.
   */
  public HistoryService(
      Services services,
      QueryHistory history,
      Duration interval,
      Disk disk,
      Function<String, List<String>> readColumn) {
    this.interval = interval;
    buffer = history.getBuffer();
    journal = new HistoryJournal(disk, JOURNAL_TIMEOUT);
    if (!interval.isZero()) {
      history.setJournal(journal);
    }
    spool = new HistorySpool(disk, JOURNAL_TIMEOUT);
    history.setSpool(spool);
    writer = new HistoryWriter(services, buffer, journal, readColumn);
    intervalNumber = getIntervalNumber();
    services.transport().register(FlushHistory.class, _ -> awaitWrite());
    task.start();
  }

  /** Has all coordinators store their entries, and waits a limited time for that. */
  public static void flushCoordinators(Services services) {
    List<String> nodeIds = services.coordinators().stream().map(NodeAddress::nodeId).toList();
    Futures.awaitQuietly(
        services.transport().callAll(nodeIds, new FlushHistory()).values(), FLUSH_TIMEOUT);
  }

  @Override
  public void close() {
    task.close();
    writer.cancelLookup();
    journal.close();
  }

  private boolean awaitWrite() {
    CompletableFuture<Void> write =
        requestedWrite.updateAndGet(old -> old == null ? new CompletableFuture<>() : old);
    task.trigger();
    return Futures.awaitQuietly(List.of(write), FLUSH_TIMEOUT);
  }

  private void writeIfDue() {
    CompletableFuture<Void> request = requestedWrite.getAndSet(null);
    if (request == null
        && intervalNumber == getIntervalNumber()
        && (hasFailed
            || !(buffer.needsEarlyWrite()
                || spool.hasResolvedFiles()
                || writer.hasLookupResult()))) {
      return;
    }
    intervalNumber = getIntervalNumber();
    hasFailed = true;
    try {
      do {
        spool.moveEntries(buffer);
        writer.writeBatch();
      } while (spool.hasResolvedFiles());
      hasFailed = false;
    } finally {
      if (request != null) {
        request.complete(null);
      }
    }
  }

  /** Follows the wall clock, so that all coordinators' commits cause one maintenance round. */
  private long getIntervalNumber() {
    return interval.isZero() ? 0 : System.currentTimeMillis() / interval.toMillis();
  }
}
