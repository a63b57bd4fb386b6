package dev.trivet.columnar;

import static java.util.Objects.requireNonNull;

import org.jspecify.annotations.Nullable;

/**
 * Flat byte strings. Row {@code i} spans {@code offsets()[i]} to {@code offsets()[i + 1]}.
 *
 * <p>A vector of {@link PackedStrings} computes its bytes on first use. Scans, joins, exchanges and
 * aggregates move the words, so a key often passes a whole plan without becoming bytes.
 */
public final class BytesVector implements ByteStringVector {
  private final byte @Nullable [] data;
  private final int @Nullable [] offsets;
  private final boolean @Nullable [] nulls;
  private final @Nullable PackedStrings packed;

  /** Threads that share a dictionary may race for it, which its final fields make safe. */
  private @Nullable BytesVector expanded;

  public BytesVector(byte[] data, int[] offsets, boolean @Nullable [] nulls) {
    this(data, offsets, nulls, null);
  }

  /** Creates a vector that also has its strings as {@code packed}, unless that is null. */
  public BytesVector(
      byte[] data, int[] offsets, boolean @Nullable [] nulls, @Nullable PackedStrings packed) {
    this.data = data;
    this.offsets = offsets;
    this.nulls = nulls;
    this.packed = packed;
  }

  public BytesVector(PackedStrings packed, boolean @Nullable [] nulls) {
    this.packed = packed;
    this.nulls = nulls;
    data = null;
    offsets = null;
  }

  /** Returns null unless the strings are packed by a pattern. */
  public @Nullable PackedStrings getPacked() {
    return packed;
  }

  @Override
  public byte[] data() {
    return data != null ? data : requireNonNull(getExpanded().data);
  }

  public int[] offsets() {
    return offsets != null ? offsets : requireNonNull(getExpanded().offsets);
  }

  @Override
  public boolean @Nullable [] nulls() {
    return nulls;
  }

  /** Returns an upper bound of the length of each of the first {@code rowCount} rows. */
  public int findMaxLength(int rowCount) {
    if (packed != null) {
      return packed.getMaxLength();
    }
    int[] starts = offsets();
    int maxLength = 0;
    for (int row = 0; row < rowCount; row++) {
      maxLength = Math.max(maxLength, starts[row + 1] - starts[row]);
    }
    return maxLength;
  }

  /** Returns an upper bound of the total length of the first {@code rowCount} rows. */
  long getMaxBytes(int rowCount) {
    return packed != null
        ? (long) rowCount * packed.getMaxLength()
        : offsets()[rowCount] - offsets()[0];
  }

  @Override
  public int getStart(int row) {
    return offsets()[row];
  }

  @Override
  public int getEnd(int row) {
    return offsets()[row + 1];
  }

  private BytesVector getExpanded() {
    BytesVector vector = expanded;
    if (vector == null) {
      vector = requireNonNull(packed).expand(nulls);
      expanded = vector;
    }
    return vector;
  }
}
