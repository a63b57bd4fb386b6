package dev.trivet.storage.scan;

import dev.trivet.storage.file.Section;
import dev.trivet.storage.format.ByteRange;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Finds which of a scan's slices follow each other on disk. */
final class SliceLinker {
  private record LocalSlice(SliceRead read, long fileId, ByteRange range) {}

  private static final Comparator<LocalSlice> FILE_ORDER =
      Comparator.comparingLong(LocalSlice::fileId).thenComparingLong(slice -> slice.range.start());

  private SliceLinker() {}

  /**
   * Sets the successor of each slice that another follows within {@code maxGapBytes}. The offsets
   * in another worker's file are unknown, so there a column of a section counts as contiguous.
   */
  static void linkSuccessors(List<SliceRead> slices, long maxGapBytes) {
    List<LocalSlice> localSlices = new ArrayList<>();
    Map<Integer, SliceRead> lastRemoteSlices = new HashMap<>();
    for (SliceRead read : slices) {
      Section local = read.section.local();
      if (local != null) {
        localSlices.add(
            new LocalSlice(read, local.file().fileId(), read.slice.getEnclosingRange(local)));
      } else {
        SliceRead previous = lastRemoteSlices.put(read.slice.column(), read);
        if (previous != null && previous.section.equals(read.section)) {
          previous.successor = read;
        }
      }
    }
    localSlices.sort(FILE_ORDER);
    for (int index = 1; index < localSlices.size(); index++) {
      LocalSlice previous = localSlices.get(index - 1);
      LocalSlice next = localSlices.get(index);
      if (previous.fileId == next.fileId
          && next.range.start() - previous.range.end() <= maxGapBytes) {
        previous.read.successor = next.read;
      }
    }
  }
}
