package dev.trivet.execution.join;

/**
 * Reads batches of rows of {@link WordPages}, for one thread.
 *
 * <p>Java cannot prefetch, so only the cache misses within the processor's reorder buffer overlap,
 * and each instruction of the loop that misses costs a share of the memory's latency. All address
 * arithmetic is therefore done before that loop (journal/hash-join.md).
 */
final class WordGatherer {
  /** Data up to this size stays in the second-level cache, and is read in a single loop. */
  static final int CACHED_BYTES = 128 << 10;

  private final WordPages source;
  private final boolean isCached;
  private final PageSorter sorter;
  private int[] rows = new int[0];
  private int count;
  private int[] offsets = new int[0];
  private int[] pages = new int[0];
  private long[] sortedWords = new long[0];

  /** The page of all selected rows, or -1. */
  private int commonPage;

  WordGatherer(WordPages source) {
    this.source = source;
    isCached = isCached(source);
    sorter = new PageSorter(source.getPageCount());
  }

  static boolean isCached(WordPages words) {
    return words.getPageCount() == 1 && words.getRetainedBytes() <= CACHED_BYTES;
  }

  /** Selects rows, whose array must stay unchanged meanwhile. Row -1 reads as all-zero bits. */
  void selectRows(int[] newRows, int newCount) {
    rows = newRows;
    count = newCount;
    if (isCached) {
      return;
    }
    if (offsets.length < count) {
      offsets = new int[rows.length];
    }
    commonPage = source.getPageCount() == 1 ? 0 : findCommonPage();
    if (commonPage >= 0) {
      computeOffsets(rows, count, source.getBaseRow(commonPage), source.wordCount, offsets);
    } else {
      sortByPage();
    }
  }

  /** Copies one word of each selected row. */
  void gatherWords(int word, long[] output) {
    if (isCached) {
      int stride = source.wordCount;
      readCachedWords(source.getPage(0), rows, count, stride, stride + word, output);
    } else if (commonPage >= 0) {
      readWords(source.getPage(commonPage), offsets, 0, count, word, output);
    } else {
      for (int page = 0, start = 0; start < count; start = sorter.ends[page++]) {
        readWords(
            source.getPage(page),
            sorter.sortedOffsets,
            start,
            sorter.ends[page],
            word,
            sortedWords);
      }
      readFirstWords(sortedWords, sorter.positions, 0, count, output);
    }
  }

  private int findCommonPage() {
    int index = 0;
    while (index < count && rows[index] < 0) {
      index++;
    }
    int page = index == count ? 0 : source.findPage(rows[index]);
    int firstRow = source.getBaseRow(page) + 1;
    return areRowsWithin(rows, count, firstRow, source.getBaseRow(page + 1)) ? page : -1;
  }

  /** Ignores row -1. */
  private static boolean areRowsWithin(int[] rows, int count, int firstRow, int lastRow) {
    int signs = 0;
    for (int i = 0; i < count; i++) {
      signs |= ((rows[i] - firstRow) | (lastRow - rows[i])) & ~rows[i];
    }
    return signs >= 0;
  }

  private void sortByPage() {
    if (pages.length < count) {
      pages = new int[offsets.length];
      sortedWords = new long[offsets.length];
    }
    for (int i = 0; i < count; i++) {
      int row = rows[i];
      pages[i] = source.findPage(row & ~(row >> (Integer.SIZE - 1)));
      offsets[i] = (row - source.getBaseRow(pages[i])) * source.wordCount;
    }
    sorter.sortReads(pages, offsets, count);
  }

  private static void computeOffsets(int[] rows, int count, int baseRow, int stride, int[] output) {
    for (int i = 0; i < count; i++) {
      output[i] = Math.max(0, rows[i] - baseRow) * stride;
    }
  }

  private static void readCachedWords(
      long[] page, int[] rows, int count, int stride, int offset, long[] output) {
    for (int i = 0; i < count; i++) {
      output[i] = page[rows[i] * stride + offset];
    }
  }

  private static void readWords(
      long[] page, int[] offsets, int start, int end, int word, long[] output) {
    if (word == 0) {
      readFirstWords(page, offsets, start, end, output);
      return;
    }
    for (int i = start; i < end; i++) {
      output[i] = page[offsets[i] + word];
    }
  }

  private static void readFirstWords(
      long[] page, int[] offsets, int start, int end, long[] output) {
    for (int i = start; i < end; i++) {
      output[i] = page[offsets[i]];
    }
  }
}
