/**
 * Logical rewrites that spread a large window partition, or a large group of an ordered-set
 * aggregate, over all lanes. Estimates decide only whether they apply: each is exact for any data.
 * Depends on {@code optimizer.rewrite} and {@code optimizer.estimate}.
 */
package dev.trivet.optimizer.skew;
