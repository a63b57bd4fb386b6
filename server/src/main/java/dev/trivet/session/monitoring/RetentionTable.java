package dev.trivet.session.monitoring;

import dev.trivet.catalog.AccessControl;
import dev.trivet.catalog.CatalogState;
import dev.trivet.catalog.Privilege;
import dev.trivet.catalog.Retention;
import dev.trivet.catalog.Table;
import dev.trivet.catalog.TableHistory;
import dev.trivet.pgcatalog.CatalogRow;
import dev.trivet.storage.table.StoredLoad;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** The rows of {@code system.retention}: one for each permanent table, and each dropped one. */
record RetentionTable(
    CatalogState state, AccessControl access, Instant now, Predicate<StoredLoad> lacksCopy) {
  Stream<CatalogRow> streamRows() {
    return Stream.concat(
        state.tables().values().stream()
            .filter(table -> Retention.coversTable(table, state.database()))
            .filter(access::hasAnyPrivilege)
            .map(table -> describeTable(table, state.getSchema(table).name())),
        state.retention().listDroppedTables().stream()
            .filter(dropped -> access.hasPrivilege(dropped.table(), Privilege.OWN))
            .map(
                dropped ->
                    describeTable(dropped.table(), dropped.getSchemaName(state.database()))
                        .setValue("drop_time", Retention.toInstant(dropped.dropMicros()))));
  }

  private CatalogRow describeTable(Table table, String schemaName) {
    TableHistory history = state.retention().getHistory(table.id());
    long startMicros =
        Math.max(
            state.retention().getStartMicros(table.id()),
            Retention.computeExpiryMicros(state, ChronoUnit.MICROS.between(Instant.EPOCH, now)));
    return new CatalogRow()
        .setValue("schema_name", schemaName)
        .setValue("table_name", table.name())
        .setValue("earliest_time", Retention.toInstant(history.findExistingMicros(startMicros)))
        .setValue(
            "retained_bytes", history.streamStoredLoads().mapToLong(StoredLoad::storedBytes).sum())
        .setValue("retained_load_count", history.streamStoredLoads().count())
        .setValue(
            "under_replicated_load_count", history.streamStoredLoads().filter(lacksCopy).count());
  }
}
