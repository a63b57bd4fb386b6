package dev.trivet.export;

import dev.hardwood.AbstractOutputFile;
import dev.hardwood.internal.thrift.FileMetaDataWriter;
import dev.hardwood.internal.thrift.ThriftCompactWriter;
import dev.hardwood.metadata.ColumnChunk;
import dev.hardwood.metadata.ColumnMetaData;
import dev.hardwood.metadata.FileMetaData;
import dev.hardwood.metadata.RowGroup;
import dev.hardwood.metadata.Statistics;
import dev.hardwood.writer.ParquetFileWriter;
import dev.trivet.io.external.ObjectUpload;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Passes a Parquet file to an upload, without the bounds of the chunks that have NaN. Parquet's
 * bounds ignore NaN, so a reader that orders it above all numbers would skip matching rows. The
 * writer has no option for that.
 */
final class FooterRewriter extends AbstractOutputFile {
  /** The metadata, its length and the magic number. */
  private static final int FOOTER_WRITE_COUNT = 3;

  private final ObjectUpload upload;
  private final Deque<ByteBuffer> lastWrites = new ArrayDeque<>();
  private boolean isClosing;

  FooterRewriter(String name, ObjectUpload upload) {
    super(name);
    this.upload = upload;
  }

  @Override
  protected void doWrite(ByteBuffer data) {
    if (!isClosing) {
      upload.appendBytes(data);
      return;
    }
    if (lastWrites.size() == FOOTER_WRITE_COUNT) {
      upload.appendBytes(lastWrites.removeFirst());
    }
    lastWrites.add(ByteBuffer.allocate(data.remaining()).put(data).flip());
  }

  /** Closes {@code writer}, whose output this is, and returns the length of the file. */
  long closeWriter(ParquetFileWriter writer) throws IOException {
    isClosing = true;
    writer.close();
    int originalLength = lastWrites.removeFirst().remaining();
    if (!lastWrites.removeFirst().equals(encodeLength(originalLength))) {
      throw new IllegalStateException("the Parquet writer has not ended with its footer's length");
    }
    ThriftCompactWriter encoder = new ThriftCompactWriter();
    FileMetaDataWriter.write(encoder, removeNanBounds(writer.getFileMetaData()));
    byte[] footer = encoder.toByteArray();
    upload.appendBytes(ByteBuffer.wrap(footer));
    upload.appendBytes(encodeLength(footer.length));
    upload.appendBytes(lastWrites.removeFirst());
    return length() - originalLength + footer.length;
  }

  private static ByteBuffer encodeLength(int length) {
    return ByteBuffer.allocate(Integer.BYTES).order(ByteOrder.LITTLE_ENDIAN).putInt(length).flip();
  }

  private static FileMetaData removeNanBounds(FileMetaData file) {
    return new FileMetaData(
        file.version(),
        file.schema(),
        file.numRows(),
        file.rowGroups().stream()
            .map(
                group ->
                    new RowGroup(
                        group.columns().stream().map(FooterRewriter::removeNanBounds).toList(),
                        group.totalByteSize(),
                        group.numRows()))
            .toList(),
        file.keyValueMetadata(),
        file.createdBy(),
        file.columnOrders());
  }

  /** Also omits the column index, which has the bounds of the pages. */
  private static ColumnChunk removeNanBounds(ColumnChunk chunk) {
    ColumnMetaData column = chunk.metaData();
    Statistics statistics = column.statistics();
    if (statistics == null || statistics.nanCount() == null || statistics.nanCount() == 0) {
      return chunk;
    }
    return new ColumnChunk(
        new ColumnMetaData(
            column.type(),
            column.encodings(),
            column.pathInSchema(),
            column.codec(),
            column.numValues(),
            column.totalUncompressedSize(),
            column.totalCompressedSize(),
            column.keyValueMetadata(),
            column.dataPageOffset(),
            column.dictionaryPageOffset(),
            new Statistics(
                null,
                null,
                statistics.nullCount(),
                statistics.distinctCount(),
                false,
                /* isMinValueExact= */ false,
                /* isMaxValueExact= */ false,
                statistics.nanCount()),
            column.geospatialStatistics(),
            column.bloomFilterOffset(),
            column.bloomFilterLength(),
            column.encodingStats(),
            column.sizeStatistics()),
        chunk.offsetIndexOffset(),
        chunk.offsetIndexLength(),
        null,
        null,
        chunk.filePath());
  }
}
