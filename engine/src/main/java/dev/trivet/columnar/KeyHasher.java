package dev.trivet.columnar;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The hash function that places rows in buckets. Stored data depends on it, so any change to its
 * results needs a new {@link #VERSION}. Keys of {@link DataType#isKeyCompatible} types hash alike.
 */
public final class KeyHasher {
  public static final int VERSION = 1;

  private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;
  private static final long NULL_VALUE = 0x5851F42D4C957F2DL;
  private static final VarHandle LONG_VIEW =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private final List<DataType> types;
  private final int[] columnIndexes;
  private final @Nullable Dictionary[] dictionaries;
  private final long[][] dictionaryHashes;
  private final long[] dictionaryRowCounts;
  private long[] hashes = new long[0];
  private long[] scratch = new long[0];

  /** For each key, the buffer in which packed strings are expanded. */
  private final long[][][] byteWords;

  /** Creates a hasher of the batch columns at {@code columnIndexes}, which have {@code types}. */
  public KeyHasher(List<DataType> types, int[] columnIndexes) {
    this.types = types;
    this.columnIndexes = columnIndexes;
    dictionaries = new Dictionary[columnIndexes.length];
    dictionaryHashes = new long[columnIndexes.length][];
    dictionaryRowCounts = new long[columnIndexes.length];
    byteWords = new long[columnIndexes.length][0][];
  }

  /** Returns the bucket of a hash. Buckets are hash ranges: doubling the count splits each one. */
  public static int getBucket(long hash, int bucketCount) {
    return (int) (((hash >>> 32) * bucketCount) >>> 32);
  }

  /**
   * Returns a bijective scramble of {@code value} in which every bit depends on every input bit.
   */
  public static long mix(long value) {
    long mixed = (value ^ (value >>> 32)) * 0xD6E8FEB86659FD93L;
    mixed = (mixed ^ (mixed >>> 32)) * 0xD6E8FEB86659FD93L;
    return mixed ^ (mixed >>> 32);
  }

  public static long hashBytes(byte[] data, int start, int end) {
    long hash = (long) end - start;
    int offset = start;
    if (hash >= Long.BYTES && start <= data.length - 2 * Long.BYTES) {
      // Whether an identifier has a second whole word is unpredictable, so this does not branch.
      long hasSecondWord = (2 * Long.BYTES - 1 - hash) >> (Long.SIZE - 1);
      long first = mix(hash * MULTIPLIER + (long) LONG_VIEW.get(data, start));
      long second = mix(first * MULTIPLIER + (long) LONG_VIEW.get(data, start + Long.BYTES));
      hash = (second & hasSecondWord) | (first & ~hasSecondWord);
      offset += Long.BYTES + ((int) hasSecondWord & Long.BYTES);
    }
    for (; offset + Long.BYTES <= end; offset += Long.BYTES) {
      hash = mix(hash * MULTIPLIER + (long) LONG_VIEW.get(data, offset));
    }
    long tail = ByteRanges.readPrefix(data, offset, end - offset) >>> (Byte.SIZE * (offset - end));
    return mix(hash * MULTIPLIER + tail);
  }

  /** Returns each row's hash, in an array that is valid until the next call. */
  public long[] hash(Batch batch) {
    int rowCount = batch.rowCount();
    if (hashes.length < rowCount) {
      hashes = new long[Math.max(rowCount, hashes.length * 2)];
    }
    Arrays.fill(hashes, 0, rowCount, 1);
    for (int key = 0; key < columnIndexes.length; key++) {
      Vector vector = Keys.normalize(types.get(key), batch.getColumn(columnIndexes[key]), rowCount);
      combine(hashes, toLongs(key, vector, rowCount), rowCount);
    }
    return hashes;
  }

  private static void combine(long[] hashes, long[] values, int rowCount) {
    for (int row = 0; row < rowCount; row++) {
      hashes[row] = mix(hashes[row] * MULTIPLIER + values[row]);
    }
  }

  private long[] toLongs(int key, Vector vector, int rowCount) {
    boolean[] nulls = vector.nulls();
    if (vector instanceof LongVector longs && nulls == null) {
      return longs.values();
    }
    if (scratch.length < rowCount) {
      scratch = new long[hashes.length];
    }
    long[] output = scratch;
    if (vector instanceof LongVector longs) {
      System.arraycopy(longs.values(), 0, output, 0, rowCount);
    } else if (vector instanceof DictionaryVector coded
        && hashEntries(key, coded.dictionary(), rowCount)) {
      long[] entryHashes = dictionaryHashes[key];
      for (int row = 0; row < rowCount; row++) {
        output[row] = entryHashes[(int) coded.codes()[row]];
      }
    } else {
      hashStrings(key, (ByteStringVector) vector, rowCount, output);
    }
    for (int row = 0; nulls != null && row < rowCount; row++) {
      output[row] = nulls[row] ? NULL_VALUE : output[row];
    }
    return output;
  }

  /**
   * Hashes a dictionary's entries once it has had as many rows, and returns whether they are
   * hashed.
   */
  @SuppressWarnings("ReferenceEquality") // Dictionaries are cached by identity.
  private boolean hashEntries(int key, Dictionary dictionary, int rowCount) {
    long previousRowCount = dictionaries[key] == dictionary ? dictionaryRowCounts[key] : 0;
    dictionaries[key] = dictionary;
    dictionaryRowCounts[key] = previousRowCount + rowCount;
    if (dictionaryRowCounts[key] < dictionary.size()) {
      return false;
    }
    if (previousRowCount < dictionary.size()) {
      dictionaryHashes[key] = new long[dictionary.size()];
      hashStrings(key, dictionary.entries(), dictionary.size(), dictionaryHashes[key]);
    }
    return true;
  }

  /** Computes {@link #hashBytes} of strings of one {@code length} from their big-endian words. */
  private static void hashWords(long[][] words, int length, int rowCount, long[] output) {
    Arrays.fill(output, 0, rowCount, length);
    for (int word = 0; word < length / Long.BYTES; word++) {
      reverseBytes(words[word], rowCount);
      combine(output, words[word], rowCount);
    }
    long[] tails = words[length / Long.BYTES];
    // Two shifts, because a distance of 64 would count as 0.
    int halfShift = 4 * (Long.BYTES - length % Long.BYTES);
    for (int row = 0; row < rowCount; row++) {
      tails[row] = tails[row] >>> halfShift >>> halfShift;
    }
    combine(output, tails, rowCount);
  }

  private static void reverseBytes(long[] words, int rowCount) {
    for (int row = 0; row < rowCount; row++) {
      words[row] = Long.reverseBytes(words[row]);
    }
  }

  private void hashStrings(int key, ByteStringVector strings, int rowCount, long[] output) {
    PackedStrings packed = strings instanceof BytesVector flat ? flat.getPacked() : null;
    if (packed != null && packed.layout().hasFixedLength()) {
      byteWords[key] =
          packed.layout().getExpander().translate(packed.words(), rowCount, byteWords[key]);
      hashWords(byteWords[key], packed.layout().getMaxLength(), rowCount, output);
      return;
    }
    byte[] data = strings.data();
    for (int row = 0; row < rowCount; row++) {
      output[row] = hashBytes(data, strings.getStart(row), strings.getEnd(row));
    }
  }
}
