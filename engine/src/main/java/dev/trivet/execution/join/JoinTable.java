package dev.trivet.execution.join;

/**
 * An immutable hash table of packed rows, in the order of its {@link RankDirectory}. Any number of
 * threads may probe it, each with its own {@link RowFinder}.
 */
final class JoinTable implements BuildTable {
  /** The most directory bytes per row of a large table. */
  static final int DIRECTORY_BYTES_PER_ROW = 4;

  static final int MAX_ROW_COUNT = 2_000_000_000;

  /**
   * What the build learned about the rows.
   *
   * @param hasSharedRows whether a row that can match shares its slot
   * @param hasUniqueCodes whether no two rows that can match have the same code; may be a false
   *     negative
   * @param maxStringBytes an upper bound of the total length of a row's strings
   */
  record Summary(int rowCount, boolean hasSharedRows, boolean hasUniqueCodes, int maxStringBytes) {}

  private final JoinSpec spec;
  final long codeMask;
  final RankDirectory directory;
  final StringPages strings;
  final Summary summary;
  final WordPages words;

  JoinTable(
      JoinSpec spec,
      RankDirectory directory,
      WordPages words,
      StringPages strings,
      Summary summary) {
    this.spec = spec;
    this.directory = directory;
    this.words = words;
    this.strings = strings;
    this.summary = summary;
    codeMask = spec.codeMask;
  }

  @Override
  public JoinSpec getSpec() {
    return spec;
  }

  @Override
  public boolean hasUniqueCodes() {
    return summary.hasUniqueCodes();
  }

  /** Includes the match flags that the probers of a right join share. */
  @Override
  public long getRetainedBytes() {
    return words.getRetainedBytes()
        + strings.getRetainedBytes()
        + directory.entries.getRetainedBytes()
        + (long) summary.rowCount() * spec.getMatchFlagBytes();
  }
}
