package dev.trivet.storage.write;

import static java.util.Objects.requireNonNull;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.columnar.encoding.ByteOutput;
import dev.trivet.io.Futures;
import dev.trivet.io.IoAccount;
import dev.trivet.io.disk.Disk;
import dev.trivet.io.disk.DiskFile;
import dev.trivet.storage.file.DiskSet;
import dev.trivet.storage.table.Groups;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The unsealed rows of one load in one bucket. It has spill files of its own, so that a seal reads
 * them sequentially and frees their space bucket by bucket. No lock is held during disk I/O.
 */
public final class StagedBucket {
  /** The heap of a batch beside its bytes: its objects and its keys. */
  private static final int BATCH_OVERHEAD_BYTES = 160;

  /** Bounds the time for which a spill delays an append, whatever the worker's memory. */
  private static final int MAX_REQUESTS_PER_SPILL = 16;

  /** The totals of all batches; {@code weight} is that of {@link SectionSorter}. */
  record Size(long rowCount, long bytes, long weight) {}

  /** A spill file, on the disk with the directory {@code diskRoot}. */
  record FileName(String diskRoot, String name) {}

  /** A bucket whose batches are all in {@code files}. {@code index} is a {@link SpillIndex}. */
  record SavedBucket(Size size, List<FileName> files, byte[] index) {}

  private final long loadId;
  private final DiskSet disks;
  private final IoAccount account;
  private final LongConsumer addMemoryBytes;
  private final SpillIndex spillIndex = new SpillIndex();
  private final List<StagedBatch> unspilledBatches = new ArrayList<>();

  private final Map<Disk, DiskFile> spillFiles = new ConcurrentHashMap<>();

  /** Every file of this bucket, including the read-only ones of an earlier process. */
  private final Map<DiskFile, Disk> disksByFile = new ConcurrentHashMap<>();

  private Size size = new Size(0, 0, 0);
  private long memoryBytes;
  private boolean isSpilling;
  private boolean isDiscarded;

  /** Creates an empty bucket, which reports each change of its memory to {@code addMemoryBytes}. */
  StagedBucket(long loadId, DiskSet disks, IoAccount account, LongConsumer addMemoryBytes) {
    this.loadId = loadId;
    this.disks = disks;
    this.account = account;
    this.addMemoryBytes = addMemoryBytes;
  }

  /**
   * The heaviest bucket spills next. One that is spilling must be waited for, so it weighs less.
   */
  synchronized long getSpillWeight() {
    return isSpilling ? memoryBytes / 4 : memoryBytes;
  }

  synchronized void addBatch(StagedBatch batch) {
    if (isDiscarded) {
      throw StagedLoad.createClosedError(loadId);
    }
    size =
        new Size(
            size.rowCount + batch.summary.rowCount(),
            size.bytes + batch.length,
            size.weight + SectionSorter.getWeight(batch));
    unspilledBatches.add(batch);
    changeMemory(batch.length + BATCH_OVERHEAD_BYTES);
  }

  synchronized Size getSize() {
    return size;
  }

  /** Lists the batches of this bucket of {@code load}, which reads the spilled descriptions. */
  public List<StagedBatch> listBatches(StagedLoad load) {
    List<StagedBatch> entries;
    synchronized (this) {
      if (isDiscarded) {
        throw StagedLoad.createClosedError(loadId);
      }
      entries =
          Stream.concat(spillIndex.listEntries().stream(), unspilledBatches.stream()).toList();
    }
    return spillIndex.expandBlocks(entries, load).stream()
        .sorted(StagedBatch.WRITER_ORDER)
        .toList();
  }

  /** Moves batches to disk, after any spill of this bucket that is running. */
  void spillBatches() {
    List<StagedBatch> candidates = beginSpill();
    if (candidates == null) {
      return;
    }
    try {
      var _ = disks.writeWithFailover(targets -> spillTo(targets.getFirst(), candidates));
    } finally {
      if (endSpill()) {
        deleteFiles();
      }
    }
  }

  /**
   * Spills and syncs all batches, and then refuses further use. A later {@link #discard} keeps the
   * files. Returns nothing if the bucket was discarded.
   */
  Optional<SavedBucket> saveBatches() {
    while (!tryDetach()) {
      spillBatches();
      if (isDiscarded()) {
        return Optional.empty();
      }
    }
    byte[] index = spillIndex.encodeLevels();
    try {
      disksByFile.forEach((file, disk) -> disk.syncFile(file.getName()));
    } finally {
      disksByFile.keySet().forEach(file -> DiskSet.runCleanup(file::close));
    }
    List<FileName> names =
        spillIndex.listFiles().stream()
            .map(
                file ->
                    new FileName(
                        requireNonNull(disksByFile.get(file)).getRoot().toString(), file.getName()))
            .toList();
    return Optional.of(new SavedBucket(getSize(), names, index));
  }

  /** Gives this empty bucket the batches of {@code saved}, or throws if a file is missing. */
  synchronized void restoreBatches(SavedBucket saved) {
    List<DiskFile> files = new ArrayList<>();
    for (FileName name : saved.files) {
      Disk disk =
          disks.getDisks().stream()
              .filter(candidate -> candidate.getRoot().toString().equals(name.diskRoot))
              .findAny()
              .orElseThrow(
                  () ->
                      new TrivetException(
                          SqlState.UNDEFINED_FILE, "disk " + name.diskRoot + " is missing"));
      files.add(disk.open(name.name));
      disksByFile.put(files.getLast(), disk);
    }
    spillIndex.decodeLevels(saved.index, files);
    size = saved.size;
  }

  private synchronized boolean tryDetach() {
    boolean isSpilled = !isDiscarded && !isSpilling && unspilledBatches.isEmpty();
    isDiscarded |= isSpilled;
    return isSpilled;
  }

  private synchronized boolean isDiscarded() {
    return isDiscarded;
  }

  void discard() {
    synchronized (this) {
      boolean ownsFiles = !isDiscarded && !isSpilling;
      changeMemory(-memoryBytes);
      isDiscarded = true;
      unspilledBatches.clear();
      if (!ownsFiles) {
        return;
      }
    }
    deleteFiles();
  }

  private synchronized @Nullable List<StagedBatch> beginSpill() {
    try {
      while (isSpilling) {
        wait();
      }
    } catch (InterruptedException e) {
      throw Futures.restoreInterrupt(e);
    }
    // The files of a discarded bucket are either deleted or saved.
    if (isDiscarded) {
      return null;
    }
    isSpilling = true;
    return unspilledBatches.stream().sorted(StagedBatch.WRITER_ORDER).toList();
  }

  /** Returns whether the bucket was discarded during the spill. */
  private synchronized boolean endSpill() {
    isSpilling = false;
    notifyAll();

    return isDiscarded;
  }

  private Disk spillTo(Disk disk, List<StagedBatch> candidates) {
    List<StagedBatch> unspilled =
        candidates.stream().filter(batch -> batch.getBytes() != null).toList();
    ByteOutput buffer = new ByteOutput();
    Groups.cutByWeight(unspilled, batch -> batch.length, disks.getRequestBytes()).stream()
        .limit(MAX_REQUESTS_PER_SPILL)
        .forEach(request -> disks.runWrite(disk, () -> writeBatches(disk, request, buffer)));
    return disk;
  }

  private void writeBatches(Disk disk, List<StagedBatch> request, ByteOutput buffer) {
    DiskFile file = spillFiles.computeIfAbsent(disk, this::createFile);
    appendBatches(file, request, buffer);
    synchronized (this) {
      spillIndex.addBatches(request);
      unspilledBatches.removeIf(batch -> batch.getBytes() == null);
      changeMemory(-(buffer.getSize() + (long) request.size() * BATCH_OVERHEAD_BYTES));
    }
    spillIndex.writeBlocks(block -> appendBatches(file, List.of(block), buffer));
  }

  /** The name is random, because files of an earlier process may exist. */
  private DiskFile createFile(Disk disk) {
    DiskFile file = disk.create(StagedLoad.DIRECTORY + "/" + loadId + "-" + UUID.randomUUID());
    disksByFile.put(file, disk);
    return file;
  }

  private void appendBatches(DiskFile file, List<StagedBatch> request, ByteOutput buffer) {
    buffer.clear();
    request.forEach(batch -> buffer.writeBytes(requireNonNull(batch.getBytes()), 0, batch.length));
    long offset = file.getSize();
    file.append(buffer.getData(), 0, buffer.getSize(), account);
    for (StagedBatch batch : request) {
      batch.moveTo(file, offset);
      offset += batch.length;
    }
  }

  private synchronized void changeMemory(long bytes) {
    if (!isDiscarded) {
      memoryBytes += bytes;
      addMemoryBytes.accept(bytes);
    }
  }

  private void deleteFiles() {
    disksByFile.forEach(
        (file, disk) -> {
          DiskSet.runCleanup(file::close);
          disk.discardFile(file.getName());
        });
  }
}
