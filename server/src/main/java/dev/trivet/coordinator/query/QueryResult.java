package dev.trivet.coordinator.query;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BatchReader;
import dev.trivet.optimizer.OptimizedPlan;
import dev.trivet.plan.QueryStatistics;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A complete result, spooled on the coordinator. Closing it frees the spool. */
public final class QueryResult implements BatchReader {
  private final ResultSpool spool;
  private final BatchReader reader;
  private @Nullable OptimizedPlan plan;
  private final QueryStatistics statistics;

  QueryResult(ResultSpool spool, OptimizedPlan plan, QueryStatistics statistics) {
    this.spool = spool;
    this.plan = plan;
    this.statistics = statistics;
    reader = spool.openReader();
  }

  /** Returns the next rows, with the query's result columns in order. */
  @Override
  public @Nullable Batch read() {
    return reader.read();
  }

  /** Returns another reader of all rows. */
  public BatchReader openReader() {
    return spool.openReader();
  }

  public long getRowCount() {
    return spool.getRowCount();
  }

  /** Returns the most memory that this result holds between two reads. */
  public long getReaderBytes() {
    return spool.getReaderBytes();
  }

  public OptimizedPlan getPlan() {
    return Objects.requireNonNull(plan, "the result's plan was released");
  }

  /** Frees the plan and its planner, which {@link #getReaderBytes} does not include. */
  public void releasePlan() {
    plan = null;
  }

  public QueryStatistics getStatistics() {
    return statistics;
  }

  @Override
  public void close() {
    spool.close();
  }
}
