package dev.trivet.execution.join;

import org.jspecify.annotations.Nullable;

/**
 * A lookup join's table, which stores each row as a cell of few bytes. Lookups in a large table are
 * bound by memory bandwidth, so their time follows its size.
 *
 * @param directory locates the cell of a code; null for an <em>array</em>, in which cell {@code i}
 *     has the code {@code minimumCode + i}
 */
record CellTable(
    JoinSpec spec,
    CellPages cells,
    long minimumCode,
    @Nullable CellDirectory directory,
    boolean hasUniqueCodes)
    implements BuildTable {
  WordFinder createFinder() {
    return directory == null
        ? new ArrayWordFinder(this)
        : new DirectoryWordFinder(spec, new CellDirectoryReader(directory, cells)::findWords);
  }

  @Override
  public JoinSpec getSpec() {
    return spec;
  }

  @Override
  public long getRetainedBytes() {
    return cells.getTotalBytes() + (directory == null ? 0 : directory.entries().getRetainedBytes());
  }
}
