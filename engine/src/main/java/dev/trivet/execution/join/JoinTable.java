package dev.trivet.execution.join;

/**
 * An immutable hash table of packed rows, in the order of its {@link RankDirectory}. Any number of
 * threads may probe it, each with its own {@link RowFinder}.
 */
final class JoinTable {
  /** The most directory bytes per row of a large table. Hashed keys take half. */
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

  final long codeMask;
  final RankDirectory directory;
  final StringPages strings;
  final Summary summary;
  private final int wordCount;

  /** The rows, after one of zeros for index -1. Row 0 can be read even if there are none. */
  private final WordPages words;

  JoinTable(
      JoinSpec spec, RankDirectory directory, WordPages words, StringPages strings, Summary summary) {
    this.directory = directory;
    this.words = words;
    this.strings = strings;
    this.summary = summary;
    codeMask = spec.codeMask;
    wordCount = spec.wordCount;
  }

  long getRetainedBytes() {
    return words.getRetainedBytes()
        + strings.getRetainedBytes()
        + directory.entries.getRetainedBytes();
  }

  /** Copies one word of each of {@code rows}. Row -1 reads as all-zero bits. */
  void gatherWords(int word, int[] rows, int count, long[] output) {
    if (words.pages.length == 1) {
      gatherWords(words.pages[0], wordCount, wordCount + word, rows, count, output);
    } else {
      gatherWords(words.pages, wordCount, wordCount + word, rows, count, output);
    }
  }

  /** Gives the pages to later tables. Call it only after every thread's last read. */
  void recycle() {
    words.recycle();
    strings.recycle();
    directory.entries.recycle();
  }

  private static void gatherWords(
      long[] page, int stride, int offset, int[] rows, int count, long[] output) {
    for (int i = 0; i < count; i++) {
      output[i] = page[rows[i] * stride + offset];
    }
  }

  private static void gatherWords(
      long[][] pages, int stride, int offset, int[] rows, int count, long[] output) {
    for (int i = 0; i < count; i++) {
      long index = (long) rows[i] * stride + offset;
      output[i] = pages[(int) (index >>> WordPages.PAGE_SHIFT)][(int) index & WordPages.OFFSET_MASK];
    }
  }
}
