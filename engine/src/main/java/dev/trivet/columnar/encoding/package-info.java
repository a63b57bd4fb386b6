/**
 * Byte formats of vectors. Depends only on {@code columnar}.
 *
 * <p>There are two, because their costs differ. {@link dev.trivet.columnar.encoding.BatchCodec} is
 * for bytes that are read once (spills, results, load messages) and only bit-packs. {@link
 * dev.trivet.columnar.encoding.ChunkEncoder} is for table data, which is written once and read by
 * every query: it transforms a column and entropy-codes the result. See docs/internals/storage.md.
 */
package dev.trivet.columnar.encoding;
