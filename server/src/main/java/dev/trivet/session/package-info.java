/**
 * A client's session: its settings, transaction state, prepared statements and portals, and the
 * dispatch of its statements. Knows nothing of bytes on the wire; results go to a {@link
 * dev.trivet.session.result.Client}. Depends on {@code coordinator}, {@code sql}, {@code
 * optimizer}, {@code catalog}, {@code copy}, {@code pgcatalog} and the engine.
 *
 * <p>A query goes from {@link dev.trivet.session.Session} to {@code StatementExecutor}, which opens
 * a snapshot ({@code StatementContext}), and to its {@code StatementHandler}, which binds it and
 * calls the coordinator's {@code QueryRunner}. One thread uses a session. Other threads only
 * interrupt it, through {@code Cancellation}.
 */
package dev.trivet.session;
