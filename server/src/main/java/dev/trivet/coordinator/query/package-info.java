/**
 * The life of a query on its coordinator: plan, admit, run the fragments one by one, and spool the
 * result. Depends on the engine, {@code catalog}, {@code optimizer} and {@code membership}.
 *
 * <p>An attempt counts only when every worker has reported success, and the client sees no row
 * before the whole result is spooled, so a failure at any moment is repaired by running fragments
 * again. If mirrored outputs survive, the plan is kept and the lost worker's tasks move; otherwise
 * the query is planned afresh for the remaining workers. A fragment is always rerun whole, so it
 * does not matter that its rows may take other routes the second time.
 *
 * <p>While a fragment runs, {@code AttemptMonitor} polls its row counts. If they make another plan
 * faster, that plan replaces the running one, and may read its committed outputs.
 */
package dev.trivet.coordinator.query;
