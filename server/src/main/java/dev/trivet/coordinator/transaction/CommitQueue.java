package dev.trivet.coordinator.transaction;

import dev.trivet.catalog.Change;
import dev.trivet.catalog.LoadRecord;
import dev.trivet.catalog.LoadRecord.CommitTicket;
import dev.trivet.io.Clock;
import java.time.Duration;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One commit's position among those that add rows to its tables. A commit that must validate the
 * rows of others is rejected if more arrive meanwhile, so a stream of small loads would starve a
 * large one. It then takes a ticket, and later commits queue behind that. Only progress depends on
 * the queue, and so on the coordinators' clocks.
 */
final class CommitQueue implements AutoCloseable {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(1);

  /** Also the time for which a frozen coordinator's small commit delays others. */
  private static final long MIN_DURATION_MILLIS = 2000;

  private static final Comparator<LoadRecord> ORDER =
      Comparator.comparingLong(LoadRecord::startMillis).thenComparingLong(LoadRecord::loadId);

  private final Transactions transactions;
  private final Clock clock;
  private final List<Long> tableIds;
  private @Nullable LoadRecord holder;

  CommitQueue(Transactions transactions, Collection<Long> tableIds) {
    this.transactions = transactions;
    this.tableIds = List.copyOf(tableIds);
    clock = transactions.getClock();
  }

  /** Returns whether another commit has a ticket that precedes this one. */
  boolean hasPredecessor() {
    return streamPredecessors().findAny().isPresent();
  }

  /**
   * Takes a ticket, unless this commit has an unexpired one, and waits for the earlier ones.
   *
   * @param validationMillis the duration of this transaction's longest validation
   */
  void awaitPredecessors(long validationMillis) {
    CommitTicket previous = holder == null ? null : holder.ticket();
    if (previous == null || previous.expiryMillis() <= clock.getEpochMillis()) {
      close();
      long durationMillis =
          Math.max(
              2 * validationMillis,
              previous == null ? MIN_DURATION_MILLIS : 2 * previous.durationMillis());
      long waitMillis = streamPredecessors().mapToLong(CommitTicket::durationMillis).sum();
      holder =
          transactions.registerHiddenLoad(
              new CommitTicket(
                  tableIds, durationMillis, clock.getEpochMillis() + waitMillis + durationMillis));
    }
    while (hasPredecessor()) {
      clock.sleep(POLL_INTERVAL);
    }
  }

  /** Returns the changes with which the commit's own entry releases the ticket. */
  List<Change> createReleaseChanges() {
    return holder == null ? List.of() : List.of(new Change.AbortLoads(List.of(holder.loadId())));
  }

  /** Records that an entry with {@link #createReleaseChanges} has committed. */
  void recordCommit() {
    if (holder != null) {
      transactions.releaseLoad(holder.loadId());
      holder = null;
    }
  }

  @Override
  public void close() {
    if (holder != null) {
      transactions.abortLoads(List.of(holder.loadId()));
      holder = null;
    }
  }

  private Stream<CommitTicket> streamPredecessors() {
    long nowMillis = clock.getEpochMillis();
    return transactions.getCatalog().getLocalState().runningLoads().values().stream()
        .filter(load -> holder == null || ORDER.compare(load, holder) < 0)
        .flatMap(load -> Stream.ofNullable(load.ticket()))
        .filter(
            ticket ->
                ticket.expiryMillis() > nowMillis
                    && !Collections.disjoint(ticket.tableIds(), tableIds));
  }
}
