package dev.trivet.coordinator.backup;

import dev.trivet.catalog.BackupManifest;
import dev.trivet.catalog.raft.StoredFormat;
import dev.trivet.io.external.ObjectStore;
import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.SequenceInputStream;
import java.util.Enumeration;

/** Streams the manifest {@code name}, which has hundreds of megabytes after a year of labels. */
record ManifestFile(ObjectStore store, String name) {
  private static final int RANGE_BYTES = 4 << 20;

  private static final class ByteCounter extends OutputStream {
    private long byteCount;

    @Override
    public void write(int value) {
      byteCount++;
    }

    @Override
    public void write(byte[] bytes, int offset, int length) {
      byteCount += length;
    }
  }

  /** Throws unless the stored bytes decode. */
  void writeManifest(BackupManifest manifest) {
    ByteCounter counter = new ByteCounter();
    StoredFormat.write(manifest, counter);
    store.writeObject(name, counter.byteCount, output -> StoredFormat.write(manifest, output));
    StoredFormat.verify(this::openInput, BackupManifest.class);
  }

  BackupManifest readManifest() {
    return StoredFormat.read(this::openInput, BackupManifest.class);
  }

  @SuppressWarnings("JdkObsolete") // SequenceInputStream takes no Iterator.
  private InputStream openInput() {
    return new SequenceInputStream(
        new Enumeration<InputStream>() {
          private long offset;
          private boolean hasEnded;

          @Override
          public boolean hasMoreElements() {
            return !hasEnded;
          }

          @Override
          public InputStream nextElement() {
            byte[] range = store.readRange(name, offset, RANGE_BYTES);
            offset += range.length;
            hasEnded = range.length < RANGE_BYTES;
            return new ByteArrayInputStream(range);
          }
        }) {
      // The superclass would fetch every remaining range.
      @Override
      public void close() {}
    };
  }
}
