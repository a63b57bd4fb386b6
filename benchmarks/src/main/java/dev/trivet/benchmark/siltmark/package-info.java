/**
 * The definition of Siltmark's rows: each value is a pure function of the scale factor, the seed
 * and a key, and is the same on every machine. The generator and the oracle both read these
 * functions. The package depends only on the JDK.
 *
 * <p>Money is in cents, and a day or a week counts from 2024-01-01. No intermediate value overflows
 * up to {@link dev.trivet.benchmark.siltmark.Siltmark#MAX_SCALE_FACTOR}.
 */
package dev.trivet.benchmark.siltmark;
