package dev.trivet.storage.scan;

import dev.trivet.storage.format.RowGroupIndex;
import java.util.List;

/** The pages of one row group that a scan needs, with a slice for each column. */
final class RowGroupRead {
  /** About the size of a page's parsed index entry, and of a slice's objects. */
  private static final int PAGE_METADATA_BYTES = 32;

  private static final int SLICE_METADATA_BYTES = 256;

  final int bucket;
  final RowGroupView view;
  final RowGroupIndex index;
  final int[] pages;
  final List<SliceRead> slices;

  /** The pages that lanes have taken, and have finished; guarded by the {@link MorselQueue}. */
  int takenPageCount;

  int finishedPageCount;

  RowGroupRead(int bucket, RowGroupView view, int[] pages, List<SliceRead> slices) {
    this.bucket = bucket;
    this.view = view;
    index = view.index;
    this.pages = pages;
    this.slices = slices;
  }

  /** Returns the memory of the metadata, the cached blocks and the bitmap of deleted rows. */
  long getRetainedBytes() {
    boolean hasDeletions = !view.getSection().load().deletions().loadIds().isEmpty();
    long bytes = getMetadataBytes() + (hasDeletions ? index.getRowCount() / Byte.SIZE : 0);
    for (SliceRead slice : slices) {
      bytes += slice.isPending || slice.getSource() != null ? 0 : slice.length;
    }
    return bytes;
  }

  /** Returns about the memory that this object retains before its slices are read. */
  long getMetadataBytes() {
    return (slices.size() + 1L)
            * (SLICE_METADATA_BYTES + (long) index.getPageCount() * PAGE_METADATA_BYTES)
        + 3L * Integer.BYTES * index.getColumnCount();
  }
}
