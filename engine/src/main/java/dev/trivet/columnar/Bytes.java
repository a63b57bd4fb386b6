package dev.trivet.columnar;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;

/** An immutable byte string with value equality and unsigned order (the C collation). */
public record Bytes(byte[] data) implements Comparable<Bytes> {
  public static Bytes of(String text) {
    return new Bytes(text.getBytes(UTF_8));
  }

  @Override
  public int compareTo(Bytes other) {
    return Arrays.compareUnsigned(data, other.data);
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof Bytes bytes && Arrays.equals(data, bytes.data);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(data);
  }

  @Override
  public String toString() {
    return new String(data, UTF_8);
  }
}
