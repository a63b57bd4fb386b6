/** The patterns of LIKE and SIMILAR TO. */
package dev.trivet.expression.pattern;
