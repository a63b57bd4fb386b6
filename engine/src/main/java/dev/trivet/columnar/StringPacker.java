package dev.trivet.columnar;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** Translates byte strings of any form to the words of one {@link PatternLayout}. */
public final class StringPacker {
  private final PatternLayout layout;
  private long[][] words = new long[0][];
  private long[][] byteWords = new long[0][];
  private @Nullable PatternTranslator byteTranslator;

  private @Nullable PatternLayout sourceLayout;

  /** Translates from {@link #sourceLayout}; null if that has the same pattern. */
  private @Nullable PatternTranslator sourceTranslator;

  private @Nullable Dictionary dictionary;
  private long[][] entryWords = new long[0][];

  public StringPacker(PatternLayout layout) {
    this.layout = layout;
  }

  public boolean hasLayout(PatternLayout other) {
    return layout.getPattern().equals(other.getPattern());
  }

  /**
   * Returns an array for each word. A string outside the pattern has a negative word. The arrays
   * are read-only, and valid until the next call and no longer than {@code strings}.
   */
  @SuppressWarnings("ReferenceEquality") // Dictionaries are cached by identity.
  public long[][] pack(ByteStringVector strings, int rowCount) {
    if (!(strings instanceof DictionaryVector coded)) {
      return packFlat((BytesVector) strings, rowCount);
    }
    if (coded.dictionary() != dictionary) {
      dictionary = coded.dictionary();
      entryWords = packFlat(dictionary.entries(), dictionary.size());
      words = new long[0][]; // The entries may have taken the buffer.
    }
    if (words.length == 0 || words[0].length < rowCount) {
      words = new long[entryWords.length][rowCount];
    }
    for (int word = 0; word < words.length; word++) {
      DictionaryEncoder.translate(coded.codes(), entryWords[word], words[word], rowCount);
    }
    return words;
  }

  private long[][] packFlat(BytesVector strings, int rowCount) {
    PackedStrings packed = strings.getPacked();
    if (packed == null) {
      return packBytes(strings, rowCount);
    }
    if (packed.layout() != sourceLayout) {
      sourceLayout = packed.layout();
      boolean isSame = hasLayout(sourceLayout);
      sourceTranslator = isSame ? null : new PatternTranslator(sourceLayout, layout);
    }
    if (sourceTranslator == null) {
      return packed.words();
    }
    if (!packed.layout().hasFixedLength()) {
      return packBytes(strings, rowCount);
    }
    words = sourceTranslator.translate(packed.words(), rowCount, words);
    return words;
  }

  private long[][] packBytes(BytesVector strings, int rowCount) {
    if (byteTranslator == null) {
      byteTranslator = new PatternTranslator(layout.createByteLayout(), layout);
    }
    int wordCount = Math.ceilDiv(layout.getMaxLength(), Long.BYTES);
    if (byteWords.length == 0 || byteWords[0].length < rowCount) {
      byteWords = new long[wordCount + 1][rowCount];
    }
    int[] offsets = strings.offsets();
    for (int word = 0; word < wordCount; word++) {
      readWords(strings.data(), offsets, word * Long.BYTES, byteWords[word], rowCount);
    }
    long[] lengths = byteWords[wordCount];
    for (int row = 0; row < rowCount; row++) {
      lengths[row] = Math.min(offsets[row + 1] - offsets[row], StringPattern.BYTE_VALUE_COUNT - 1);
    }
    words = byteTranslator.translate(byteWords, rowCount, words);
    return words;
  }

  /** Reads each row's eight bytes from {@code position}, padded with the alphabets' first bytes. */
  private void readWords(byte[] data, int[] offsets, int position, long[] output, int rowCount) {
    List<Bytes> alphabets = layout.getPattern().alphabets();
    long padding = 0;
    for (int i = position; i < position + Long.BYTES; i++) {
      padding <<= Byte.SIZE;
      padding |= i < alphabets.size() ? Byte.toUnsignedLong(alphabets.get(i).data()[0]) : 0;
    }
    for (int row = 0; row < rowCount; row++) {
      int start = offsets[row] + position;
      int length = Math.min(Math.max(offsets[row + 1] - start, 0), Long.BYTES);
      // Two shifts, because a distance of 64 would count as 0.
      output[row] =
          ByteRanges.readPrefix(data, start, length)
              | (padding & (-1L >>> (4 * length) >>> (4 * length)));
    }
  }
}
