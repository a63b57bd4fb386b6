/** The built-in scalar functions and their registry. */
package dev.trivet.expression.function;
