/**
 * Rows as delimited text: the CSV and text formats of COPY, shared with the file loader. Depends on
 * the engine and the limits of {@code sql}.
 *
 * <p>A {@link dev.trivet.copy.RecordReader} splits a stream into fields, and a {@link
 * dev.trivet.copy.RecordConverter} parses the fields into vectors. Both reuse their buffers, so
 * memory does not grow with the input and no object is allocated per value.
 */
package dev.trivet.copy;
