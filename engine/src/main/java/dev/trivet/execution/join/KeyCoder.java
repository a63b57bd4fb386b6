package dev.trivet.execution.join;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.ByteStringVector;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.Dictionary;
import dev.trivet.columnar.DictionaryEncoder;
import dev.trivet.columnar.KeyCodes;
import dev.trivet.columnar.KeyHasher;
import dev.trivet.columnar.LongVector;
import dev.trivet.columnar.Vector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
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
  private int @Nullable [] orderedExactKeys;
  private long[] codes = new long[0];

  KeyCoder(JoinSpec spec, int[] keyIndexes) {
    this.spec = spec;
    this.keyIndexes = keyIndexes;
    format = spec.keyFormat;
    List<DataType> hashedTypes = new ArrayList<>();
    int[] hashedIndexes = new int[format.hashedKeys.length];
    for (int i = 0; i < hashedIndexes.length; i++) {
      hashedTypes.add(format.fields.get(format.hashedKeys[i]).type());
      hashedIndexes[i] = keyIndexes[format.hashedKeys[i]];
    }
    hasher = new KeyHasher(hashedTypes, hashedIndexes);
    encoders = new DictionaryEncoder[keyIndexes.length];
    for (int key : format.exactKeys) {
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
      copyLowBits(hasher.hash(batch), (1L << format.hashBits) - 1, codes, rowCount);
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
      DictionaryEncoder encoder = encoders[key];
      long[] values =
          encoder == null
              ? ((LongVector) column).values()
              : encoder.encode((ByteStringVector) column, rowCount);
      long minimum = encoder == null ? format.fields.get(key).domain().minimum() : 0;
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

  private static void setKey(long[] codes, long[] values, long minimum, long range, int rowCount) {
    for (int row = 0; row < rowCount; row++) {
      long offset = values[row] - minimum;
      // The sign bit is set unless 0 <= offset <= range.
      codes[row] = offset | ((range - offset) & Long.MIN_VALUE);
    }
  }
}
