package dev.trivet.columnar;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.ManagementFactory;

/**
 * The heap that an array makes unusable, which is what a memory pool must charge. G1 lets no object
 * cross the end of a region, and gives whole regions to an object of over half of one. With its
 * header, an array of 2^k elements thus takes up to twice its size.
 */
public final class HeapFootprint {
  private static final int ARRAY_HEADER_BYTES = 16;

  /** A smaller part of a region wastes under 2% of it. */
  private static final int MAX_CHARGED_DIVISOR = 64;

  /** Zero for a collector without regions. */
  private static final long REGION_BYTES =
      Long.parseLong(
          ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
              .getVMOption("G1HeapRegionSize")
              .getValue());

  private HeapFootprint() {}

  /** Returns the length of a long array that fills a region, and is thus never copied, or 0. */
  public static int getUnmovedLongCount() {
    return (int) Math.max(0, (REGION_BYTES - 2 * ARRAY_HEADER_BYTES) / Long.BYTES);
  }

  public static long getArrayBytes(long[] array) {
    return getArrayBytes(array.length, Long.BYTES);
  }

  public static long getArrayBytes(int[] array) {
    return getArrayBytes(array.length, Integer.BYTES);
  }

  public static long getArrayBytes(long length, int elementBytes) {
    return addRegionWaste(length * elementBytes, REGION_BYTES);
  }

  static long addRegionWaste(long payloadBytes, long regionBytes) {
    if (regionBytes == 0 || payloadBytes < regionBytes / MAX_CHARGED_DIVISOR) {
      return payloadBytes;
    }
    long objectBytes = payloadBytes + ARRAY_HEADER_BYTES;
    return objectBytes > regionBytes
        ? Math.ceilDiv(objectBytes, regionBytes) * regionBytes
        : regionBytes / (regionBytes / objectBytes);
  }
}
