/** The execution of one statement, and a handler for each kind. Only {@code Session} calls it. */
package dev.trivet.session.statement;
