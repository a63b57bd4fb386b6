package dev.trivet.coordinator.transaction;

import dev.trivet.catalog.Catalog;
import dev.trivet.catalog.CatalogSnapshot;
import dev.trivet.catalog.CatalogState;
import dev.trivet.catalog.Change;
import dev.trivet.catalog.PastRows;
import dev.trivet.catalog.Retention;
import dev.trivet.catalog.Table;
import dev.trivet.catalog.TableHistory;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.io.Clock;
import dev.trivet.storage.table.StoredColumns;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/**
 * The past versions of tables that one statement reads, with the leases of their files. Each comes
 * from the latest catalog, so its rows are the same in every transaction. One thread uses this at a
 * time.
 */
public final class PastTables implements AutoCloseable {
  private record Key(long tableId, long micros) {}

  private record Version(Table table, CatalogSnapshot snapshot) {}

  private final Transactions transactions;
  private final Catalog catalog;
  private final Clock clock;
  private final Map<Key, Version> versions = new HashMap<>();

  PastTables(Transactions transactions, Clock clock) {
    this.transactions = transactions;
    catalog = transactions.getCatalog();
    this.clock = clock;
  }

  /** Returns the latest committed state, which has every entry up to {@code micros}. */
  public CatalogState readLatestState(long micros) {
    advanceCommitTime(micros);
    try (CatalogSnapshot snapshot = catalog.openSnapshot()) {
      return snapshot.getState();
    }
  }

  /**
   * Returns the rows of {@code table} at {@code micros}, as a table with a negative id. Its columns
   * follow the uncommitted changes of {@code transaction}.
   */
  public Table openTable(Table table, long micros, Transaction transaction) {
    return versions.computeIfAbsent(
            new Key(table.id(), micros), _ -> openVersion(table, micros, transaction))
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

  private Version openVersion(Table table, long micros, Transaction transaction) {
    advanceCommitTime(micros);
    // Workers cache the copies of small tables by id, for the queries of all coordinators.
    long pastId = ThreadLocalRandom.current().nextLong(Long.MIN_VALUE, Integer.MIN_VALUE);
    CatalogSnapshot snapshot =
        catalog.openTableSnapshot(
            latest ->
                createTable(
                    selectRows(latest.getState(), table, micros), pastId, table, transaction));
    return new Version(snapshot.getTable(pastId), snapshot);
  }

  private static Table createTable(
      PastRows rows, long pastId, Table seen, Transaction transaction) {
    Table latest = rows.table();
    List<Integer> oldIndexes =
        new ArrayList<>(IntStream.range(0, latest.layout().columns().size()).boxed().toList());
    List<Change> changes =
        transaction.listDefinitionChanges().stream()
            .filter(change -> changesColumns(change, seen.id()))
            .toList();
    if (changes.isEmpty()) {
      return rows.createTable(pastId, latest.layout(), oldIndexes);
    }
    Optional<Table> base = transaction.getCommittedState().findRetainedTable(seen.id());
    if (base.filter(table -> table.alterationCount() == latest.alterationCount()).isEmpty()) {
      throw new TrivetException(
          SqlState.SERIALIZATION_FAILURE,
          "another transaction has altered table \"%s\"".formatted(seen.name()));
    }
    for (Change change : changes) {
      if (change instanceof Change.AddColumn) {
        oldIndexes.add(StoredColumns.ABSENT);
      } else if (change instanceof Change.DropColumn drop) {
        oldIndexes.remove(/* index */ drop.columnIndex());
      }
    }
    return rows.createTable(pastId, seen.layout(), oldIndexes);
  }

  private static boolean changesColumns(Change change, long tableId) {
    return switch (change) {
      case Change.AddColumn add -> add.tableId() == tableId;
      case Change.DropColumn drop -> drop.tableId() == tableId;
      case Change.RenameColumn rename -> rename.tableId() == tableId;
      default -> false;
    };
  }

  /**
   * Ensures that no later commit gets a time up to {@code micros}, which would change the answer.
   */
  private void advanceCommitTime(long micros) {
    transactions.checkClock();
    if (micros <= catalog.getLocalState().retention().commitMicros()) {
      return;
    }
    if (micros > clock.getEpochMicros()) {
      throw new TrivetException(
          SqlState.INVALID_PARAMETER_VALUE,
          "the time %s is in the future".formatted(Retention.toInstant(micros)));
    }
    var _ = transactions.reserveId(List.of());
  }

  /**
   * Throws if the table's next change may have happened by {@code micros}. The microsecond before a
   * change still denotes the rows before it, so every retained version remains readable.
   */
  private static void checkUnambiguous(
      CatalogState state, Table table, long micros, long changeMicros) {
    if (micros < changeMicros - 1 && state.retention().anomalies().isFutureDated(changeMicros)) {
      throw new TrivetException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          ("table \"%s\" as of %s is ambiguous: the coordinators' clocks were set back, so its next"
                  + " change, dated %s, may have happened earlier; the rows before that change have"
                  + " the time %s")
              .formatted(
                  table.name(),
                  Retention.toInstant(micros),
                  Retention.toInstant(changeMicros),
                  Retention.toInstant(changeMicros - 1)));
    }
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
    history
        .findNextChangeMicros(micros)
        .ifPresent(changeMicros -> checkUnambiguous(state, seen, micros, changeMicros));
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
