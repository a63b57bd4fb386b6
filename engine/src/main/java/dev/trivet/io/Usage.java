package dev.trivet.io;

/** Work that a disk or one direction of a link has done. Their ratio is its measured rate. */
public record Usage(long bytes, double busySeconds) {
  public static final Usage NONE = new Usage(0, 0);

  public Usage add(Usage other) {
    return new Usage(bytes + other.bytes, busySeconds + other.busySeconds);
  }

  public Usage subtract(Usage other) {
    return new Usage(bytes - other.bytes, busySeconds - other.busySeconds);
  }
}
