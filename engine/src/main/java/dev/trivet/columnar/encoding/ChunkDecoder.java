package dev.trivet.columnar.encoding;

import dev.trivet.columnar.Dictionary;
import dev.trivet.columnar.DictionaryVector;
import dev.trivet.columnar.LongVector;
import dev.trivet.columnar.Vector;
import org.jspecify.annotations.Nullable;

/**
 * Decodes the chunks of one column, one after another, into reused arrays. The caller verifies
 * checksums first: the decoder trusts its input.
 */
public final class ChunkDecoder {
  private final boolean isLong;
  private final LongDecoder longDecoder = new LongDecoder();
  private final StringDecoder stringDecoder = new StringDecoder();
  private @Nullable Dictionary dictionary;

  public ChunkDecoder(boolean isLong) {
    this.isLong = isLong;
  }

  /** Starts the next chunk. */
  public void readHeader(ByteInput input) {
    dictionary = isLong ? null : readDictionary(input);
    if (isLong || dictionary != null) {
      longDecoder.readModel(input);
    } else {
      stringDecoder.readModel(input);
    }
  }

  /**
   * Returns a page of the current chunk, valid until the next call. All pages of a chunk share one
   * dictionary or one pattern, or all are flat.
   */
  public Vector readPage(ByteInput input, PageRows rows) {
    if (!isLong && dictionary == null) {
      return stringDecoder.readPage(input, rows);
    }
    return applyDictionary(longDecoder.readPage(input, rows), dictionary);
  }

  /** Returns a page as runs, or null without moving {@code input} unless it is stored so. */
  public @Nullable PageRuns readRuns(ByteInput input, int rowCount) {
    PageRuns runs =
        isLong || dictionary != null
            ? longDecoder.readRuns(input, rowCount)
            : stringDecoder.readRuns(input, rowCount);
    return runs == null || dictionary == null
        ? runs
        : new PageRuns(
            runs.count(), applyDictionary((LongVector) runs.values(), dictionary), runs.lengths());
  }

  /** Returns a whole page of the current chunk in the form that the buffer cache keeps. */
  public PackedPage packPage(ByteInput input, int rowCount) {
    PageRuns runs = readRuns(input, rowCount);
    long divisor = longDecoder.getDivisor();
    return runs == null
        ? PackedPage.packRows(readPage(input, PageRows.ofAll(rowCount)), rowCount, divisor)
        : PackedPage.packRuns(runs, divisor);
  }

  static Vector applyDictionary(LongVector longs, @Nullable Dictionary dictionary) {
    return dictionary == null
        ? longs
        : new DictionaryVector(longs.values(), dictionary, longs.nulls());
  }

  private static @Nullable Dictionary readDictionary(ByteInput input) {
    int size = input.readVarInt();
    if (size == 0) {
      return null;
    }
    // A dictionary never changes, so it gets a decoder, and thus arrays, of its own.
    StringDecoder entryDecoder = new StringDecoder();
    entryDecoder.readModel(input);
    return new Dictionary(entryDecoder.readPage(input, PageRows.ofAll(size)), size);
  }
}
