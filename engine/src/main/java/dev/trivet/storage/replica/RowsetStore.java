package dev.trivet.storage.replica;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.trivet.columnar.TrivetException;
import dev.trivet.io.scheduling.IoAccount;
import dev.trivet.storage.file.ByteRange;
import dev.trivet.storage.file.DiskSet;
import dev.trivet.storage.file.FileRecovery;
import dev.trivet.storage.file.StripedFile;
import dev.trivet.storage.file.StripedFileWriter;
import dev.trivet.storage.format.ChunkRange;
import dev.trivet.storage.format.ChunkRun;
import dev.trivet.storage.format.Rowset;
import dev.trivet.storage.format.RowsetDirectory;
import dev.trivet.storage.format.RowsetFileWriter;
import dev.trivet.storage.resource.PeerCalls;
import dev.trivet.storage.resource.StorageMemory;
import dev.trivet.storage.table.BucketSet;
import dev.trivet.storage.table.StorageMessages.LoadInventory;
import dev.trivet.storage.table.StorageMessages.RowsetSummary;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The durable rowsets of one worker. A file is deleted with its last rowset. Of two rowsets for the
 * same load and bucket, the one in the newer file counts: it is the repair of the other.
 */
public final class RowsetStore {
  private static final Logger LOG = LoggerFactory.getLogger(RowsetStore.class);
  private static final int ROWSET_OVERHEAD_BYTES = 128;

  private static final class LoadFiles {
    final Map<Integer, Rowset> rowsets = new HashMap<>();
    final Set<Integer> corruptBuckets = new HashSet<>();
    final List<StripedFile> files = new ArrayList<>();
    long indexBytes;

    Stream<Rowset> streamIntactRowsets() {
      return rowsets.values().stream().filter(rowset -> !corruptBuckets.contains(rowset.bucket()));
    }
  }

  private final DiskSet disks;
  private final StorageMemory memory;

  @GuardedBy("this")
  private final Map<Long, LoadFiles> loads = new HashMap<>();

  private final AtomicBoolean hasNewCorruption = new AtomicBoolean();

  /** Starts from the time, so that identifiers also grow across a disk that was absent. */
  private final AtomicLong lastFileId;

  /** Recovers the rowsets from the disks. */
  public RowsetStore(DiskSet disks, StorageMemory memory) {
    this.disks = disks;
    this.memory = memory;
    lastFileId = new AtomicLong(disks.getClock().getEpochMillis() * 1000);
    for (StripedFile file : FileRecovery.findFiles(disks.getDisks())) {
      lastFileId.accumulateAndGet(file.fileId(), Math::max);
      recoverFile(file);
    }
  }

  /** Returns a rowset even if it is corrupt, because its other extents may be intact. */
  public synchronized @Nullable Rowset findRowset(long loadId, int bucket) {
    LoadFiles load = loads.get(loadId);
    return load == null ? null : load.rowsets.get(bucket);
  }

  public synchronized boolean isIntact(long loadId, int bucket) {
    LoadFiles load = loads.get(loadId);
    return load != null
        && load.rowsets.containsKey(bucket)
        && !load.corruptBuckets.contains(bucket);
  }

  /**
   * Returns the verified bytes of chunk ranges, followed by padding, or marks the rowset and
   * throws.
   */
  byte[] readChunkRanges(Rowset rowset, List<ChunkRange> chunkRanges, IoAccount account) {
    List<ByteRange> ranges = new ArrayList<>();
    chunkRanges.forEach(chunkRange -> chunkRange.addRanges(rowset, ranges));
    return readRanges(rowset, ranges, data -> ChunkRange.verifyAll(chunkRanges, data), account);
  }

  /** Like {@link #readChunkRanges}, for whole chunks. */
  byte[] readChunks(Rowset rowset, ChunkRun run, IoAccount account) {
    return readRanges(rowset, run.listRanges(rowset), run::verify, account);
  }

  /** Returns the size of a sequential request that suits the disks. */
  int getRequestBytes() {
    return disks.getRequestBytes();
  }

  private byte[] readRanges(
      Rowset rowset, List<ByteRange> ranges, Consumer<byte[]> verifier, IoAccount account) {
    try {
      byte[] data = rowset.file().startRead(ranges, account).get();
      verifier.accept(data);
      return data;
    } catch (TrivetException e) {
      PeerCalls.rethrowStatementError(e);
      markCorrupt(rowset, e.getMessage());
      throw e;
    }
  }

  /** Returns whether a rowset was marked corrupt since the last call. */
  boolean takeNewCorruption() {
    return hasNewCorruption.getAndSet(false);
  }

  /** Removes a rowset from the inventory, unless it has been replaced or deleted meanwhile. */
  public synchronized void markCorrupt(Rowset rowset, String reason) {
    LoadFiles load = loads.get(rowset.file().loadId());
    if (load != null
        && rowset.equals(load.rowsets.get(rowset.bucket()))
        && load.corruptBuckets.add(rowset.bucket())) {
      hasNewCorruption.set(true);
      LOG.error("bucket {} of load {}: {}", rowset.bucket(), rowset.file().loadId(), reason);
    }
  }

  /**
   * Writes a durable file with the rowsets that {@code contents} adds, at least one. It may run
   * more than once if a disk fails.
   */
  public void writeFile(long loadId, IoAccount account, Consumer<RowsetFileWriter> contents) {
    List<Rowset> rowsets =
        disks.writeWithFailover(
            targets -> {
              long fileId = lastFileId.incrementAndGet();
              IntFunction<StripedFileWriter> createWriter =
                  stripeBytes ->
                      new StripedFileWriter(loadId, fileId, stripeBytes, disks, targets, account);
              try (var file =
                  new RowsetFileWriter(createWriter, memory.getSizing().getColumnBufferBytes())) {
                contents.accept(file);
                return file.commit();
              }
            });
    List<StripedFile> unusedFiles;
    synchronized (this) {
      unusedFiles = removeUnusedFiles(loadId, addFile(rowsets.getFirst().file(), rowsets));
    }
    unusedFiles.forEach(StripedFile::delete);
  }

  /** Describes those of {@code buckets} that have a rowset. */
  public List<RowsetSummary> summarizeRowsets(long loadId, IntStream buckets) {
    return buckets
        .mapToObj(bucket -> findRowset(loadId, bucket))
        .filter(Objects::nonNull)
        .map(rowset -> rowset.index().summarize(rowset.bucket()))
        .toList();
  }

  public void deleteRowsets(long loadId, IntPredicate buckets) {
    List<StripedFile> unusedFiles;
    synchronized (this) {
      LoadFiles load = loads.get(loadId);
      if (load == null) {
        return;
      }
      load.rowsets.keySet().removeIf(buckets::test);
      load.corruptBuckets.removeIf(buckets::test);
      unusedFiles = removeUnusedFiles(loadId, load);
    }
    unusedFiles.forEach(StripedFile::delete);
  }

  public synchronized List<Rowset> listIntactRowsets() {
    return loads.values().stream().flatMap(LoadFiles::streamIntactRowsets).toList();
  }

  synchronized List<Rowset> listIntactRowsets(long loadId) {
    LoadFiles load = loads.get(loadId);
    return load == null ? List.of() : load.streamIntactRowsets().toList();
  }

  public synchronized List<LoadInventory> listLoads() {
    List<LoadInventory> inventory = new ArrayList<>();
    loads.forEach(
        (loadId, load) -> {
          IntStream intactBuckets = load.streamIntactRowsets().mapToInt(Rowset::bucket);
          boolean isFromFormat1 =
              load.streamIntactRowsets().anyMatch(rowset -> rowset.index().isFromFormat1());
          inventory.add(new LoadInventory(loadId, BucketSet.of(intactBuckets), isFromFormat1));
        });
    return inventory;
  }

  /** Keeps an unreadable file until its load changes, since its other disk may come back. */
  private synchronized void recoverFile(StripedFile file) {
    List<Rowset> rowsets = List.of();
    try {
      rowsets = new RowsetDirectory(file, new IoAccount()).readRowsets();
    } catch (TrivetException e) {
      if (!DiskSet.isDiskFailure(e)) {
        throw e;
      }
      LOG.error("ignoring a file of load {}: {}", file.loadId(), e.getMessage());
    }
    addFile(file, rowsets);
  }

  @GuardedBy("this")
  private LoadFiles addFile(StripedFile file, List<Rowset> rowsets) {
    LoadFiles load = loads.computeIfAbsent(file.loadId(), _ -> new LoadFiles());
    load.files.add(file);
    for (Rowset rowset : rowsets) {
      load.rowsets.put(rowset.bucket(), rowset);
      load.corruptBuckets.remove(rowset.bucket());
    }
    updateMemory(load);
    return load;
  }

  @GuardedBy("this")
  private List<StripedFile> removeUnusedFiles(long loadId, LoadFiles load) {
    Set<StripedFile> usedFiles =
        load.rowsets.values().stream().map(Rowset::file).collect(Collectors.toSet());
    List<StripedFile> unusedFiles =
        load.files.stream().filter(file -> !usedFiles.contains(file)).toList();
    load.files.removeAll(unusedFiles);
    updateMemory(load);
    if (load.files.isEmpty()) {
      loads.remove(loadId);
    }
    return unusedFiles;
  }

  /** Returns the memory that the indexes of all stored rowsets take. */
  public synchronized long getIndexBytes() {
    return loads.values().stream().mapToLong(load -> load.indexBytes).sum();
  }

  private void updateMemory(LoadFiles load) {
    long indexBytes =
        load.rowsets.values().stream()
            .mapToLong(rowset -> rowset.getRetainedBytes() + ROWSET_OVERHEAD_BYTES)
            .sum();
    memory.addBytes(indexBytes - load.indexBytes);
    load.indexBytes = indexBytes;
  }
}
