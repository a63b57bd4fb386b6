package dev.trivet.sql.binder;

import dev.trivet.catalog.Table;
import java.util.Set;

/**
 * The result columns of {@code query} match those of {@code table} by position and type.
 *
 * @param absentIndexes the columns that have their default in every row
 */
public record BoundInsert(Table table, BoundQuery query, Set<Integer> absentIndexes) {}
