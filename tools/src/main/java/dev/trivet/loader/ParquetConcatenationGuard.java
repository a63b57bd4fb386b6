package dev.trivet.loader;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.hardwood.InputFile;
import dev.hardwood.metadata.FileMetaData;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import java.io.IOException;
import java.nio.ByteOrder;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Refuses a Parquet file that other bytes precede, such as another Parquet file. The last footer's
 * offsets would denote the pages of the first file.
 */
final class ParquetConcatenationGuard {
  /** The magic number, and the first Thrift field of a page header or of a footer without rows. */
  private static final Pattern FILE_START =
      Pattern.compile("PAR1\\x15(?:[\\x00\\x04\\x06]\\x15|[\\x02\\x04]\\x19)");

  private static final int FILE_START_BYTES = 7;
  private static final int MAGIC_BYTES = 4;
  private static final int BUFFER_BYTES = 1 << 20;

  private ParquetConcatenationGuard() {}

  /**
   * Every preceding byte widens the gap between the last chunk and the footer by one, so the gap
   * bounds the offset at which the footer's own file starts. A gap alone is valid: indexes, Bloom
   * filters and writers' own data are there.
   */
  static void checkFile(InputFile file, FileMetaData footer) throws IOException {
    long lengthOffset = file.length() - MAGIC_BYTES - Integer.BYTES;
    long footerOffset =
        lengthOffset
            - file.readRange(lengthOffset, Integer.BYTES).order(ByteOrder.LITTLE_ENDIAN).getInt();
    long chunkEndOffset =
        footer.rowGroups().stream()
            .filter(group -> group.numRows() > 0)
            .flatMap(group -> group.columns().stream())
            .mapToLong(chunk -> chunk.chunkStartOffset() + chunk.metaData().totalCompressedSize())
            .reduce(MAGIC_BYTES, Math::max);
    long maxStartOffset = footerOffset - chunkEndOffset;
    for (long offset = 1; offset <= maxStartOffset; offset += BUFFER_BYTES) {
      int length = (int) Math.min(BUFFER_BYTES, maxStartOffset - offset) + FILE_START_BYTES;
      Matcher start = FILE_START.matcher(ISO_8859_1.decode(file.readRange(offset, length)));
      if (start.find()) {
        throw new TrivetException(
            SqlState.DATA_CORRUPTED,
            "another Parquet file starts at offset %d; Parquet files cannot be concatenated, so give them as separate arguments"
                .formatted(offset + start.start()));
      }
    }
  }
}
