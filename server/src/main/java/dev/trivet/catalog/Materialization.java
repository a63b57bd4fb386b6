package dev.trivet.catalog;

import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/**
 * What a materialized view has besides the {@link Table} that stores its rows.
 *
 * @param query its name, properties and column names are outdated; see {@link Table#findQuery}
 * @param refresh the one that wrote the table's rows
 */
public record Materialization(View query, Refresh refresh) {
  /**
   * One REFRESH.
   *
   * @param snapshotVersion the catalog version that it read, or the latest one in which another
   *     REFRESH has found the same rows
   * @param hasUncommittedInput whether it also read changes of its own transaction
   * @param states what the next refresh may start from
   */
  public record Refresh(
      long id,
      Method method,
      long snapshotVersion,
      boolean hasUncommittedInput,
      List<State> states) {
    static final Refresh NONE = new Refresh(ObjectIds.NONE, Method.NO_DATA, 0, false, List.of());

    public Optional<State> findState(String fingerprint) {
      return states.stream().filter(state -> state.fingerprint.equals(fingerprint)).findFirst();
    }

    public Refresh withSnapshotVersion(long version) {
      return new Refresh(id, method, version, hasUncommittedInput, states);
    }

    Refresh mapWatermarks(Function<TableWatermark, Optional<TableWatermark>> mapper) {
      return new Refresh(
          id,
          method,
          snapshotVersion,
          hasUncommittedInput,
          states.stream().map(state -> state.mapWatermarks(mapper)).toList());
    }
  }

  /** How a refresh has computed the rows. The names are part of the stored format. */
  public enum Method {
    NO_DATA,
    FULL,
    /** From stored states, into which it merged the appended rows. */
    MERGE,
    /** It kept the view's rows, and added new ones. */
    APPEND
  }

  /**
   * The rows of the plan with {@code fingerprint}, for its tables at {@code watermarks}.
   *
   * @param watermarks without those of tables that were read with rows that no version has
   * @param tableId the view itself, or an internal table, which may have been dropped
   */
  public record State(String fingerprint, List<TableWatermark> watermarks, long tableId) {
    private State mapWatermarks(Function<TableWatermark, Optional<TableWatermark>> mapper) {
      return new State(
          fingerprint, watermarks.stream().map(mapper).flatMap(Optional::stream).toList(), tableId);
    }
  }

  public static Table setQuery(Table table, View query) {
    Materialization previous = table.materialization();
    return table.withMaterialization(
        new Materialization(query, previous == null ? Refresh.NONE : previous.refresh));
  }

  static Table setRefresh(Table table, Refresh refresh) {
    return table.withMaterialization(new Materialization(table.findQuery().orElseThrow(), refresh));
  }
}
