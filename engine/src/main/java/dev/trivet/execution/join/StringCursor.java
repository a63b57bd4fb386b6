package dev.trivet.execution.join;

import dev.trivet.columnar.ByteRanges;
import dev.trivet.columnar.ByteStringVector;
import dev.trivet.columnar.BytesVector;
import dev.trivet.columnar.BytesVectorBuilder;
import dev.trivet.columnar.DictionaryVector;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Reads a batch of records of {@link StringPages}, one column at a time, best in ascending order.
 */
final class StringCursor {
  private static final int NULL_LENGTH = -1;

  private final byte[][] pages;
  private final @Nullable PageSorter sorter;
  private long[] lastWords = new long[0];
  private int[] pageIndexes = new int[0];
  private int[] starts = new int[0];
  private int[] lengths = new int[0];
  private int count;
  private int column;

  StringCursor(StringPages strings) {
    this(strings, strings.getPages());
  }

  /** Creates a cursor that reads, and keeps reachable, only {@code pages} of the strings. */
  StringCursor(StringPages strings, byte[][] pages) {
    this.pages = pages;
    sorter =
        strings.getRetainedBytes() > WordGatherer.CACHED_BYTES
            ? new PageSorter(pages.length)
            : null;
  }

  /** Lets the collector free a page that this cursor will not read again. */
  void releasePage(int index) {
    pages[index] = StringPages.RELEASED;
  }

  /** Selects the records of rows whose last words are {@code words}, which must stay unchanged. */
  void selectRecords(long[] words, int newCount) {
    lastWords = words;
    count = newCount;
    column = Integer.MAX_VALUE;
    if (starts.length < count) {
      pageIndexes = new int[words.length];
      starts = new int[words.length];
      lengths = new int[words.length];
    }
  }

  /** Loads the selected records into the cache, for the reason that {@link WordGatherer} gives. */
  void prefetchRecords() {
    if (sorter == null) {
      return;
    }
    rewindRecords();
    sorter.sortReads(pageIndexes, starts, count);
    for (int page = 0, start = 0; start < count; start = sorter.ends[page++]) {
      readRecordEnds(pages[page], sorter.sortedOffsets, start, sorter.ends[page]);
    }
  }

  /** Replaces the contents of {@code output} with one string of each record. */
  BytesVector readColumn(int newColumn, BytesVectorBuilder output) {
    seekColumn(newColumn);
    output.clear();
    for (int i = 0; i < count; i++) {
      if (lengths[i] == NULL_LENGTH) {
        output.appendNull();
      } else {
        output.append(pages[pageIndexes[i]], starts[i], starts[i] + lengths[i]);
      }
    }
    return output.build();
  }

  void addLengths(int newColumn, int[] totals) {
    seekColumn(newColumn);
    for (int i = 0; i < count; i++) {
      totals[i] += Math.max(0, lengths[i]);
    }
  }

  /** Clears {@code flags[i]} unless record {@code i} has the string at {@code rows[i]}. */
  void compareColumn(int newColumn, ByteStringVector strings, int[] rows, int[] flags) {
    seekColumn(newColumn);
    byte[] data = strings.data();
    long[] codes = strings instanceof DictionaryVector coded ? coded.codes() : null;
    int[] offsets =
        switch (strings) {
          case DictionaryVector coded -> coded.dictionary().entries().offsets();
          case BytesVector flat -> flat.offsets();
        };
    for (int i = 0; i < count; i++) {
      int index = codes == null ? rows[i] : (int) codes[rows[i]];
      int start = offsets[index];
      int length = lengths[i];
      if (length != offsets[index + 1] - start
          || !ByteRanges.areEqual(data, start, pages[pageIndexes[i]], starts[i], length)) {
        flags[i] = 0;
      }
    }
  }

  /** Overwrites {@code offsets}, so that the compiler keeps the loads. */
  private static void readRecordEnds(byte[] page, int[] offsets, int start, int end) {
    for (int i = start; i < end; i++) {
      int offset = offsets[i];
      offsets[i] = page[offset] + page[offset + StringPages.PADDING_BYTES];
    }
  }

  private void seekColumn(int newColumn) {
    if (newColumn < column) {
      rewindRecords();
    }
    for (; column < newColumn; column++) {
      readHeaders();
    }
  }

  private void rewindRecords() {
    for (int i = 0; i < count; i++) {
      long reference = lastWords[i] >>> StringPages.REFERENCE_SHIFT;
      pageIndexes[i] = (int) (reference >>> StringPages.OFFSET_BITS);
      starts[i] = (int) reference & ((1 << StringPages.OFFSET_BITS) - 1);
    }
    Arrays.fill(lengths, 0, count, 0);
    column = -1;
  }

  private void readHeaders() {
    for (int i = 0; i < count; i++) {
      byte[] page = pages[pageIndexes[i]];
      int start = starts[i] + Math.max(0, lengths[i]) + 1;
      int length = Byte.toUnsignedInt(page[start - 1]) - 1;
      if (length == StringPages.LONG_HEADER - 1) {
        length = (int) ByteRanges.readWord(page, start);
        start += Long.BYTES;
      }
      starts[i] = start;
      lengths[i] = length;
    }
  }
}
