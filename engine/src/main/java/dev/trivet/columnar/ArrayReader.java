package dev.trivet.columnar;

import static dev.trivet.columnar.ArrayEncoding.ESCAPE;
import static dev.trivet.columnar.ArrayEncoding.NULL_TAG;
import static dev.trivet.columnar.ArrayEncoding.TERMINATOR;
import static dev.trivet.columnar.ArrayEncoding.VALUE_TAG;

import org.jspecify.annotations.Nullable;

/** A cursor over the elements of one array in the {@link ArrayEncoding}. */
public final class ArrayReader {
  private final DataType elementType;
  private final byte[] data;
  private final int end;
  private int offset;
  private @Nullable VectorBuilder element;

  /** The value of {@code arrays} at {@code row} must not be NULL. */
  public ArrayReader(DataType arrayType, Vector arrays, int row) {
    ByteStringVector strings = (ByteStringVector) arrays;
    elementType = arrayType.getElementType();
    data = strings.data();
    offset = strings.getStart(row);
    end = strings.getEnd(row);
  }

  public boolean hasNext() {
    return offset < end;
  }

  /** Returns the size of the encoded elements that have not been read. */
  public int getRemainingBytes() {
    return end - offset;
  }

  /** Returns the next element as the only row of a vector that is valid until the next call. */
  public Vector readElement() {
    if (element == null) {
      element = VectorBuilder.create(elementType);
    }
    element.clear();
    appendElement(element);
    return element.build();
  }

  /** Appends the next element to {@code output}, a builder of the element type. */
  public void appendElement(VectorBuilder output) {
    int tag = Byte.toUnsignedInt(data[offset++]);
    if (tag == NULL_TAG) {
      output.appendNull();
      return;
    }
    switch (output) {
      case LongVectorBuilder longs -> longs.append(readLong(tag));
      case BytesVectorBuilder strings -> appendBytes(strings);
    }
  }

  /** Skips up to {@code maxCount} elements, and returns how many there were. */
  public int skipElements(int maxCount) {
    int count = 0;
    for (; count < maxCount && hasNext(); count++) {
      int tag = Byte.toUnsignedInt(data[offset++]);
      if (tag != NULL_TAG) {
        offset =
            switch (elementType.getPhysicalType()) {
              case LONG -> offset + getLongLength(tag);
              case BYTES -> findTerminator() + 1;
            };
      }
    }
    return count;
  }

  private static int getLongLength(int tag) {
    return tag < VALUE_TAG ? VALUE_TAG - 1 - tag : tag - VALUE_TAG;
  }

  private long readLong(int tag) {
    long value = tag < VALUE_TAG ? -1 : 0;
    for (int remaining = getLongLength(tag); remaining > 0; remaining--) {
      value = (value << Byte.SIZE) | Byte.toUnsignedInt(data[offset++]);
    }
    return value;
  }

  private int findTerminator() {
    int terminator = offset;
    while (data[terminator] != TERMINATOR) {
      terminator++;
    }
    return terminator;
  }

  private void appendBytes(BytesVectorBuilder output) {
    output.append(data, offset, offset);
    int runStart = offset;
    for (; data[offset] != TERMINATOR; offset++) {
      if (data[offset] == ESCAPE) {
        output.extendLastRow(data, runStart, offset++);
        output.extendLastRow(new byte[] {(byte) (data[offset] - 1)}, 0, 1);
        runStart = offset + 1;
      }
    }
    output.extendLastRow(data, runStart, offset++);
  }
}
