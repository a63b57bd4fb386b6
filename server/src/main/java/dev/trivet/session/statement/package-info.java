/**
 * Runs statements. {@code StatementExecutor} opens a {@code StatementContext} for each, and
 * dispatches it to the commands of its kind.
 */
package dev.trivet.session.statement;
