/** The built-in scalar functions and operators, each implemented for one row. */
package dev.trivet.expression.function;
