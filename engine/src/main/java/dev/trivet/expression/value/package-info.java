/** Operations on single numbers and strings, their limits and their errors. */
package dev.trivet.expression.value;
