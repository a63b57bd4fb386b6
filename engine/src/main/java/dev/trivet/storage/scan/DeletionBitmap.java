package dev.trivet.storage.scan;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.LongVector;
import dev.trivet.columnar.encoding.ChunkEncoder;
import dev.trivet.io.Futures;
import dev.trivet.storage.table.Deletions;
import dev.trivet.storage.table.TableVersion;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** The deleted rows of consecutive pages of one section: one bit for each row. */
final class DeletionBitmap {
  static final int WORDS_PER_PAGE = ChunkEncoder.PAGE_ROW_COUNT / Long.SIZE;

  /** Passes the rows of a NOT NULL column from {@code minimum} to {@code maximum}. */
  private record RangeFilter(int column, long minimum, long maximum) implements ScanFilter {
    @Override
    public int[] getColumnIndexes() {
      return new int[] {column};
    }

    @Override
    public boolean mayMatch(long[] minimums, long[] maximums) {
      return minimums[0] <= maximum && maximums[0] >= minimum;
    }

    @Override
    public int select(Batch columns, int[] selection) {
      long[] values = ((LongVector) columns.getColumn(0)).values();
      int count = 0;
      for (int row = 0; row < columns.rowCount(); row++) {
        if (values[row] >= minimum && values[row] <= maximum) {
          selection[count++] = row;
        }
      }
      return count;
    }
  }

  private final int startWord;
  private final long[] words;

  private DeletionBitmap(int startWord, int endWord) {
    this.startWord = startWord;
    words = new long[endWord - startWord];
  }

  /**
   * Starts reading the words of {@code section} from {@code startWord} up to {@code endWord}. The
   * first reads of large deletion loads are queued before this returns, so they precede those of
   * the section's rows.
   */
  static CompletableFuture<DeletionBitmap> startRead(
      ScanRequest scan,
      ScanResources resources,
      ScanSections.ScanSection section,
      int startWord,
      int endWord) {
    long loadId = section.load().loadId();
    long key = section.getSectionKey(scan.table());
    TableVersion table = scan.table().selectDeletions(section.load().deletions());
    TableVersion smallLoads =
        table.withLoads(table.loads().stream().filter(SharedDeletions::isSmall).toList());
    ScanRequest request =
        new ScanRequest(
            table.withLoads(
                table.loads().stream().filter(load -> !SharedDeletions.isSmall(load)).toList()),
            new int[] {Deletions.findBucket(key, table.bucketCount())},
            listReadColumns(),
            List.of(
                new RangeFilter(Deletions.LOAD_ID_COLUMN, loadId, loadId),
                new RangeFilter(Deletions.SECTION_KEY_COLUMN, key, key),
                new RangeFilter(Deletions.WORD_INDEX_COLUMN, startWord, endWord - 1L)),
            new int[] {Deletions.WORD_INDEX_COLUMN, Deletions.ROW_BITS_COLUMN},
            Batch.DEFAULT_ROW_COUNT,
            scan.usesCache(),
            scan.account());
    TableScan reader =
        request.table().loads().isEmpty() ? null : TableScan.open(request, resources);
    return Futures.supplyAsync(
        () -> {
          try (reader) {
            DeletionBitmap bitmap = new DeletionBitmap(startWord, endWord);
            for (Batch batch; reader != null && (batch = reader.read()) != null; ) {
              bitmap.addWords(batch);
            }
            var target = new SharedDeletions.Target(loadId, key);
            resources.deletions().readWords(scan, resources, smallLoads, target, bitmap::addWords);
            if (section.load().deletions().isInverted()) {
              Arrays.setAll(bitmap.words, index -> ~bitmap.words[index]);
            }
            return bitmap;
          }
        });
  }

  static int[] listReadColumns() {
    return IntStream.rangeClosed(Deletions.SECTION_KEY_COLUMN, Deletions.ROW_BITS_COLUMN).toArray();
  }

  /** Returns the deleted rows of the page that starts at {@code pageWord}. */
  int countDeletedRows(int pageWord, int rowCount) {
    int count = 0;
    for (int row = 0; row < rowCount; row += Long.SIZE) {
      // An inverted bitmap has bits beyond the last row.
      int excessBits = Math.max(0, row + Long.SIZE - rowCount);
      count += Long.bitCount(words[pageWord - startWord + row / Long.SIZE] << excessBits);
    }
    return count;
  }

  /**
   * Copies those of a page's {@code count} ascending {@code rows} that are not deleted to {@code
   * output}, which may be the same array, and returns their count.
   */
  int selectLiveRows(int pageWord, int[] rows, int count, int[] output) {
    int offset = pageWord - startWord;
    if (count == ChunkEncoder.PAGE_ROW_COUNT) {
      return copyLiveRanges(offset, rows, output);
    }
    int liveCount = 0;
    for (int i = 0; i < count; i++) {
      int row = rows[i];
      output[liveCount] = row;
      liveCount += (int) (~words[offset + (row >>> 6)] >>> row) & 1;
    }
    return liveCount;
  }

  private int copyLiveRanges(int offset, int[] allRows, int[] output) {
    int liveCount = 0;
    int start = 0;
    for (int word = 0; word < WORDS_PER_PAGE; word++) {
      for (long bits = words[offset + word]; bits != 0; bits &= bits - 1) {
        int deletedRow = word * Long.SIZE + Long.numberOfTrailingZeros(bits);
        System.arraycopy(allRows, start, output, liveCount, deletedRow - start);
        liveCount += deletedRow - start;
        start = deletedRow + 1;
      }
    }
    System.arraycopy(allRows, start, output, liveCount, ChunkEncoder.PAGE_ROW_COUNT - start);
    return liveCount + ChunkEncoder.PAGE_ROW_COUNT - start;
  }

  private void addWords(Batch batch) {
    long[] indexes = ((LongVector) batch.getColumn(0)).values();
    long[] bits = ((LongVector) batch.getColumn(1)).values();
    for (int row = 0; row < batch.rowCount(); row++) {
      long offset = indexes[row] - startWord;
      // A shared read also has the words of the row groups that the scan skips.
      if (offset >= 0 && offset < words.length) {
        words[(int) offset] |= bits[row];
      }
    }
  }
}
