/**
 * Tables, views, users, loads and placement, replicated among the coordinators. Depends on the
 * engine's packages only.
 *
 * <p>{@link dev.trivet.catalog.CatalogState} is an immutable value, and each log entry is a pure
 * function from one state to the next. A snapshot is therefore a reference to one state, and a
 * transaction reads its own writes by applying its staged changes to a snapshot.
 */
package dev.trivet.catalog;
