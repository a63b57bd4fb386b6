/**
 * Answers queries from earlier results. {@link dev.trivet.reuse.CachedQuery} returns a stored
 * result if no table has changed, and otherwise brings the states of its aggregates up to date.
 * Nothing is ever invalidated: each entry names the table watermarks that it holds for, and each
 * statement compares them with its own snapshot. So coordinators need no protocol between their
 * caches.
 */
package dev.trivet.reuse;
