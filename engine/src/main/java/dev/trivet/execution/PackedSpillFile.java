package dev.trivet.execution;

import dev.trivet.columnar.Batch;
import dev.trivet.columnar.BatchReader;
import dev.trivet.columnar.BatchSink;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Stores rows in {@code file}, which has the stored types of {@code format}. */
final class PackedSpillFile implements SpillFile {
  private final StoredRowFormat format;
  private final SpillFile file;
  private final BatchSink ownWriter;

  PackedSpillFile(StoredRowFormat format, SpillFile file) {
    this.format = format;
    this.file = file;
    ownWriter = format.packRows(file);
  }

  @Override
  public void accept(Batch batch) {
    ownWriter.accept(batch);
  }

  @Override
  public void finish() {
    ownWriter.finish();
  }

  @Override
  public BatchSink openWriter() {
    return format.packRows(file.openWriter());
  }

  @Override
  public long getRowCount() {
    return file.getRowCount();
  }

  @Override
  public long getBytes() {
    return file.getBytes();
  }

  @Override
  public List<Reader> openReaders(int readerCount) {
    return file.openReaders(readerCount).stream().map(this::unpackRows).toList();
  }

  @Override
  public void close() {
    file.close();
  }

  private Reader unpackRows(Reader reader) {
    BatchReader rows = format.unpackRows(reader);
    return new Reader() {
      @Override
      public @Nullable Batch read() {
        return rows.read();
      }

      @Override
      public long getFirstRow() {
        return reader.getFirstRow();
      }

      @Override
      public void close() {
        reader.close();
      }
    };
  }
}
