package dev.trivet.loader;

import dev.hardwood.InputFile;
import dev.hardwood.internal.metadata.PageHeader;
import dev.hardwood.internal.thrift.PageHeaderReader;
import dev.hardwood.internal.thrift.ThriftCompactReader;
import dev.hardwood.internal.thrift.ThriftTruncatedException;
import dev.hardwood.metadata.ColumnChunk;
import dev.hardwood.reader.ParquetReadException;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** A cursor over the pages of one column chunk. */
final class ParquetPages {
  /** Only a header with the statistics of long strings is larger. */
  private static final int USUAL_HEADER_BYTES = 1 << 10;

  private final InputFile file;
  private final long endOffset;
  private long bodyOffset;
  private long nextOffset;

  ParquetPages(InputFile file, ColumnChunk chunk) {
    this.file = file;
    nextOffset = chunk.chunkStartOffset();
    endOffset = nextOffset + chunk.metaData().totalCompressedSize();
  }

  /** Advances to the next page and returns its header, or null at the end of the chunk. */
  @Nullable PageHeader readHeader() throws IOException {
    int remainingBytes = Math.clamp(endOffset - nextOffset, 0, Integer.MAX_VALUE);
    if (remainingBytes == 0) {
      return null;
    }
    for (long limit = USUAL_HEADER_BYTES; ; limit *= 4) {
      ThriftCompactReader reader =
          new ThriftCompactReader(file.readRange(nextOffset, Math.clamp(limit, 0, remainingBytes)));
      try {
        PageHeader header = PageHeaderReader.read(reader);
        bodyOffset = nextOffset + reader.getBytesRead();
        nextOffset = bodyOffset + header.compressedPageSize();
        return header;
      } catch (ThriftTruncatedException error) {
        if (limit >= remainingBytes) {
          throw error;
        }
      }
    }
  }

  /** Returns the first {@code sizeBytes} of the current page's body, as they are stored. */
  ByteBuffer readBody(long sizeBytes) throws IOException {
    if (bodyOffset + sizeBytes > Math.min(nextOffset, endOffset)) {
      throw new ParquetReadException(
          "%d bytes at offset %d exceed their page or column chunk"
              .formatted(sizeBytes, bodyOffset));
    }
    return file.readRange(bodyOffset, (int) sizeBytes);
  }
}
