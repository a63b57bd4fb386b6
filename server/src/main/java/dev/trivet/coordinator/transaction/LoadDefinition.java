package dev.trivet.coordinator.transaction;

import dev.trivet.catalog.Table;
import dev.trivet.storage.statistics.TableStatistics;
import dev.trivet.storage.table.StoredColumns;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * What a {@link Load} writes.
 *
 * @param table has the layout of the written rows, which may differ from that in the catalog
 * @param onFinish takes the load once it is durable
 */
record LoadDefinition(
    Table table,
    @Nullable String label,
    boolean isDeletion,
    StoredColumns columns,
    BiConsumer<Load, TableStatistics> onFinish) {}
