/**
 * Rows as bytes: the formats of COPY, shared with the file loader, and the binary form of values,
 * shared with the protocol. Depends on the engine and the limits of {@code sql}.
 *
 * <p>A {@link dev.trivet.copy.RecordReader} splits a stream into fields, and a {@link
 * dev.trivet.copy.RecordConverter} parses the fields into vectors. Both reuse their buffers, so
 * memory does not grow with the input and the text formats allocate no object per value.
 */
package dev.trivet.copy;
