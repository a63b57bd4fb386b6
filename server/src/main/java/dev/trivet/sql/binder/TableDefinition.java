package dev.trivet.sql.binder;

import dev.trivet.storage.table.TableLayout;

/** A table that a statement creates. */
public record TableDefinition(String name, TableLayout layout) {}
