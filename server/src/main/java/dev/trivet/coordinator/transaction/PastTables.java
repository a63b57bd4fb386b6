package dev.trivet.coordinator.transaction;

import dev.trivet.catalog.Catalog;
import dev.trivet.catalog.CatalogSnapshot;
import dev.trivet.catalog.CatalogState;
import dev.trivet.catalog.PastRows;
import dev.trivet.catalog.Retention;
import dev.trivet.catalog.Table;
import dev.trivet.catalog.TableHistory;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.io.Clock;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;

/**
 * The past versions of tables that one statement reads, with the leases of their files. Each comes
 * from the latest catalog, so it is the same in every transaction. One thread uses this at a time.
 */
public final class PastTables implements AutoCloseable {
  private record Key(long tableId, long micros) {}

  private record Version(Table table, CatalogSnapshot snapshot) {}

  private final Catalog catalog;
  private final Clock clock;
  private final Map<Key, Version> versions = new HashMap<>();

  PastTables(Catalog catalog, Clock clock) {
    this.catalog = catalog;
    this.clock = clock;
  }

  /** Returns the rows of {@code table} at {@code micros}, as a table with a negative id. */
  public Table openTable(Table table, long micros) {
    return versions.computeIfAbsent(new Key(table.id(), micros), _ -> openVersion(table, micros))
        .table;
  }

  /** Returns {@code snapshot} with the opened tables, for planning and scans. */
  public CatalogSnapshot extendSnapshot(CatalogSnapshot snapshot) {
    CatalogState state = snapshot.getState();
    for (Version version : versions.values()) {
      state =
          state.replaceTables(
              List.of(version.table),
              List.copyOf(version.snapshot.getState().replicaMaps().values()));
    }
    return versions.isEmpty() ? snapshot : snapshot.withState(state, () -> {});
  }

  @Override
  public void close() {
    versions.values().forEach(version -> version.snapshot.close());
    versions.clear();
  }

  private Version openVersion(Table table, long micros) {
    advanceCommitTime(micros);
    // Workers cache the copies of small tables by id, for the queries of all coordinators.
    long pastId = ThreadLocalRandom.current().nextLong(Long.MIN_VALUE, Integer.MIN_VALUE);
    CatalogSnapshot snapshot =
        catalog.openTableSnapshot(
            latest -> selectRows(latest.getState(), table, micros).createTable(pastId));
    return new Version(snapshot.getTable(pastId), snapshot);
  }

  /**
   * Ensures that no later commit gets a time up to {@code micros}, which would change the answer.
   */
  private void advanceCommitTime(long micros) {
    if (micros <= catalog.getLocalState().retention().commitMicros()) {
      return;
    }
    if (micros > clock.getEpochMicros()) {
      throw new TrivetException(
          SqlState.INVALID_PARAMETER_VALUE,
          "the time %s is in the future".formatted(Retention.toInstant(micros)));
    }
    catalog.commitChanges(List.of());
  }

  private PastRows selectRows(CatalogState state, Table seen, long micros) {
    long startMicros =
        Math.max(
            state.retention().getStartMicros(seen.id()),
            Retention.computeExpiryMicros(state, clock.getEpochMicros()));
    if (micros < startMicros) {
      throw new TrivetException(
          SqlState.SNAPSHOT_TOO_OLD,
          "table \"%s\" as of %s is no longer retained; the earliest retained time is %s"
              .formatted(
                  seen.name(), Retention.toInstant(micros), Retention.toInstant(startMicros)));
    }
    TableHistory history = state.retention().getHistory(seen.id());
    Table table =
        state
            .findRetainedTable(seen.id())
            .filter(_ -> history.existedAt(micros))
            .orElseThrow(
                () ->
                    new TrivetException(
                        SqlState.UNDEFINED_TABLE,
                        "table \"%s\" did not exist at %s"
                            .formatted(seen.name(), Retention.toInstant(micros))));
    return new PastRows(table, history, micros);
  }
}
