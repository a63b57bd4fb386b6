package dev.trivet.storage.backup;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.io.Futures;
import dev.trivet.io.external.ObjectStore;
import dev.trivet.storage.file.ChunkRun;
import dev.trivet.storage.file.Slice;
import dev.trivet.storage.format.RowGroupIndex;
import dev.trivet.storage.format.SectionIndex;
import dev.trivet.storage.repair.SectionLocation;
import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Enumeration;
import java.util.Iterator;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The format of a section in a backup: a header, the index, and the chunks in the order of {@link
 * ChunkRun}. The header's checksum covers the load id, the bucket and the index, which has the
 * checksums of all blocks.
 */
final class SectionObject {
  /** The version, the index's length, and the checksum. */
  static final int HEADER_BYTES = 3 * Integer.BYTES;

  private static final Logger LOG = LoggerFactory.getLogger(SectionObject.class);
  private static final int VERSION = 1;
  private static final int MAX_UNVERIFIED_BYTES = 256 << 10;

  private final SectionLocation location;
  private final SectionIndex index;
  private final int rowGroupCount;

  /** Ends with the length of the object. */
  private final long[] chunkOffsets;

  SectionObject(SectionLocation location, SectionIndex index) {
    this.location = location;
    this.index = index;
    List<RowGroupIndex> rowGroups = index.readRowGroups();
    rowGroupCount = rowGroups.size();
    chunkOffsets = new long[rowGroupCount * rowGroups.getFirst().getColumnCount() + 1];
    chunkOffsets[0] = HEADER_BYTES + (long) index.bytes().length;
    for (int chunk = 0; chunk < chunkOffsets.length - 1; chunk++) {
      chunkOffsets[chunk + 1] =
          chunkOffsets[chunk]
              + rowGroups.get(chunk % rowGroupCount).getChunkLength(chunk / rowGroupCount);
    }
  }

  /** Reads and verifies the header and the index. */
  static SectionObject readObject(ObjectStore store, String name, SectionLocation location) {
    byte[] header = Arrays.copyOf(store.readRange(name, 0, HEADER_BYTES), HEADER_BYTES);
    int indexLength = Math.max(0, ByteBuffer.wrap(header).getInt(Integer.BYTES));
    if (indexLength > MAX_UNVERIFIED_BYTES) {
      // A corrupt length must not decide the size of an array.
      verifyHeader(header, location, readIndexPieces(store, name, indexLength));
    }
    byte[] index = store.readRange(name, HEADER_BYTES, indexLength);
    verifyHeader(header, location, Stream.of(index));
    return new SectionObject(location, new SectionIndex(index));
  }

  /** Returns whether {@code name} has this object's bytes. It reads {@code runBytes} at a time. */
  boolean isStoredIntact(ObjectStore store, String name, int runBytes) {
    try {
      if (!store.findSize(name).equals(OptionalLong.of(getLength()))
          || !Arrays.equals(readObject(store, name, location).index.bytes(), index.bytes())) {
        return false;
      }
      for (ChunkRun run : ChunkRun.cutSection(index, runBytes)) {
        run.verify(store.readRange(name, chunkOffsets[run.startChunk()], run.getLength()));
      }
      return true;
    } catch (TrivetException e) {
      Futures.checkInterrupted();
      LOG.warn("backup file {} fails verification, and is copied again: {}", name, e.getMessage());
      return false;
    }
  }

  SectionIndex getIndex() {
    return index;
  }

  long getLength() {
    return chunkOffsets[chunkOffsets.length - 1];
  }

  long getChunkOffset(Slice slice) {
    return chunkOffsets[slice.column() * rowGroupCount + slice.rowGroup().getNumber()];
  }

  /** Returns the object's bytes. It calls {@code readChunks} for {@code runBytes} at a time. */
  @SuppressWarnings("JdkObsolete") // SequenceInputStream takes no Iterator.
  InputStream openContent(int runBytes, Function<ChunkRun, byte[]> readChunks) {
    Iterator<Supplier<InputStream>> pieces =
        Stream.<Supplier<InputStream>>concat(
                Stream.of(createHeader(location, Stream.of(index.bytes())), index.bytes())
                    .map(bytes -> () -> new ByteArrayInputStream(bytes)),
                ChunkRun.cutSection(index, runBytes).stream()
                    .map(
                        run ->
                            () ->
                                new ByteArrayInputStream(
                                    readChunks.apply(run), 0, run.getLength())))
            .iterator();
    return new SequenceInputStream(
        new Enumeration<InputStream>() {
          @Override
          public boolean hasMoreElements() {
            return pieces.hasNext();
          }

          @Override
          public InputStream nextElement() {
            return pieces.next().get();
          }
        });
  }

  /** Reads lazily, and ends with the object. */
  private static Stream<byte[]> readIndexPieces(ObjectStore store, String name, int indexLength) {
    return LongStream.iterate(
            0, offset -> offset < indexLength, offset -> offset + MAX_UNVERIFIED_BYTES)
        .mapToObj(
            offset ->
                store.readRange(
                    name,
                    HEADER_BYTES + offset,
                    (int) Math.min(MAX_UNVERIFIED_BYTES, indexLength - offset)))
        .takeWhile(piece -> piece.length > 0);
  }

  private static void verifyHeader(
      byte[] header, SectionLocation location, Stream<byte[]> indexPieces) {
    if (!Arrays.equals(header, createHeader(location, indexPieces))) {
      throw new TrivetException(SqlState.DATA_CORRUPTED, "the index has a wrong checksum");
    }
  }

  private static byte[] createHeader(SectionLocation location, Stream<byte[]> indexPieces) {
    CRC32C checksum = new CRC32C();
    checksum.update(
        ByteBuffer.allocate(Long.BYTES + Integer.BYTES)
            .putLong(location.loadId())
            .putInt(location.bucket())
            .array());
    int indexLength = 0;
    for (Iterator<byte[]> pieces = indexPieces.iterator(); pieces.hasNext(); ) {
      byte[] piece = pieces.next();
      checksum.update(piece);
      indexLength += piece.length;
    }
    return ByteBuffer.allocate(HEADER_BYTES)
        .putInt(VERSION)
        .putInt(indexLength)
        .putInt((int) checksum.getValue())
        .array();
  }
}
