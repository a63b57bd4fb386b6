/**
 * The text form of values, the templates of {@code to_char} and its inverses, and LIKE patterns.
 */
package dev.trivet.expression.text;
