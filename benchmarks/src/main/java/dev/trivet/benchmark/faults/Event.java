package dev.trivet.benchmark.faults;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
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
      @Nullable Failure error) {}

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
