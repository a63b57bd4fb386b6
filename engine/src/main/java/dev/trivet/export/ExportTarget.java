package dev.trivet.export;

import dev.trivet.columnar.DataType;
import dev.trivet.io.external.StoreLocation;
import java.util.List;
import java.util.Locale;

/**
 * Where the files of one export go, and their columns.
 *
 * @param markerName an object that exists until the export has ended. A writer that does not see it
 *     is late, or has another directory of the same name.
 */
public record ExportTarget(
    StoreLocation location, String markerName, List<String> names, List<DataType> types) {
  public static final String MARKER_PREFIX = "_INCOMPLETE-";
  public static final String FILE_PREFIX = "part-";

  /** The sequence number starts with a hash of the marker, so two exports use different names. */
  public String formatFileName(int task, int lane, int fileIndex) {
    return String.format(
        Locale.ROOT,
        "%s%04d-%02d%s%05d.parquet",
        FILE_PREFIX,
        task,
        lane,
        formatNameInfix(markerName),
        fileIndex);
  }

  /** Returns what the names of all files of the export with {@code markerName} contain. */
  public static String formatNameInfix(String markerName) {
    return String.format(Locale.ROOT, "-%010d", Integer.toUnsignedLong(markerName.hashCode()));
  }
}
