package dev.trivet.loader;

import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.hardwood.HardwoodContext;
import dev.hardwood.internal.HardwoodContextImpl;
import dev.hardwood.internal.compression.Decompressor;
import dev.hardwood.internal.encoding.RleBitPackingHybridDecoder;
import dev.hardwood.internal.metadata.DataPageHeader;
import dev.hardwood.internal.metadata.DataPageHeaderV2;
import dev.hardwood.internal.metadata.PageHeader;
import dev.hardwood.internal.thrift.FileMetaDataWriter;
import dev.hardwood.internal.thrift.PageHeaderWriter;
import dev.hardwood.internal.thrift.ThriftCompactWriter;
import dev.hardwood.metadata.ColumnChunk;
import dev.hardwood.metadata.ColumnMetaData;
import dev.hardwood.metadata.CompressionCodec;
import dev.hardwood.metadata.Encoding;
import dev.hardwood.metadata.FileMetaData;
import dev.hardwood.metadata.RowGroup;
import dev.hardwood.reader.ParquetFileReader;
import dev.hardwood.reader.ParquetReadException;
import dev.hardwood.schema.ColumnSchema;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.zip.CRC32;
import net.jpountz.lz4.LZ4Factory;

/**
 * Copies row groups to a temporary file, without the zero bytes that follow the PLAIN values of a
 * page. fastparquet appends them and other readers ignore them, but Hardwood 1.1.0 refuses them.
 */
final class ParquetRepacker {
  private static final byte[] MAGIC = "PAR1".getBytes(US_ASCII);

  private final ParquetInput input;
  private final OutputStream output;
  private final HardwoodContextImpl context;

  private long outputOffset;

  private ParquetRepacker(ParquetInput input, OutputStream output, HardwoodContext context) {
    this.input = input;
    this.output = output;
    this.context = (HardwoodContextImpl) context;
  }

  static boolean isPaddingError(ParquetReadException error) {
    return String.valueOf(error.getMessage()).contains("leftover bytes");
  }

  /** Returns a reader of a copy of {@code rowGroups}. The copy is deleted when it is closed. */
  static ParquetFileReader openCopy(
      Path path, ParquetFileReader file, List<RowGroup> rowGroups, HardwoodContext context)
      throws IOException {
    Path copy = Files.createTempFile("trivet-load-", ".parquet");
    try (ParquetInput input = new ParquetInput(path);
        OutputStream output = Files.newOutputStream(copy)) {
      new ParquetRepacker(input, output, context).writeFile(file, rowGroups);
      return ParquetFileReader.open(new ParquetInput(copy), context);
    } finally {
      Files.delete(copy);
    }
  }

  private void writeFile(ParquetFileReader file, List<RowGroup> rowGroups) throws IOException {
    writeBytes(MAGIC);
    List<RowGroup> copies = new ArrayList<>();
    for (RowGroup group : rowGroups) {
      List<ColumnChunk> chunks = new ArrayList<>();
      for (ColumnSchema column : file.getFileSchema().getColumns()) {
        chunks.add(copyChunk(column, group.columns().get(column.columnIndex())));
      }
      copies.add(new RowGroup(chunks, group.totalByteSize(), group.numRows()));
    }
    FileMetaData original = file.getFileMetaData();
    long rowCount = copies.stream().mapToLong(RowGroup::numRows).sum();
    ThriftCompactWriter writer = new ThriftCompactWriter();
    FileMetaDataWriter.write(
        writer,
        new FileMetaData(
            original.version(),
            original.schema(),
            rowCount,
            copies,
            Map.of(),
            original.createdBy(),
            List.of()));
    byte[] footer = writer.toByteArray();
    writeBytes(footer);
    writeBytes(
        ByteBuffer.allocate(Integer.BYTES).order(LITTLE_ENDIAN).putInt(footer.length).array());
    writeBytes(MAGIC);
  }

  private ColumnChunk copyChunk(ColumnSchema column, ColumnChunk source) throws IOException {
    ColumnMetaData chunk = source.metaData();
    Decompressor codec = context.decompressorFactory().getDecompressor(chunk.codec());
    long copyOffset = outputOffset;
    ParquetPages pages = new ParquetPages(input, source);
    for (PageHeader page; (page = pages.readHeader()) != null; ) {
      ByteBuffer stored = pages.readBody(page.compressedPageSize());
      if (page.crc() != null && page.crc() != computeCrc(stored.duplicate())) {
        throw new ParquetReadException(
            "a page of column " + column.fieldPath() + " has a wrong CRC");
      }
      copyPage(column, page, stored, codec);
    }
    ColumnMetaData copy =
        new ColumnMetaData(
            chunk.type(),
            chunk.encodings(),
            chunk.pathInSchema(),
            CompressionCodec.LZ4_RAW,
            chunk.numValues(),
            chunk.totalUncompressedSize(),
            outputOffset - copyOffset,
            Map.of(),
            copyOffset,
            null,
            null,
            null,
            null,
            null,
            List.of(),
            null);
    return new ColumnChunk(copy, null, null, null, null, "");
  }

  /**
   * Writes every data page in version 1, whose levels are compressed and prefixed by their size.
   */
  private void copyPage(ColumnSchema column, PageHeader page, ByteBuffer stored, Decompressor codec)
      throws IOException {
    switch (page.type()) {
      case DICTIONARY_PAGE -> {
        int valueCount = page.dictionaryPageHeader().numValues();
        ByteBuffer body = decompress(codec, stored, page.uncompressedPageSize());
        removePadding(column, body, valueCount);
        writePage(PageHeaderWriter::writeDictionaryPageV1, body, valueCount, Encoding.PLAIN);
      }
      case DATA_PAGE -> {
        DataPageHeader header = page.dataPageHeader();
        if (column.maxDefinitionLevel() > 0 && header.definitionLevelEncoding() != Encoding.RLE) {
          throw new ParquetReadException("a file with padded pages must have RLE levels");
        }
        writeDataPage(
            column,
            decompress(codec, stored, page.uncompressedPageSize()),
            header.numValues(),
            header.encoding());
      }
      case DATA_PAGE_V2 -> {
        DataPageHeaderV2 header = page.dataPageHeaderV2();
        ByteBuffer body =
            ByteBuffer.allocate(page.uncompressedPageSize() + 2 * Integer.BYTES)
                .order(LITTLE_ENDIAN);
        moveLevels(stored, header.repetitionLevelsByteLength(), column.maxRepetitionLevel(), body);
        moveLevels(stored, header.definitionLevelsByteLength(), column.maxDefinitionLevel(), body);
        body.put(
            header.isCompressed() && stored.hasRemaining()
                ? decompress(codec, stored.slice(), page.uncompressedPageSize() - stored.position())
                : stored);
        writeDataPage(column, body.flip(), header.numValues(), header.encoding());
      }
      default -> throw new ParquetReadException("unexpected page type " + page.type());
    }
  }

  private ByteBuffer decompress(Decompressor codec, ByteBuffer stored, int sizeBytes) {
    byte[] bytes =
        context.decode(
            buffers -> codec.decompress(stored, sizeBytes, new byte[sizeBytes], buffers));
    return ByteBuffer.wrap(bytes).order(LITTLE_ENDIAN);
  }

  private static void moveLevels(ByteBuffer stored, int sizeBytes, int maxLevel, ByteBuffer body) {
    if (maxLevel > 0) {
      body.putInt(sizeBytes).put(stored.slice(stored.position(), sizeBytes));
    }
    stored.position(stored.position() + sizeBytes);
  }

  private void writeDataPage(
      ColumnSchema column, ByteBuffer body, int valueCount, Encoding encoding) throws IOException {
    if (encoding == Encoding.PLAIN) {
      if (column.maxRepetitionLevel() > 0) {
        skipPrefixedBytes(body);
      }
      removePadding(column, body, readNonNullCount(body, column.maxDefinitionLevel(), valueCount));
    }
    writePage(PageHeaderWriter::writeDataPageV1, body, valueCount, encoding);
  }

  private static long readNonNullCount(ByteBuffer body, int maxLevel, int valueCount) {
    if (maxLevel == 0) {
      return valueCount;
    }
    byte[] encoded = new byte[body.getInt()];
    body.get(encoded);
    int[] levels = new int[valueCount];
    int bitWidth = Integer.SIZE - Integer.numberOfLeadingZeros(maxLevel);
    new RleBitPackingHybridDecoder(encoded, 0, encoded.length, bitWidth)
        .readInts(levels, 0, valueCount);
    return Arrays.stream(levels).filter(level -> level == maxLevel).count();
  }

  /** Ends {@code body} after the values at its position, unless other bytes than zeros follow. */
  private static void removePadding(ColumnSchema column, ByteBuffer body, long valueCount) {
    long fixedBytes =
        switch (column.type()) {
          case BOOLEAN -> Math.ceilDiv(valueCount, Byte.SIZE);
          case INT32, FLOAT -> valueCount * Integer.BYTES;
          case INT64, DOUBLE -> valueCount * Long.BYTES;
          case INT96 -> valueCount * (Long.BYTES + Integer.BYTES);
          case FIXED_LEN_BYTE_ARRAY -> valueCount * column.typeLength();
          case BYTE_ARRAY -> {
            for (long index = 0; index < valueCount; index++) {
              skipPrefixedBytes(body);
            }
            yield 0;
          }
        };
    int end = Math.toIntExact(body.position() + fixedBytes);
    while (body.limit() > end && body.get(body.limit() - 1) == 0) {
      body.limit(body.limit() - 1);
    }
  }

  private static void skipPrefixedBytes(ByteBuffer body) {
    int sizeBytes = body.getInt();
    body.position(body.position() + sizeBytes);
  }

  private void writePage(
      HeaderWriter headerWriter, ByteBuffer body, int valueCount, Encoding encoding)
      throws IOException {
    byte[] bytes = new byte[body.limit()];
    body.get(0, bytes);
    byte[] compressed = LZ4Factory.fastestInstance().fastCompressor().compress(bytes);
    ThriftCompactWriter header = new ThriftCompactWriter();
    headerWriter.writeHeader(
        header,
        valueCount,
        bytes.length,
        compressed.length,
        computeCrc(ByteBuffer.wrap(compressed)),
        encoding);
    writeBytes(header.toByteArray());
    writeBytes(compressed);
  }

  private void writeBytes(byte[] bytes) throws IOException {
    output.write(bytes);
    outputOffset += bytes.length;
  }

  private static int computeCrc(ByteBuffer bytes) {
    CRC32 crc = new CRC32();
    crc.update(bytes);
    return (int) crc.getValue();
  }

  private interface HeaderWriter {
    void writeHeader(
        ThriftCompactWriter writer,
        int valueCount,
        int uncompressedBytes,
        int compressedBytes,
        int crc,
        Encoding encoding);
  }
}
