package dev.trivet.execution.join;

/**
 * How a build row is stored in a cell: each of its words in as few little-endian bytes as hold it.
 * Word 0 keeps only the lowest {@link #tagBits} of its code. The next bit is set in every cell that
 * has a row.
 */
final class CellFormat {
  /** The bits that distinguish the codes of one directory entry, if its slots do not. */
  final int tagBits;

  final int matchBit;
  final int wordCount;
  final int cellBytes;
  private final int[] wordOffsets;

  CellFormat(JoinSpec spec, int tagBits) {
    this.tagBits = tagBits;
    matchBit = spec.getMatchBit();
    wordCount = spec.wordCount;
    wordOffsets = new int[wordCount + 1];
    for (int word = 0; word < wordCount; word++) {
      int bitCount = spec.buildLayout.getWordBits(word) - (word == 0 ? matchBit - tagBits : 0);
      wordOffsets[word + 1] = wordOffsets[word] + Math.ceilDiv(bitCount, Byte.SIZE);
    }
    cellBytes = wordOffsets[wordCount];
  }

  long getTagMask() {
    return (1L << tagBits) - 1;
  }

  /** Returns the offset of {@code word} within a cell. */
  int getWordOffset(int word) {
    return wordOffsets[word];
  }

  int getWordBytes(int word) {
    return wordOffsets[word + 1] - wordOffsets[word];
  }
}
