package dev.trivet.columnar.encoding;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.ByteStringVector;
import dev.trivet.columnar.Bytes;
import dev.trivet.columnar.BytesVectorBuilder;
import dev.trivet.columnar.PatternLayout;
import dev.trivet.columnar.StringPacker;
import dev.trivet.columnar.StringPattern;
import java.util.ArrayList;
import java.util.List;

/**
 * Encodes strings as the words of their {@link StringPattern}, each as a column of longs.
 *
 * <p>Model: {@link #MARKER}, the pattern's lengths, the number of its alphabets, each alphabet, and
 * each word's model. Page: each word's page.
 */
final class PackedStringEncoder implements PageEncoder {
  /** The model of flat strings starts with the flags of a {@link LongEncoder}, which are lower. */
  static final int MARKER = 0xFF;

  private final StringPattern pattern;
  private final List<LongEncoder> wordEncoders = new ArrayList<>();

  PackedStringEncoder(
      StringPattern pattern,
      ByteStringVector strings,
      int rowCount,
      int pageRowCount,
      RadixSorter sorter) {
    this.pattern = pattern;
    for (long[] values : packStrings(new PatternLayout(pattern), strings, rowCount)) {
      wordEncoders.add(
          new LongEncoder(PagedLongs.of(values, strings.nulls(), rowCount, pageRowCount), sorter));
    }
  }

  @Override
  public double estimateBitCount() {
    return wordEncoders.stream().mapToDouble(LongEncoder::estimateBitCount).sum()
        + pattern.alphabets().stream()
            .distinct()
            .mapToInt(alphabet -> alphabet.data().length * Byte.SIZE)
            .sum();
  }

  /** Writes an alphabet that repeats the previous one as an empty one. */
  @Override
  public void writeModel(ByteOutput output) {
    output.writeByte(MARKER);
    writeAlphabet(pattern.lengths().data(), output);
    output.writeByte(pattern.alphabets().size());
    Bytes previous = null;
    for (Bytes alphabet : pattern.alphabets()) {
      writeAlphabet(alphabet.equals(previous) ? new byte[0] : alphabet.data(), output);
      previous = alphabet;
    }
    wordEncoders.forEach(encoder -> encoder.writeModel(output));
  }

  @Override
  public void writePage(int page, ByteOutput output) {
    wordEncoders.forEach(encoder -> encoder.writePage(page, output));
  }

  /** Packs a batch at a time, since the packer's scratch memory exceeds its input. */
  private static long[][] packStrings(
      PatternLayout layout, ByteStringVector strings, int rowCount) {
    long[][] words = new long[layout.getWordCount()][rowCount];
    StringPacker packer = new StringPacker(layout);
    BytesVectorBuilder slice = new BytesVectorBuilder();
    for (int start = 0; start < rowCount; start += slice.getRowCount()) {
      slice.clear();
      slice.appendRange(strings, start, Math.min(rowCount, start + Batch.DEFAULT_ROW_COUNT));
      long[][] sliceWords = packer.pack(slice.build(), slice.getRowCount());
      for (int word = 0; word < words.length; word++) {
        System.arraycopy(sliceWords[word], 0, words[word], start, slice.getRowCount());
      }
    }
    return words;
  }

  private static void writeAlphabet(byte[] values, ByteOutput output) {
    output.writeVarLong(values.length);
    output.writeBytes(values, 0, values.length);
  }
}
