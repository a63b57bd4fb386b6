/**
 * The syntax tree: immutable records with unresolved names. Unquoted identifiers are in lower case.
 * A {@code position} is the 1-based character index in the statement text.
 */
package dev.trivet.sql.ast;
