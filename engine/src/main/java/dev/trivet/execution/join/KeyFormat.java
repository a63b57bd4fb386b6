package dev.trivet.execution.join;

import static java.util.Objects.requireNonNull;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.Bytes;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.Dictionary;
import dev.trivet.columnar.Domain;
import dev.trivet.columnar.Field;
import dev.trivet.columnar.Keys;
import dev.trivet.columnar.PatternLayout;
import dev.trivet.columnar.RowLayout;
import dev.trivet.columnar.Vector;
import dev.trivet.plan.PlanNode.JoinKey;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * How a join's keys become one code. If their domains fit, they are the digits of a mixed-radix
 * number, so dense keys have dense codes and a match needs no comparison. Otherwise only narrow
 * keys keep their bits, above a hash of the rest.
 */
final class KeyFormat {
  static final int MAX_CODE_BITS = 61;

  /** The width of a hashed code where a wider one would cost a word. Collisions are then common. */
  static final int SHORT_CODE_BITS = 32;

  /** Leaves a hash so wide that most tables have no collision. */
  private static final int MIN_LONG_HASH_BITS = 45;

  /** A decrease of a key counts as this many changes. */
  private static final int DESCENT_WEIGHT = 4;

  /** The build side's field of each key. */
  final List<Field> fields;

  /** The indexes of the keys that keep their bits. */
  final int[] exactKeys;

  /** The indexes of the keys that are hashed, and must be compared. */
  final int[] hashedKeys;

  final int codeBits;
  final int hashBits;

  /** The domain of each exact string key. */
  final @Nullable Dictionary[] dictionaries;

  /** The layout of each canonical key whose domain has a pattern. */
  final @Nullable PatternLayout[] patterns;

  private final boolean[] temporalFlags;
  private int @Nullable [] orderedExactKeys;

  /** {@code hashedCodeBits} is the code's width if any key is hashed. */
  KeyFormat(List<JoinKey> keys, List<Field> fields, boolean[] temporalFlags, int hashedCodeBits) {
    this.temporalFlags = temporalFlags;
    this.fields = fields;
    List<Integer> candidates = new ArrayList<>();
    int totalBits = 0;
    for (int key = 0; key < keys.size(); key++) {
      Field field = fields.get(key);
      if (isPhysicalEquality(keys.get(key)) && RowLayout.isPacked(field)) {
        candidates.add(key);
        totalBits += getKeyBits(key);
      }
    }
    boolean isExact = candidates.size() == keys.size() && totalBits <= MAX_CODE_BITS;
    candidates.sort(Comparator.comparingInt(this::getKeyBits));
    while (!isExact && !candidates.isEmpty() && totalBits > hashedCodeBits - MIN_LONG_HASH_BITS) {
      totalBits -= getKeyBits(candidates.removeLast());
    }
    exactKeys = candidates.stream().mapToInt(Integer::intValue).sorted().toArray();
    hashedKeys = IntStream.range(0, keys.size()).filter(key -> !candidates.contains(key)).toArray();
    codeBits = isExact ? totalBits : hashedCodeBits;
    hashBits = codeBits - totalBits;
    patterns = new PatternLayout[keys.size()];
    for (int key = 0; key < patterns.length; key++) {
      // Equal values with different padding have different words.
      Field field = fields.get(key);
      patterns[key] = field.type().isCanonical() ? RowLayout.createPatternLayout(field) : null;
    }
    dictionaries = new Dictionary[keys.size()];
    for (int key : exactKeys) {
      List<Bytes> values = fields.get(key).domain().values();
      boolean isString = values != null && !fields.get(key).type().isLong();
      dictionaries[key] = isString ? Dictionary.of(requireNonNull(values)) : null;
    }
  }

  /** Returns whether two values of {@code key} match just if neither is NULL and their bits do. */
  static boolean isPhysicalEquality(JoinKey key) {
    return !key.nullSafe() && key.left().type().isCanonical() && key.right().type().isCanonical();
  }

  /** Returns whether the probe's codes are likely to be roughly ascending. */
  boolean hasTemporalKey() {
    return Arrays.stream(exactKeys).anyMatch(key -> temporalFlags[key]);
  }

  /** Returns the distance between the least and the greatest value of an exact key. */
  long getKeyRange(int key) {
    if (patterns[key] != null) {
      return (1L << getKeyBits(key)) - 1;
    }
    Dictionary dictionary = dictionaries[key];
    Domain domain = fields.get(key).domain();
    return dictionary == null ? domain.maximum() - domain.minimum() : dictionary.size() - 1;
  }

  private int getKeyBits(int key) {
    Field field = fields.get(key);
    return RowLayout.getFieldBits(field) - (field.domain().nullable() ? 1 : 0);
  }

  /**
   * Returns {@link #exactKeys} from the least significant to the most. Those of {@link
   * TemporalKeys} come last, so that the probe moves through the table once. The first call decides
   * the rest: a key that changes, and above all decreases, less often within {@code batch} comes
   * later.
   */
  synchronized int[] orderExactKeys(Batch batch, int[] columnIndexes) {
    if (orderedExactKeys == null) {
      int[] changeCounts = new int[fields.size()];
      for (int i = 0; exactKeys.length > 1 && i < exactKeys.length; i++) {
        int key = exactKeys[i];
        changeCounts[key] =
            countChanges(key, batch.getColumn(columnIndexes[key]), batch.rowCount());
      }
      orderedExactKeys =
          Arrays.stream(exactKeys)
              .boxed()
              .sorted(
                  Comparator.<Integer, Boolean>comparing(key -> temporalFlags[key])
                      .thenComparingInt(key -> -changeCounts[key]))
              .mapToInt(Integer::intValue)
              .toArray();
    }
    return orderedExactKeys;
  }

  private int countChanges(int key, Vector values, int rowCount) {
    DataType type = fields.get(key).type();
    int count = 0;
    for (int row = 1; row < rowCount; row++) {
      boolean hasNull = values.isNull(row - 1) || values.isNull(row);
      int order = hasNull ? 0 : Keys.compare(type, values, row - 1, values, row);
      count += order > 0 ? DESCENT_WEIGHT : -Integer.signum(order);
    }
    return count;
  }
}
