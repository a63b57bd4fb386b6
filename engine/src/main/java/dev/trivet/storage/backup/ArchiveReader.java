package dev.trivet.storage.backup;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.columnar.encoding.ByteInput;
import dev.trivet.io.Futures;
import dev.trivet.io.IoAccount;
import dev.trivet.io.external.ObjectStore;
import dev.trivet.storage.backup.BackupMessages.SectionArchive;
import dev.trivet.storage.file.Slice;
import dev.trivet.storage.repair.ReplicaReader.RemoteSection;
import dev.trivet.storage.repair.SectionLocation;
import dev.trivet.storage.repair.SectionReader;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.function.BooleanSupplier;
import java.util.function.Function;

/** Lets one scan read its sections from a backup. Thread-safe. */
final class ArchiveReader implements SectionReader {
  private final SectionArchive archive;
  private final ObjectStore store;
  private final ExecutorService executor;
  private final Map<SectionLocation, SectionObject> objects = new ConcurrentHashMap<>();

  ArchiveReader(SectionArchive archive, ExecutorService executor) {
    this.archive = archive;
    this.executor = executor;
    store = archive.location().openStore();
  }

  @Override
  public boolean hasLocalCopies() {
    return false;
  }

  @Override
  public RemoteSection readIndex(SectionLocation location, IoAccount account) {
    SectionObject object =
        readObject(location, name -> SectionObject.readObject(store, name, location));
    objects.put(location, object);
    return new RemoteSection(location, object.getIndex());
  }

  @Override
  public byte[] readSlices(
      SectionLocation location, List<Slice> slices, IoAccount account, BooleanSupplier isCanceled) {
    SectionObject object = Objects.requireNonNull(objects.get(location));
    return readObject(
        location,
        name -> {
          ByteBuffer data =
              ByteBuffer.allocate(
                  slices.stream().mapToInt(Slice::getLength).sum() + ByteInput.PADDING_BYTES);
          slices.stream()
              .takeWhile(_ -> !isCanceled.getAsBoolean())
              .forEach(slice -> readSlice(name, object.getChunkOffset(slice), slice, data));
          Slice.verifyAll(slices, data.array());
          return data.array();
        });
  }

  private void readSlice(String name, long chunkOffset, Slice slice, ByteBuffer data) {
    int[] offsets = slice.getChunk().blockOffsets();
    int start = offsets[slice.blocks()[0]];
    int length = offsets[slice.blocks()[slice.blocks().length - 1] + 1] - start;
    byte[] range = store.readRange(name, chunkOffset + start, length);
    if (range.length != length) {
      throw new TrivetException(SqlState.DATA_CORRUPTED, "it is truncated");
    }
    for (int block : slice.blocks()) {
      data.put(range, offsets[block] - start, offsets[block + 1] - offsets[block]);
    }
  }

  private <T> T readObject(SectionLocation location, Function<String, T> reader) {
    String name = archive.getObjectName(location);
    try {
      return Futures.await(executor.submit(() -> reader.apply(name)));
    } catch (TrivetException e) {
      throw e.getSqlState() != SqlState.DATA_CORRUPTED
          ? e
          : new TrivetException(
              SqlState.DATA_CORRUPTED,
              "backup file %s/%s of %s is corrupt: %s"
                  .formatted(archive.location(), name, location.owner(), e.getMessage()),
              e);
    }
  }
}
