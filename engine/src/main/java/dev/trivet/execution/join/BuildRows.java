package dev.trivet.execution.join;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.ByteStringVector;
import dev.trivet.columnar.BytesVectorBuilder;
import dev.trivet.columnar.LongVector;
import dev.trivet.columnar.Vector;
import dev.trivet.execution.OperatorContext;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** One lane's build rows, which wait to become part of a {@link JoinTable}. */
final class BuildRows {
  final StringPages stringPages;
  private final JoinSpec spec;
  private final int packedWordCount;
  private final StringAppender strings;
  private final ByteStringVector[] stringColumns;
  private List<RowChunk> chunks = new ArrayList<>();
  private long[] references = new long[0];
  private long minimumCode = Long.MAX_VALUE;
  private long maximumCode = -1;

  // Other lanes read the sizes.
  private final AtomicLong rowCount = new AtomicLong();
  private volatile long stringBytes;

  BuildRows(JoinSpec spec, StringPages stringPages) {
    this.spec = spec;
    this.stringPages = stringPages;
    packedWordCount = spec.buildLayout.getWordCount();
    strings = new StringAppender(stringPages);
    stringColumns = new ByteStringVector[spec.buildLayout.getStringCount()];
  }

  /** Returns the empty rows of each lane of one table. */
  static List<BuildRows> createForLanes(JoinSpec spec, OperatorContext context, int laneCount) {
    StringPages pages =
        new StringPages(spec.buildLayout.getStringCount(), context.getTablePageBytes());
    return Stream.generate(() -> new BuildRows(spec, pages)).limit(laneCount).toList();
  }

  /** Adds rows that are packed by the spec's build layout, with their codes. */
  void add(Batch packed) {
    int count = packed.rowCount();
    if (stringColumns.length > 0) {
      storeStrings(packed);
    }
    for (int start = 0, end; start < count; start = end) {
      RowChunk chunk = RowChunk.getOpenChunk(chunks, spec.wordCount);
      end = Math.min(count, start + chunk.getFreeRowCount());
      extendCodeRange(((LongVector) packed.getColumn(0)).values(), start, end, chunk);
      appendRows(packed, start, end, chunk);
    }
    rowCount.addAndGet(count);
  }

  long getRowCount() {
    return rowCount.get();
  }

  /** Returns the least code of a row that can match, or {@code Long.MAX_VALUE}. */
  long getMinimumCode() {
    return minimumCode;
  }

  /** Returns the greatest code of a row that can match, or -1. */
  long getMaximumCode() {
    return maximumCode;
  }

  int getMaxRecordBytes() {
    return strings.getMaxRecordBytes();
  }

  /** Returns the size of the table that these rows would make. */
  long getTableBytes() {
    return rowCount.get() * spec.getFixedRowBytes() + stringBytes;
  }

  /** Removes and returns the words of all rows. */
  List<RowChunk> takeChunks() {
    List<RowChunk> taken = chunks;
    chunks = new ArrayList<>();
    return taken;
  }

  /** Passes all rows to {@code consumer} as they were added, and releases them meanwhile. */
  void drainRows(Consumer<Batch> consumer) {
    long[][] words = new long[spec.wordCount][RowChunk.getRowCapacity(spec.wordCount)];
    BytesVectorBuilder[] builders = new BytesVectorBuilder[stringColumns.length];
    Arrays.setAll(builders, _ -> new BytesVectorBuilder());
    StringCursor cursor = strings.openCursor();
    int maxRowCount = Math.max(1, Batch.MAX_STRING_BYTES / Math.max(1, getMaxRecordBytes()));
    for (Queue<RowChunk> queue = new ArrayDeque<>(takeChunks()); !queue.isEmpty(); ) {
      RowChunk chunk = queue.remove();
      for (int start = 0; start < chunk.rowCount; start += maxRowCount) {
        int count = Math.min(maxRowCount, chunk.rowCount - start);
        readWords(chunk, start, count, words);
        consumer.accept(assembleBatch(words, count, cursor, builders));
      }
      chunk.recycle();
    }
    strings.releaseAllPages();
  }

  private Batch assembleBatch(
      long[][] words, int count, StringCursor cursor, BytesVectorBuilder[] builders) {
    Vector[] columns = new Vector[packedWordCount + builders.length];
    long[] lastWords = words[spec.wordCount - 1];
    cursor.selectRecords(lastWords, count);
    for (int i = 0; i < columns.length; i++) {
      int string = i - packedWordCount;
      columns[i] =
          string < 0 ? new LongVector(words[i], null) : cursor.readColumn(string, builders[string]);
    }
    if (builders.length > 0) {
      strings.releasePagesBefore(
          lastWords[count - 1] >>> StringPages.REFERENCE_SHIFT, cursor::releasePage);
      for (int row = 0; row < count; row++) {
        lastWords[row] &= -1L >>> StringPages.REFERENCE_BITS;
      }
    }
    return new Batch(count, columns);
  }

  private static void readWords(RowChunk chunk, int start, int count, long[][] words) {
    for (int word = 0; word < words.length; word++) {
      for (int row = 0; row < count; row++) {
        words[word][row] = chunk.words[(start + row) * words.length + word];
      }
    }
  }

  private void storeStrings(Batch packed) {
    if (references.length < packed.rowCount()) {
      references = new long[Math.max(packed.rowCount(), 2 * references.length)];
    }
    Arrays.setAll(stringColumns, i -> (ByteStringVector) packed.getColumn(packedWordCount + i));
    strings.writeRecords(stringColumns, packed.rowCount(), references);
    stringBytes = strings.getAllocatedBytes();
  }

  private void appendRows(Batch packed, int start, int end, RowChunk chunk) {
    long[] output = chunk.words;
    int stride = spec.wordCount;
    int offset = (chunk.rowCount - start) * stride;
    for (int word = 0; word < packedWordCount; word++) {
      long[] values = ((LongVector) packed.getColumn(word)).values();
      if (stride == 1) {
        System.arraycopy(values, start, output, chunk.rowCount, end - start);
      } else {
        scatterWords(values, start, end, output, stride, offset + word);
      }
    }
    long keptBits = packedWordCount == stride ? -1 : 0;
    for (int row = start; stringColumns.length > 0 && row < end; row++) {
      int index = (row + 1) * stride + offset - 1;
      output[index] = (output[index] & keptBits) | (references[row] << StringPages.REFERENCE_SHIFT);
    }
    chunk.rowCount += end - start;
  }

  private static void scatterWords(
      long[] values, int start, int end, long[] output, int stride, int offset) {
    for (int row = start; row < end; row++) {
      output[row * stride + offset] = values[row];
    }
  }

  private void extendCodeRange(long[] firstWords, int start, int end, RowChunk chunk) {
    int shift = Long.numberOfLeadingZeros(spec.codeMask);
    long minimum = chunk.minimumCode;
    long maximum = chunk.maximumCode;
    for (int row = start; row < end; row++) {
      long code = (firstWords[row] << shift) >> shift;
      minimum = Math.min(minimum, code & Long.MAX_VALUE);
      maximum = Math.max(maximum, code);
    }
    chunk.minimumCode = minimum;
    chunk.maximumCode = maximum;
    minimumCode = Math.min(minimumCode, minimum);
    maximumCode = Math.max(maximumCode, maximum);
  }
}
