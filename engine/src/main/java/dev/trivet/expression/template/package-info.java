/**
 * The templates of {@code to_char}, {@code to_date}, {@code to_timestamp} and {@code to_number}.
 */
package dev.trivet.expression.template;
