package dev.trivet.columnar.encoding;

/** How the concatenated bytes of a page of flat strings are stored. The ordinals are stored. */
enum StringCompression {
  /** Unchanged: for a few bytes, or incompressible ones. */
  NONE,
  /** Each byte as an entropy-coded symbol: for codes and identifiers. */
  ENTROPY,
  /** Zstandard: for text with repeated words. */
  ZSTD;

  static final int BYTE_SYMBOL_COUNT = 256;

  /** ENTROPY codes this many bytes at a time, which bounds the coder's scratch memory. */
  static final int SEGMENT_BYTES = 8192;
}
