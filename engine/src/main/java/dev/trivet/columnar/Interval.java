package dev.trivet.columnar;

import java.nio.ByteBuffer;

/** A PostgreSQL interval. Comparison treats a month as 30 days and a day as 24 hours. */
public record Interval(int months, int days, long microseconds) {
  public static final long MICROSECONDS_PER_DAY = 86_400_000_000L;

  public static Interval read(ByteStringVector vector, int row) {
    ByteBuffer buffer = ByteBuffer.wrap(vector.data(), vector.getStart(row), 16);
    return new Interval(buffer.getInt(), buffer.getInt(), buffer.getLong());
  }

  public byte[] encode() {
    return ByteBuffer.allocate(16).putInt(months).putInt(days).putLong(microseconds).array();
  }

  /** Returns bytes that are equal for equal intervals and whose unsigned order is the SQL order. */
  public byte[] encodeKey() {
    long totalDays = months * 30L + days + Math.floorDiv(microseconds, MICROSECONDS_PER_DAY);
    return ByteBuffer.allocate(16)
        .putLong(totalDays ^ Long.MIN_VALUE)
        .putLong(Math.floorMod(microseconds, MICROSECONDS_PER_DAY))
        .array();
  }
}
