/** Turns names and arguments into typed expressions, folds them and prints them. */
package dev.trivet.expression.resolver;
