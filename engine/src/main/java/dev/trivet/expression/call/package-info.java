/** The signature of a scalar function, and how its implementation receives a row. */
package dev.trivet.expression.call;
