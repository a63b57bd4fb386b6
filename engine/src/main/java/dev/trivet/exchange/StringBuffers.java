package dev.trivet.exchange;

import dev.trivet.columnar.ByteStringVector;
import dev.trivet.columnar.BytesVectorBuilder;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** The string sections of the {@link Blocks blocks} that a {@link BlockWriter} is filling. */
final class StringBuffers {
  private static final byte[] EMPTY = new byte[0];
  private static final int MAX_VARINT_BYTES = 5;

  private final byte[][] buffers;
  private final int[] lengths;

  StringBuffers(int targetCount) {
    buffers = new byte[targetCount][];
    lengths = new int[targetCount];
    Arrays.fill(buffers, EMPTY);
  }

  /** Reads one string of a string section. */
  static void readString(ByteBuffer input, BytesVectorBuilder output) {
    int code = 0;
    byte next;
    int shift = 0;
    do {
      next = input.get();
      code |= (next & 0x7F) << shift;
      shift += 7;
    } while (next < 0);
    if (code == 0) {
      output.appendNull();
    } else {
      int start = input.position();
      input.position(start + code - 1);
      output.append(
          input.array(), input.arrayOffset() + start, input.arrayOffset() + input.position());
    }
  }

  /** Appends one string, and returns the bytes that it took. */
  int append(int target, ByteStringVector strings, int row) {
    boolean isNull = strings.isNull(row);
    int start = strings.getStart(row);
    int length = isNull ? 0 : strings.getEnd(row) - start;
    int offset = lengths[target];
    byte[] buffer = buffers[target];
    int requiredBytes = offset + MAX_VARINT_BYTES + length;
    if (requiredBytes > buffer.length) {
      buffer = Arrays.copyOf(buffer, Math.max(requiredBytes, offset + offset / 2 + 64));
      buffers[target] = buffer;
    }
    int code = isNull ? 0 : length + 1;
    for (; code > 0x7F; code >>>= 7) {
      buffer[offset++] = (byte) (code | 0x80);
    }
    buffer[offset++] = (byte) code;
    System.arraycopy(strings.data(), start, buffer, offset, length);
    int byteCount = offset + length - lengths[target];
    lengths[target] += byteCount;
    return byteCount;
  }

  int getLength(int target) {
    return lengths[target];
  }

  /** Copies a target's strings into {@code block}, and empties its buffer. */
  void moveTo(int target, byte[] block, int offset) {
    System.arraycopy(buffers[target], 0, block, offset, lengths[target]);
    lengths[target] = 0;
  }

  /** Frees the unused capacity. */
  void trim() {
    Arrays.setAll(buffers, target -> Arrays.copyOf(buffers[target], lengths[target]));
  }
}
