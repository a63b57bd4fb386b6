/** Vectorized evaluators of single operations, and the buffers that they share. */
package dev.trivet.expression.kernel;
