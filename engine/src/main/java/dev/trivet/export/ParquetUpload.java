package dev.trivet.export;

import dev.hardwood.HardwoodContext;
import dev.hardwood.schema.FileSchema;
import dev.hardwood.writer.ColumnBatch;
import dev.hardwood.writer.Compression;
import dev.hardwood.writer.ParquetFileWriter;
import dev.hardwood.writer.WriterConfig;
import dev.trivet.io.external.ObjectStore;
import dev.trivet.io.external.ObjectUpload;
import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;

/** One Parquet file, which the calling thread encodes and uploads. */
final class ParquetUpload {
  /** Has no threads, so it needs no closing. */
  private static final HardwoodContext CONTEXT = HardwoodContext.create(0);

  private static final int COMPRESSION_LEVEL = 1;

  private final ObjectUpload upload;
  private final FooterRewriter output;
  private final ParquetFileWriter writer;

  ParquetUpload(ObjectStore store, String name, FileSchema schema, long rowGroupBytes)
      throws IOException {
    upload = store.beginUpload(name);
    output = new FooterRewriter(name, upload);
    WriterConfig config =
        WriterConfig.builder()
            .rowGroupBufferTargetBytes(rowGroupBytes)
            .compression(Compression.zstd().level(COMPRESSION_LEVEL))
            .build();
    try {
      writer = ParquetFileWriter.create(output, schema, CONTEXT, config);
    } catch (IOException | RuntimeException e) {
      upload.abortUpload();
      throw e;
    }
  }

  void writeRows(Consumer<ColumnBatch> rows) throws IOException {
    writer.columnWriter().writeBatch(rows);
  }

  ExportedFiles finishFile() throws IOException {
    long sizeBytes = output.closeWriter(writer);
    return new ExportedFiles(
        List.of(upload.finishUpload()), writer.getFileMetaData().numRows(), sizeBytes);
  }

  void abortFile() {
    upload.abortUpload();
  }
}
