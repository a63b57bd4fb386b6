/** Evaluates typed expressions on batches, and predicates on column ranges. */
package dev.trivet.expression.evaluator;
