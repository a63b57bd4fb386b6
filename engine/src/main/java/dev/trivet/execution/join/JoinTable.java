package dev.trivet.execution.join;

import dev.trivet.execution.LaneTeam;
import dev.trivet.plan.JoinIndex;
import java.util.List;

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

  /** Empty, or one for each index of the join. */
  final List<TableIndex> indexes;

  JoinTable(
      JoinSpec spec,
      RankDirectory directory,
      WordPages words,
      StringPages strings,
      Summary summary) {
    this(spec, directory, words, strings, summary, List.of());
  }

  private JoinTable(
      JoinSpec spec,
      RankDirectory directory,
      WordPages words,
      StringPages strings,
      Summary summary,
      List<TableIndex> indexes) {
    this.indexes = indexes;
    this.spec = spec;
    this.directory = directory;
    this.words = words;
    this.strings = strings;
    this.summary = summary;
    codeMask = spec.codeMask;
  }

  /**
   * Returns this table with the join's indexes, which unique codes make needless. The caller leads
   * {@code team}.
   */
  JoinTable addIndexes(LaneTeam team) {
    return spec.join.indexes().isEmpty() || hasUniqueCodes()
        ? this
        : new JoinTable(
            spec, directory, words, strings, summary, TableIndex.buildIndexes(this, team));
  }

  /** Returns the key code of {@code row}, or -1 if it matches nothing. */
  long getCode(int row) {
    long code = words.getFirstWord(row) & codeMask;
    return code < spec.unmatchableCode ? code : -1;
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
        + (long) summary.rowCount()
            * (spec.getMatchFlagBytes() + indexes.size() * JoinIndex.BYTES_PER_ROW);
  }
}
