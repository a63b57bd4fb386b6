package dev.trivet.columnar.encoding;

import dev.trivet.columnar.Bytes;
import dev.trivet.columnar.BytesVector;
import dev.trivet.columnar.LongVector;
import dev.trivet.columnar.PackedStrings;
import dev.trivet.columnar.PatternLayout;
import dev.trivet.columnar.StringPattern;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decodes what a {@link PackedStringEncoder} or a {@link FlatStringEncoder} wrote, into reused
 * arrays.
 */
final class StringDecoder {
  private final FlatStringDecoder flatDecoder = new FlatStringDecoder();
  private final List<LongDecoder> wordDecoders = new ArrayList<>();

  /** Null if the strings are flat. */
  private @Nullable PatternLayout layout;

  void readModel(ByteInput input) {
    if (Byte.toUnsignedInt(input.data[input.position]) != PackedStringEncoder.MARKER) {
      layout = null;
      flatDecoder.readModel(input);
      return;
    }
    input.skipBytes(1);
    StringPattern pattern = readPattern(input);
    // Consumers cache their tables by the layout's identity.
    if (layout == null || !layout.getPattern().equals(pattern)) {
      layout = new PatternLayout(pattern);
    }
    for (int word = 0; word < layout.getWordCount(); word++) {
      if (word == wordDecoders.size()) {
        wordDecoders.add(new LongDecoder());
      }
      wordDecoders.get(word).readModel(input);
    }
  }

  /** Returns a page, valid until the next call. */
  BytesVector readPage(ByteInput input, PageRows rows) {
    if (layout == null) {
      return flatDecoder.readPage(input, rows.rowCount());
    }
    long[][] words = new long[layout.getWordCount()][];
    boolean[] nulls = null;
    for (int word = 0; word < words.length; word++) {
      // A decoder that skips rows does not find the end of its page.
      PageRows wordRows = word == words.length - 1 ? rows : PageRows.ofAll(rows.rowCount());
      LongVector page = wordDecoders.get(word).readPage(input, wordRows);
      words[word] = page.values();
      nulls = page.nulls();
    }
    return new BytesVector(new PackedStrings(layout, words, rows.rowCount()), nulls);
  }

  /** Returns a page as runs, or null without moving {@code input} unless it is one word in runs. */
  @Nullable PageRuns readRuns(ByteInput input, int rowCount) {
    if (layout == null
        || layout.getWordCount() > 1
        || !(wordDecoders.getFirst().readRuns(input, rowCount)
            instanceof PageRuns(int count, LongVector values, long[] lengths))) {
      return null;
    }
    var packed = new PackedStrings(layout, new long[][] {values.values()}, count);
    return new PageRuns(count, new BytesVector(packed, values.nulls()), lengths);
  }

  private static StringPattern readPattern(ByteInput input) {
    Bytes lengths = new Bytes(input.readBytes(input.readVarInt()));
    List<Bytes> alphabets = new ArrayList<>();
    for (int count = input.readByte(); count > 0; count--) {
      int size = input.readVarInt();
      alphabets.add(size == 0 ? alphabets.getLast() : new Bytes(input.readBytes(size)));
    }
    return new StringPattern(alphabets, lengths);
  }
}
