package dev.trivet.execution.aggregation;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BatchBuilder;
import dev.trivet.columnar.BatchGatherer;
import dev.trivet.columnar.ByteRanges;
import dev.trivet.columnar.ByteStringVector;
import dev.trivet.columnar.BytesVector;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.Domain;
import dev.trivet.columnar.Field;
import dev.trivet.columnar.KeyHasher;
import dev.trivet.columnar.Keys;
import dev.trivet.columnar.LongVector;
import dev.trivet.columnar.RowLayout;
import dev.trivet.columnar.RowPacker;
import dev.trivet.columnar.RowUnpacker;
import dev.trivet.columnar.Vector;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Gives the distinct keys consecutive numbers, and keeps them packed.
 *
 * <p>A key that packs into few bits is its own tag in the {@link GroupIndex}. Any other key is
 * tagged by its hash, and each match is then verified one column at a time.
 */
public final class GroupTable {
  private static final int MAX_CACHED_GROUP_COUNT = 1 << 14;

  private final List<DataType> types;
  private final RowPacker packer;
  private final RowUnpacker unpacker;
  private final boolean isKeyTag;
  private final int tagBits;
  private final KeyHasher hasher;
  private final GroupIndex index;
  private final BatchBuilder packedKeys;

  /** Each group's first key as it arrived, if normalization changes some values. */
  private final @Nullable BatchBuilder originalKeys;

  private final BatchGatherer gatherer;
  private long[] hashTags = new long[0];
  private long[] tags = hashTags;
  private int[] groups = new int[0];
  private int[] rows = new int[0];

  public GroupTable(List<Field> fields) {
    this(fields, GroupIndex.MAX_TAG_BITS);
  }

  /** Tests lower {@code maxTagBits} to make tags collide. */
  GroupTable(List<Field> fields, int maxTagBits) {
    types = Field.getTypes(fields);
    RowLayout layout = new RowLayout(fields.stream().map(GroupTable::normalizeField).toList());
    packer = new RowPacker(layout);
    unpacker = new RowUnpacker(layout);
    isKeyTag =
        layout.getStringCount() == 0
            && layout.getWordCount() <= 1
            && layout.getBitCount() <= maxTagBits;
    tagBits = isKeyTag ? layout.getBitCount() : maxTagBits;
    index = new GroupIndex(tagBits, isKeyTag);
    List<DataType> packedTypes = layout.getPackedTypes();
    hasher = new KeyHasher(packedTypes, IntStream.range(0, packedTypes.size()).toArray());
    packedKeys = new BatchBuilder(packedTypes);
    originalKeys = types.stream().allMatch(DataType::isCanonical) ? null : new BatchBuilder(types);
    gatherer = new BatchGatherer(originalKeys == null ? packedTypes.size() : types.size());
  }

  public int getGroupCount() {
    return index.getGroupCount();
  }

  /** Returns the most groups that there can be after {@code rowCount} more rows. */
  int getNeededCapacity(int rowCount) {
    return (int) Math.min(getGroupCount() + rowCount, isKeyTag ? 1L << tagBits : Long.MAX_VALUE);
  }

  public void grow(int capacity) {
    index.grow(capacity);
  }

  /**
   * Returns by how much the index of {@code capacity} groups exceeds {@code factor} of this one.
   */
  long getIndexExcessBytes(int capacity, int factor) {
    return Math.max(0, index.getNewArrayBytes(capacity) - factor * index.getRetainedBytes());
  }

  /** Returns whether the keys index an array. */
  boolean isDirect() {
    return index.isDirect();
  }

  /** Returns whether equal tags imply equal keys. */
  boolean hasExactTags() {
    return isKeyTag;
  }

  void trySparseArray(int capacity, LongPredicate memoryReserver) {
    index.trySparseArray(capacity, memoryReserver);
  }

  boolean isPartitioned() {
    return index.isPartitioned();
  }

  boolean tryPartition() {
    if (!index.isDirect()) {
      index.partition();
    }
    return !index.isDirect();
  }

  /** Returns the normalized and packed keys, valid until the next call or lookup. */
  Batch pack(Batch keys) {
    return packer.pack(originalKeys == null ? keys : normalize(keys));
  }

  /** Returns each row's group, in an array that is valid until the next lookup. */
  public int[] findOrAdd(Batch keys) {
    return lookUp(keys, true);
  }

  /** Like {@link #findOrAdd}, but a new key's group is {@link GroupIndex#ABSENT}. */
  int[] find(Batch keys) {
    return lookUp(keys, false);
  }

  /** Returns the tag of each row of the last lookup. Equal keys have equal tags. */
  long[] getTags() {
    return tags;
  }

  /** Returns the keys of the groups from {@code start} up to {@code end}. */
  Batch getKeys(int start, int end) {
    int[] range = new int[end - start];
    for (int i = 0; i < range.length; i++) {
      range[i] = start + i;
    }
    return originalKeys == null
        ? unpacker.unpack(gatherer.gather(packedKeys.build(), range, range.length))
        : gatherer.gather(originalKeys.build(), range, range.length);
  }

  /** Returns the keys of all groups, in the form from which {@link #getKeys} copies them. */
  Batch getStoredKeys() {
    return (originalKeys == null ? packedKeys : originalKeys).build();
  }

  public void clear() {
    index.clear();
    packedKeys.clear();
    if (originalKeys != null) {
      originalKeys.clear();
    }
  }

  long getStringBytes() {
    return Math.max(
        packedKeys.getStringBytes(), originalKeys == null ? 0 : originalKeys.getStringBytes());
  }

  public long getGrowthBytes() {
    return packedKeys.getGrowthBytes() + (originalKeys == null ? 0 : originalKeys.getGrowthBytes());
  }

  public long getRetainedBytes() {
    return index.getRetainedBytes()
        + packedKeys.getRetainedBytes()
        + (originalKeys == null ? 0 : originalKeys.getRetainedBytes());
  }

  private static Field normalizeField(Field field) {
    return field.type().isCanonical()
        ? field
        : new Field(
            field.type().isLong() ? DataType.BIGINT : DataType.TEXT,
            Domain.ANY.withNullable(field.domain().nullable()));
  }

  private int[] lookUp(Batch keys, boolean canAdd) {
    int rowCount = keys.rowCount();
    if (groups.length < rowCount) {
      groups = new int[Math.max(rowCount, groups.length * 2)];
      rows = new int[groups.length];
    }
    Batch packed = pack(keys);
    tags = computeTags(packed);
    appendKeys(keys, packed, rows, index.lookUp(tags, rowCount, canAdd, groups, rows));
    if (!isKeyTag && !matchAll(packed)) {
      resolveCollisions(keys, packed, canAdd);
    }
    return groups;
  }

  private Batch normalize(Batch keys) {
    Vector[] columns = new Vector[types.size()];
    Arrays.setAll(columns, i -> Keys.normalize(types.get(i), keys.getColumn(i), keys.rowCount()));
    return new Batch(keys.rowCount(), columns);
  }

  /** Returns the tags of keys from {@link #pack}, valid until the next call or lookup. */
  long[] computeTags(Batch packed) {
    if (isKeyTag && packed.columns().length == 1) {
      return ((LongVector) packed.getColumn(0)).values();
    }
    if (hashTags.length < packed.rowCount()) {
      hashTags = new long[Math.max(packed.rowCount(), hashTags.length * 2)];
    }
    if (!isKeyTag) {
      long[] hashes = hasher.hash(packed);
      for (int row = 0; row < packed.rowCount(); row++) {
        hashTags[row] = hashes[row] & ((1L << tagBits) - 1);
      }
    }
    return hashTags;
  }

  private void appendKeys(Batch keys, Batch packed, int[] newRows, int count) {
    packedKeys.appendRows(packed, newRows, 0, count);
    if (originalKeys != null) {
      originalKeys.appendRows(keys, newRows, 0, count);
    }
  }

  private boolean matchAll(Batch packed) {
    Batch stored = packedKeys.build();
    for (int i = 0; i < packed.columns().length; i++) {
      boolean matches =
          packed.getColumn(i) instanceof LongVector words
              ? matchWords(
                  words.values(), ((LongVector) stored.getColumn(i)).values(), packed.rowCount())
              : matchStrings(packed.getColumn(i), stored.getColumn(i), packed.rowCount());
      if (!matches) {
        return false;
      }
    }
    return true;
  }

  private boolean matchWords(long[] words, long[] storedWords, int rowCount) {
    long difference = 0;
    for (int row = 0; row < rowCount; row++) {
      if (groups[row] != GroupIndex.ABSENT) {
        difference |= words[row] ^ storedWords[groups[row]];
      }
    }
    return difference == 0;
  }

  private boolean matchStrings(Vector strings, Vector stored, int rowCount) {
    if (getGroupCount() > MAX_CACHED_GROUP_COUNT) {
      loadStrings((BytesVector) stored, rowCount);
    }
    for (int row = 0; row < rowCount; row++) {
      if (groups[row] != GroupIndex.ABSENT && !isSameString(strings, row, stored, groups[row])) {
        return false;
      }
    }
    return true;
  }

  /** Brings the groups' keys into the cache with a loop short enough for many misses to overlap. */
  private void loadStrings(BytesVector stored, int rowCount) {
    byte[] data = stored.data();
    int[] offsets = stored.offsets();
    int[] scratch = rows;
    for (int row = 0; row < rowCount; row++) {
      scratch[row] = offsets[Math.max(0, groups[row])];
    }
    for (int row = 0; row < rowCount; row++) {
      scratch[row] = data[Math.min(scratch[row], data.length - 1)];
    }
  }

  private void resolveCollisions(Batch keys, Batch packed, boolean canAdd) {
    for (int row = 0; row < packed.rowCount(); row++) {
      if (groups[row] == GroupIndex.ABSENT || hasKey(groups[row], packed, row)) {
        continue;
      }
      int collidingRow = row;
      groups[row] =
          index.lookUpCollision(tags[row], group -> hasKey(group, packed, collidingRow), canAdd);
      if (groups[row] == packedKeys.getRowCount()) {
        appendKeys(keys, packed, new int[] {row}, 1);
      }
    }
  }

  private boolean hasKey(int group, Batch packed, int row) {
    for (int i = 0; i < packed.columns().length; i++) {
      Vector stored = packedKeys.getColumn(i).build();
      boolean matches =
          packed.getColumn(i) instanceof LongVector words
              ? words.values()[row] == ((LongVector) stored).values()[group]
              : isSameString(packed.getColumn(i), row, stored, group);
      if (!matches) {
        return false;
      }
    }
    return true;
  }

  private static boolean isSameString(Vector left, int leftRow, Vector right, int rightRow) {
    if (left.isNull(leftRow) || right.isNull(rightRow)) {
      return left.isNull(leftRow) == right.isNull(rightRow);
    }
    ByteStringVector a = (ByteStringVector) left;
    ByteStringVector b = (ByteStringVector) right;
    return ByteRanges.areEqual(
        a.data(),
        a.getStart(leftRow),
        a.getEnd(leftRow),
        b.data(),
        b.getStart(rightRow),
        b.getEnd(rightRow));
  }
}
