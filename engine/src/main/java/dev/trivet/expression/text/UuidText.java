package dev.trivet.expression.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.trivet.columnar.ByteStringVector;
import dev.trivet.columnar.DataType;
import dev.trivet.expression.value.Errors;
import java.util.HexFormat;

/** Text input and output of UUIDs. */
final class UuidText {
  private static final int TEXT_LENGTH = 36;
  private static final HexFormat HEX = HexFormat.of();

  private UuidText() {}

  /** Parses 32 hexadecimal digits, with optional braces and a hyphen after any group of four. */
  static byte[] parse(byte[] data, int start, int end) {
    boolean hasBraces = end - start > 1 && data[start] == '{' && data[end - 1] == '}';
    int offset = hasBraces ? start + 1 : start;
    int digitsEnd = hasBraces ? end - 1 : end;
    byte[] value = new byte[DataType.UUID_BYTES];
    int byteCount = 0;
    while (byteCount < value.length) {
      if (byteCount > 0 && byteCount % 2 == 0 && offset < digitsEnd && data[offset] == '-') {
        offset++;
      }
      if (digitsEnd - offset < 2
          || !HexFormat.isHexDigit(data[offset])
          || !HexFormat.isHexDigit(data[offset + 1])) {
        break;
      }
      value[byteCount++] =
          (byte)
              (HexFormat.fromHexDigit(data[offset]) << 4
                  | HexFormat.fromHexDigit(data[offset + 1]));
      offset += 2;
    }
    if (byteCount < value.length || offset < digitsEnd) {
      throw Errors.createInvalidText(DataType.UUID, new String(data, start, end - start, UTF_8));
    }
    return value;
  }

  /** Returns the lower-case digits of a non-NULL row, in groups of 8, 4, 4, 4 and 12. */
  static byte[] format(ByteStringVector values, int row) {
    byte[] data = values.data();
    int start = values.getStart(row);
    byte[] text = new byte[TEXT_LENGTH];
    int offset = 0;
    for (int index = 0; index < DataType.UUID_BYTES; index++) {
      if (index >= 4 && index <= 10 && index % 2 == 0) {
        text[offset++] = '-';
      }
      text[offset++] = (byte) HEX.toHighHexDigit(data[start + index]);
      text[offset++] = (byte) HEX.toLowHexDigit(data[start + index]);
    }
    return text;
  }
}
