/** Operations on single numbers and strings, their ranges and their errors. */
package dev.trivet.expression.value;
