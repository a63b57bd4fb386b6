package dev.trivet.execution.join;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.ByteStringVector;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.Dictionary;
import dev.trivet.columnar.DictionaryEncoder;
import dev.trivet.columnar.KeyCodes;
import dev.trivet.columnar.KeyHasher;
import dev.trivet.columnar.LongVector;
import dev.trivet.columnar.PatternLayout;
import dev.trivet.columnar.StringPacker;
import dev.trivet.columnar.Vector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Reduces a row's join keys to one long. A negative code means that the row matches nothing: a key
 * is NULL or outside the build side's domain.
 */
final class KeyCoder {
  private final JoinSpec spec;
  private final int[] keyIndexes;
  private final KeyFormat format;
  private final KeyHasher hasher;
  private final @Nullable DictionaryEncoder[] encoders;
  private final @Nullable StringPacker[] packers;
  private int @Nullable [] orderedExactKeys;
  private long[] codes = new long[0];

  KeyCoder(JoinSpec spec, int[] keyIndexes) {
    this.spec = spec;
    this.keyIndexes = keyIndexes;
    format = spec.keyFormat;
    List<DataType> hashedTypes = new ArrayList<>();
    for (int key : format.hashedKeys) {
      PatternLayout pattern = format.patterns[key];
      hashedTypes.addAll(
          pattern != null
              ? Collections.nCopies(pattern.getWordCount(), DataType.BIGINT)
              : List.of(format.fields.get(key).type()));
    }
    hasher = new KeyHasher(hashedTypes, IntStream.range(0, hashedTypes.size()).toArray());
    encoders = new DictionaryEncoder[keyIndexes.length];
    packers = new StringPacker[keyIndexes.length];
    for (int key = 0; key < keyIndexes.length; key++) {
      PatternLayout pattern = format.patterns[key];
      packers[key] = pattern == null ? null : new StringPacker(pattern);
      Dictionary dictionary = format.dictionaries[key];
      encoders[key] = dictionary == null ? null : new DictionaryEncoder(dictionary);
    }
  }

  /**
   * Returns each row's code, in an array that is valid until the next call, and may be overwritten.
   */
  long[] encode(Batch batch) {
    int rowCount = batch.rowCount();
    if (codes.length < rowCount) {
      codes = new long[Math.max(rowCount, codes.length * 2)];
    }
    if (keyIndexes.length == 0) {
      Arrays.fill(codes, 0, rowCount, 0);
    } else if (format.hashBits > 0) {
      // The high bits chose the bucket, so they vary little within one task.
      copyLowBits(
          hasher.hash(selectHashedKeys(batch)), (1L << format.hashBits) - 1, codes, rowCount);
    }
    addExactKeys(batch);
    for (int key = 0; key < keyIndexes.length; key++) {
      boolean[] nulls = batch.getColumn(keyIndexes[key]).nulls();
      if (nulls != null && !spec.join.keys().get(key).nullSafe()) {
        KeyCodes.invalidateCodes(codes, nulls, rowCount);
      }
    }
    return codes;
  }

  /** Returns the hashed keys, each with a pattern as its words. */
  private Batch selectHashedKeys(Batch batch) {
    List<Vector> columns = new ArrayList<>();
    for (int key : format.hashedKeys) {
      Vector column = batch.getColumn(keyIndexes[key]);
      StringPacker packer = packers[key];
      if (packer != null) {
        for (long[] words : packer.pack((ByteStringVector) column, batch.rowCount())) {
          columns.add(new LongVector(words, column.nulls()));
        }
      } else {
        columns.add(column);
      }
    }
    return new Batch(batch.rowCount(), columns.toArray(Vector[]::new));
  }

  private static void copyLowBits(long[] hashes, long mask, long[] codes, int rowCount) {
    for (int row = 0; row < rowCount; row++) {
      codes[row] = hashes[row] & mask;
    }
  }

  private void addExactKeys(Batch batch) {
    if (orderedExactKeys == null) {
      orderedExactKeys = format.orderExactKeys(batch, keyIndexes);
    }
    int rowCount = batch.rowCount();
    long multiplier = 1L << format.hashBits;
    boolean isFirst = format.hashBits == 0;
    for (int key : orderedExactKeys) {
      Vector column = batch.getColumn(keyIndexes[key]);
      long[] values = encodeExactKey(key, column, rowCount);
      long minimum = column instanceof LongVector ? format.fields.get(key).domain().minimum() : 0;
      long range = format.getKeyRange(key);
      if (isFirst) {
        setKey(codes, values, minimum, range, rowCount);
      } else {
        KeyCodes.addDigits(codes, values, minimum, range, multiplier, rowCount);
      }
      isFirst = false;
      multiplier *= range + 1;
    }
  }

  private long[] encodeExactKey(int key, Vector column, int rowCount) {
    StringPacker packer = packers[key];
    if (packer != null) {
      // An exact key has too few bits for a second word.
      return packer.pack((ByteStringVector) column, rowCount)[0];
    }
    DictionaryEncoder encoder = encoders[key];
    return encoder != null
        ? encoder.encode((ByteStringVector) column, rowCount)
        : ((LongVector) column).values();
  }

  private static void setKey(long[] codes, long[] values, long minimum, long range, int rowCount) {
    for (int row = 0; row < rowCount; row++) {
      long offset = values[row] - minimum;
      // The sign bit is set unless 0 <= offset <= range.
      codes[row] = offset | ((range - offset) & Long.MIN_VALUE);
    }
  }
}
