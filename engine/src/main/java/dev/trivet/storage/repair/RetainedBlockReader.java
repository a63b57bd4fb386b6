package dev.trivet.storage.repair;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.io.IoAccount;
import dev.trivet.storage.file.DiskSet;
import dev.trivet.storage.file.Section;
import dev.trivet.storage.file.SectionFileWriter;
import dev.trivet.storage.file.SectionStore;
import dev.trivet.storage.file.Slice;
import dev.trivet.storage.file.StripedFile;
import dev.trivet.storage.format.ByteRange;
import dev.trivet.storage.format.RowGroupIndex;
import dev.trivet.storage.format.SectionIndex;
import dev.trivet.storage.repair.ReplicaReader.SliceAddress;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Reads a block from a retained file in which its section's entry is lost. It recomputes the offset
 * from the indexes of the file's sections, which repair has copied to this worker again or has
 * asked for. A block has at most six candidate offsets in a file, so its checksum remains a strong
 * test. Thread-safe.
 */
public final class RetainedBlockReader {
  private record Chunk(int bucket, int rowGroup, int column, long length) {}

  private static final Comparator<Chunk> COPY_ORDER =
      Comparator.comparingInt(Chunk::bucket)
          .thenComparingInt(Chunk::column)
          .thenComparingInt(Chunk::rowGroup);

  private final SectionStore store;
  private final long columnBufferBytes;

  /** By load id and bucket. Each of these sections displaces the others in its file. */
  private final Map<Long, Map<Integer, SectionIndex>> requestedIndexes = new HashMap<>();

  public RetainedBlockReader(SectionStore store, long columnBufferBytes) {
    this.store = store;
    this.columnBufferBytes = columnBufferBytes;
  }

  /** Returns the verified bytes at {@code address}, or throws DATA_CORRUPTED. */
  public synchronized byte[] readSlice(
      long loadId, int bucket, SectionIndex index, SliceAddress address, IoAccount account) {
    requestedIndexes.keySet().removeIf(id -> store.listRetainedFiles(id).isEmpty());
    Map<Integer, SectionIndex> requested =
        requestedIndexes.computeIfAbsent(loadId, _ -> new HashMap<>());
    requested.put(bucket, index);
    Slice slice =
        new Slice(
            index.readRowGroups().get(address.rowGroup()), address.column(), address.blocks());
    Chunk target =
        new Chunk(bucket, address.rowGroup(), address.column(), slice.getChunk().getLength());
    for (StripedFile file : store.listRetainedFiles(loadId)) {
      for (long chunkOffset : computeCandidateOffsets(file, requested, target)) {
        long start = chunkOffset + slice.getChunk().blockOffsets()[slice.blocks()[0]];
        Optional<byte[]> data =
            DiskSet.tryRead(() -> readVerifiedBytes(file, start, slice, account));
        if (data.isPresent()) {
          return data.get();
        }
      }
    }
    throw new TrivetException(
        SqlState.DATA_CORRUPTED, "no retained file of load " + loadId + " has the block");
  }

  /**
   * The file had either all of the worker's sections of its load, or those that no other file from
   * before the restart has. Either a seal or a copy wrote it.
   */
  private Set<Long> computeCandidateOffsets(
      StripedFile file, Map<Integer, SectionIndex> requested, Chunk target) {
    List<Section> allSections =
        Stream.concat(
                store.listIntactSections(file.loadId()).stream(),
                store.listSuspectSections().stream())
            .filter(section -> section.file().loadId() == file.loadId())
            .toList();
    List<Section> ownSections =
        allSections.stream()
            .filter(
                section ->
                    section.file().fileId() == file.fileId() || !store.isRecovered(section.file()))
            .toList();
    Set<Long> offsets = new LinkedHashSet<>();
    for (List<Section> sections : List.of(ownSections, allSections)) {
      Map<Integer, SectionIndex> indexes = new TreeMap<>(requested);
      sections.forEach(section -> indexes.put(section.bucket(), section.index()));
      List<Chunk> chunks = listChunks(indexes);
      if (requested.values().stream().anyMatch(SectionIndex::isFromFormat1)) {
        // Format 1 has no column buffer.
        offsets.add(computeOffset(chunks, target, 0));
      }
      offsets.add(computeOffset(chunks, target, columnBufferBytes));
      chunks.sort(COPY_ORDER);
      offsets.add(computeOffset(chunks, target, columnBufferBytes));
    }
    return offsets;
  }

  /** Returns the chunks in the order in which a seal adds them to a file. */
  private static List<Chunk> listChunks(Map<Integer, SectionIndex> indexes) {
    List<Chunk> chunks = new ArrayList<>();
    indexes.forEach(
        (bucket, index) -> {
          for (RowGroupIndex rowGroup : index.readRowGroups()) {
            for (int column = 0; column < rowGroup.getColumnCount(); column++) {
              chunks.add(
                  new Chunk(bucket, rowGroup.getNumber(), column, rowGroup.getChunkLength(column)));
            }
          }
        });
    return chunks;
  }

  /** Returns where a {@link SectionFileWriter} that is given {@code chunks} puts {@code target}. */
  private static long computeOffset(List<Chunk> chunks, Chunk target, long columnBufferBytes) {
    int targetIndex = chunks.indexOf(target);
    long flushedBytes = 0;
    long bufferedBytes = 0;
    long bufferedCount = 0;
    long offset = 0;
    for (int i = 0; i < chunks.size(); i++) {
      Chunk chunk = chunks.get(i);
      if (chunk.column < target.column || (chunk.column == target.column && i < targetIndex)) {
        offset += chunk.length;
      }
      bufferedBytes += chunk.length;
      bufferedCount++;
      if (bufferedBytes + bufferedCount * SectionFileWriter.CHUNK_OVERHEAD_BYTES
          >= columnBufferBytes) {
        if (i >= targetIndex) {
          break;
        }
        flushedBytes += bufferedBytes;
        offset = flushedBytes;
        bufferedBytes = 0;
        bufferedCount = 0;
      }
    }
    return offset;
  }

  private static byte[] readVerifiedBytes(
      StripedFile file, long start, Slice slice, IoAccount account) {
    byte[] data =
        file.startRead(List.of(new ByteRange(start, start + slice.getLength())), account).get();
    Slice.verifyAll(List.of(slice), data);
    return data;
  }
}
