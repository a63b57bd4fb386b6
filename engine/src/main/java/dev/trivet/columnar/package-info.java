/**
 * Types, vectors, batches and key hashing. Depends on no other package.
 *
 * <p>Every SQL type has one of two physical forms, a {@code long} or a byte string (see {@link
 * dev.trivet.columnar.DataType}), so storage, exchanges and joins have two code paths and not one
 * per type. That also keeps the code that each worker's JIT must compile small.
 */
package dev.trivet.columnar;
