package dev.trivet.benchmark.faults;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.trivet.benchmark.CacheOutcomes;
import dev.trivet.benchmark.faults.QuerySpec.Group;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One line of a history. Times are nanoseconds since the start of the run, on one clock. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "event")
sealed interface Event {
  /**
   * The first event.
   *
   * @param recordsFaults false if faults come from outside, so that no error can be judged
   */
  record Start(long seed, boolean recordsFaults) implements Event {}

  /** One attempt of a load. */
  record Load(LoadSpec spec, Call call, @Nullable Long commitNanos) implements Event, Write {}

  /**
   * One attempt to copy {@link FaultTable#TRUNCATED} to its archive and truncate it, atomically.
   */
  record Truncation(String isolationLevel, Call call, @Nullable Long commitNanos)
      implements Event, Write {}

  /** One attempt of a {@link RowChangeClient}. Attempts on different parts share no row. */
  record RowChange(FaultTable table, int part, Call call, @Nullable Long commitNanos)
      implements Event, Write {}

  /** One statement of the {@link LedgerClient}, which gives a row {@code version}. */
  record LedgerWrite(
      int rowId, int version, int timeoutMillis, Call call, @Nullable Long commitNanos)
      implements Event, Write {}

  /** All rows of the {@link LedgerClient}, each as {@code id:version}. */
  record LedgerRead(Call call, List<String> rows) implements Event {}

  /** One attempt of a {@link ModelClient} to give a table {@code version}. */
  record ModelWrite(
      String tableName,
      TableModel.Operation operation,
      int version,
      Call call,
      @Nullable Long commitNanos)
      implements Event, Write {
    /**
     * Returns whether an UNDROP found no dropped table, or lost it to a release before its commit.
     */
    boolean hasExpired() {
      return operation == TableModel.Operation.UNDROP
          && (call.hasFailedWith("42P01") || isReleaseConflict());
    }

    private boolean isReleaseConflict() {
      Failure error = call.error();
      return error != null
          && error.isSerializationFailure()
          && error.message().contains("was released");
    }
  }

  /**
   * One request of a {@link ModelClient} that reads {@code version} of a table.
   *
   * @param isPast whether it reads with AS OF
   * @param answers one for each run of the query that ended without an error
   */
  record ModelRead(
      String tableName,
      int version,
      TableModel.Query query,
      boolean isPast,
      Call call,
      List<List<String>> answers,
      CacheOutcomes outcomes)
      implements Event {
    boolean hasExpired() {
      return isPast && call.hasFailedWith("72000");
    }
  }

  /** The value of {@code trivet.retention} for the later requests. */
  record RetentionChange(long millis) implements Event {}

  /** The data files of a foreign directory, just before the operator removes them. */
  record ForeignFiles(String nodeId, int fileCount, List<String> deletedFiles) implements Event {}

  /** A query and its answer. */
  record Query(QuerySpec spec, Call call, List<Group> groups) implements Event {}

  /**
   * A fault, which is in full effect from {@code injectedNanos} to {@code healingNanos}.
   *
   * @param recoveredNanos when every node was ready again
   */
  record Fault(
      FaultKind kind,
      List<String> nodeIds,
      long startNanos,
      long injectedNanos,
      long healingNanos,
      long recoveredNanos)
      implements Event {}

  /** Something that the cluster failed to restore or release within the time allowed. */
  record Residue(Promise promise, String description) implements Event {}

  /** One attempt of a transaction that writes. */
  sealed interface Write {
    Call call();

    /** Returns when the client asked for the commit, or null if it did not. */
    @Nullable Long commitNanos();

    @JsonIgnore
    default boolean isAcknowledged() {
      return commitNanos() != null && call().error == null;
    }

    default boolean mayHaveCommitted() {
      Failure error = call().error;
      return commitNanos() != null && (error == null || error.isConnectionError());
    }

    /** A commit with an unknown outcome may be applied after its call has ended. */
    default boolean mayHaveCommittedDuring(Call other) {
      Long requestNanos = commitNanos();
      return mayHaveCommitted()
          && requestNanos != null
          && requestNanos <= other.endNanos
          && (!isAcknowledged() || other.startNanos <= call().endNanos);
    }
  }

  /**
   * A client's request.
   *
   * @param coordinatorId null if no coordinator accepted a connection
   */
  record Call(
      String clientId,
      @Nullable String coordinatorId,
      long startNanos,
      long endNanos,
      @Nullable Failure error) {
    boolean hasFailedWith(String sqlState) {
      return error != null && error.sqlState().equals(sqlState);
    }
  }

  /** An error that a client got. */
  record Failure(String sqlState, String message) {
    /** Class 08 includes 08007, the unknown outcome of a commit. */
    boolean isConnectionError() {
      return sqlState.startsWith("08");
    }

    boolean isSerializationFailure() {
      return sqlState.equals("40001");
    }

    boolean blamesWorker() {
      return message.contains("worker");
    }

    boolean isTimeout() {
      return sqlState.equals("57014");
    }
  }
}
