package dev.trivet.columnar.encoding;

import dev.trivet.columnar.HeapAccount;
import java.util.Objects;

/**
 * A cursor over the bytes of a {@link ByteOutput}. Bit fields must be followed by {@link
 * #PADDING_BYTES} readable bytes of any value.
 */
public final class ByteInput {
  public static final int PADDING_BYTES = BitPacking.PADDING_BYTES;

  final byte[] data;
  int position;
  int bitOffset;

  public ByteInput(byte[] data, int position) {
    this.data = data;
    this.position = position;
  }

  public int getPosition() {
    return position;
  }

  public void skipBytes(int length) {
    position += length;
  }

  public int readByte() {
    return Byte.toUnsignedInt(data[position++]);
  }

  public int readInt() {
    int value = (int) BitPacking.INT_VIEW.get(data, position);
    position += Integer.BYTES;
    return value;
  }

  public byte[] readBytes(int length) {
    Objects.checkFromIndexSize(position, length, data.length);
    position += length;
    return HeapAccount.copyBytes(data, position - length, position);
  }

  public long readVarLong() {
    long value = 0;
    int group;
    int shift = 0;
    do {
      group = readByte();
      value |= (group & 0x7FL) << shift;
      shift += 7;
    } while (group >= 0x80);
    return value;
  }

  public int readVarInt() {
    return Math.toIntExact(readVarLong());
  }

  public long readSignedVarLong() {
    long zigzag = readVarLong();
    return (zigzag >>> 1) ^ -(zigzag & 1);
  }

  /** Reads a bit field. End a sequence of them with {@link #alignToByte}. */
  long readBits(int width) {
    long value = BitPacking.readField(data, position, bitOffset, width);
    skipBits(width);
    return value;
  }

  long readGamma() {
    int width = Long.numberOfTrailingZeros(BitPacking.readField(data, position, bitOffset, 64));
    skipBits(width + 1);
    return width <= 1 ? width : (1L << (width - 1)) | readBits(width - 1);
  }

  void alignToByte() {
    skipBits(-bitOffset & 7);
  }

  void skipBits(int bitCount) {
    position += (bitOffset + bitCount) >>> 3;
    bitOffset = (bitOffset + bitCount) & 7;
  }
}
