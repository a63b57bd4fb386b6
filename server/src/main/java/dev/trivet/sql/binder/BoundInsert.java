package dev.trivet.sql.binder;

import dev.trivet.catalog.Table;

/** The result columns of {@code query} match those of {@code table} by position and type. */
public record BoundInsert(Table table, BoundQuery query) {}
