package dev.trivet.session.monitoring;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.LongUnaryOperator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The running and the most recent queries and loads of one coordinator. Thread-safe. */
public final class QueryLog {
  private static final Logger LOG = LoggerFactory.getLogger(QueryLog.class);

  private static final double MIN_LOGGED_SECONDS = 1;
  private static final int MAX_LOGGED_TEXT_LENGTH = 200;
  private static final int HISTORY_LENGTH = 200;
  private static final int PLAN_HISTORY_LENGTH = 30;
  private static final int MAX_RECORDS_PER_MILLISECOND = 100;

  private final LongUnaryOperator idFactory;
  private final Set<QueryRecord> active = new HashSet<>();
  private final List<QueryRecord> history = new ArrayList<>();
  private final Map<QueryRecord.State, Long> endedCounts = new EnumMap<>(QueryRecord.State.class);
  private double endedSeconds;

  /** Starts from the clock, so that it exceeds the numbers of this node's earlier processes. */
  private long sequenceNumber = MAX_RECORDS_PER_MILLISECOND * System.currentTimeMillis();

  /** {@code idFactory} maps a record's sequence number to its identifier. */
  public QueryLog(LongUnaryOperator idFactory) {
    this.idFactory = idFactory;
  }

  /** Returns the records in order of their start. */
  public synchronized List<QueryRecord> getRecords() {
    List<QueryRecord> records = new ArrayList<>(history);
    records.addAll(active);
    records.sort(Comparator.comparingLong(QueryRecord::getId));
    return records;
  }

  /** Returns how many queries have ended in {@code state} since the process started. */
  public synchronized long getEndedCount(QueryRecord.State state) {
    return endedCounts.getOrDefault(state, 0L);
  }

  /** Returns the total elapsed time of all queries that have ended. */
  public synchronized double getEndedSeconds() {
    return endedSeconds;
  }

  synchronized long createId() {
    return idFactory.applyAsLong(++sequenceNumber);
  }

  synchronized void addRecord(QueryRecord record) {
    record.setId(createId());
    active.add(record);
  }

  void endRecord(QueryRecord record) {
    if (moveToHistory(record)
        && (record.getState() == QueryRecord.State.FAILED
            || record.getElapsedSeconds() >= MIN_LOGGED_SECONDS)) {
      LOG.info("{}", formatOutcome(record.getStatus(MAX_LOGGED_TEXT_LENGTH)));
    }
  }

  /** Returns one line, so that SQL text cannot pass for another entry of the log. */
  private static String formatOutcome(QueryStatus query) {
    return String.format(
            Locale.ROOT,
            "query %d of user %s %s after %.1f s%.400s: %s",
            query.id(),
            query.user(),
            query.state(),
            query.elapsedSeconds(),
            query.error() == null ? "" : " (" + query.error() + ")",
            query.text())
        .replaceAll("[\\s\\p{Cntrl}]+", " ");
  }

  /** Returns false for a record that was never added. */
  private synchronized boolean moveToHistory(QueryRecord record) {
    boolean wasActive = active.remove(record);
    if (wasActive) {
      endedCounts.merge(record.getState(), 1L, Long::sum);
      endedSeconds += record.getElapsedSeconds();
      history.add(record);
      if (history.size() > HISTORY_LENGTH) {
        history.removeFirst();
      }
      if (history.size() > PLAN_HISTORY_LENGTH) {
        history.get(history.size() - PLAN_HISTORY_LENGTH - 1).dropPlan();
      }
    }
    return wasActive;
  }
}
