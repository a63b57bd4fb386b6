package dev.trivet.storage;

import dev.trivet.columnar.TrivetException;
import dev.trivet.io.Clock;
import dev.trivet.io.IoAccount;
import dev.trivet.storage.StorageMessages.LoadInventory;
import dev.trivet.storage.StorageMessages.SectionSummary;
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
 * The durable sections of one worker. A file is deleted with its last section. Of two sections for
 * the same load and bucket, the one in the newer file counts: it is the repair of the other.
 */
final class SectionStore {
  private static final Logger LOG = LoggerFactory.getLogger(SectionStore.class);
  private static final int SECTION_OVERHEAD_BYTES = 128;

  private static final class LoadFiles {
    final Map<Integer, Section> sections = new HashMap<>();
    final Set<Integer> corruptBuckets = new HashSet<>();
    final List<StripedFile> files = new ArrayList<>();
    long indexBytes;

    Stream<Section> streamIntactSections() {
      return sections.values().stream()
          .filter(section -> !corruptBuckets.contains(section.bucket()));
    }
  }

  private final DiskSet disks;
  private final StorageMemory memory;
  private final Map<Long, LoadFiles> loads = new HashMap<>();
  private final AtomicBoolean hasNewCorruption = new AtomicBoolean();

  /** Starts from the time, so that identifiers also grow across a disk that was absent. */
  private final AtomicLong lastFileId =
      new AtomicLong(Clock.getSystemClock().getEpochMillis() * 1000);

  /** Recovers the sections from the disks. */
  SectionStore(DiskSet disks, StorageMemory memory) {
    this.disks = disks;
    this.memory = memory;
    for (StripedFile file : FileRecovery.findFiles(disks.getDisks())) {
      lastFileId.accumulateAndGet(file.fileId(), Math::max);
      recoverFile(file);
    }
  }

  /** Returns a section even if it is corrupt, because its other blocks may be intact. */
  synchronized @Nullable Section findSection(long loadId, int bucket) {
    LoadFiles load = loads.get(loadId);
    return load == null ? null : load.sections.get(bucket);
  }

  synchronized boolean isIntact(long loadId, int bucket) {
    LoadFiles load = loads.get(loadId);
    return load != null
        && load.sections.containsKey(bucket)
        && !load.corruptBuckets.contains(bucket);
  }

  /** Returns the verified bytes of slices, followed by padding, or marks the section and throws. */
  byte[] readSlices(Section section, List<Slice> slices, IoAccount account) {
    List<ByteRange> ranges = new ArrayList<>();
    slices.forEach(slice -> slice.addRanges(section, ranges));
    return readRanges(section, ranges, data -> Slice.verifyAll(slices, data), account);
  }

  /** Like {@link #readSlices}, for whole chunks. */
  byte[] readChunks(Section section, ChunkRun run, IoAccount account) {
    return readRanges(section, run.listRanges(section), run::verify, account);
  }

  /** Returns the size of a sequential request that suits the disks. */
  int getRequestBytes() {
    return disks.getRequestBytes();
  }

  private byte[] readRanges(
      Section section, List<ByteRange> ranges, Consumer<byte[]> verifier, IoAccount account) {
    try {
      byte[] data = section.file().startRead(ranges, account).get();
      verifier.accept(data);
      return data;
    } catch (TrivetException e) {
      PeerCalls.checkNotCanceled(e);
      markCorrupt(section, e.getMessage());
      throw e;
    }
  }

  /** Returns whether a section was marked corrupt since the last call. */
  boolean takeNewCorruption() {
    return hasNewCorruption.getAndSet(false);
  }

  /** Removes a section from the inventory, unless it has been replaced or deleted meanwhile. */
  synchronized void markCorrupt(Section section, String reason) {
    LoadFiles load = loads.get(section.file().loadId());
    if (load != null
        && section.equals(load.sections.get(section.bucket()))
        && load.corruptBuckets.add(section.bucket())) {
      hasNewCorruption.set(true);
      LOG.error("bucket {} of load {}: {}", section.bucket(), section.file().loadId(), reason);
    }
  }

  /**
   * Writes a durable file with the sections that {@code contents} adds, at least one. It may run
   * more than once if a disk fails.
   */
  void writeFile(long loadId, IoAccount account, Consumer<SectionFileWriter> contents) {
    List<Section> sections =
        disks.writeWithFailover(
            targets -> {
              long fileId = lastFileId.incrementAndGet();
              IntFunction<StripedFileWriter> createWriter =
                  stripeBytes ->
                      new StripedFileWriter(loadId, fileId, stripeBytes, disks, targets, account);
              try (var file =
                  new SectionFileWriter(createWriter, memory.getSizing().getColumnBufferBytes())) {
                contents.accept(file);
                return file.commit();
              }
            });
    List<StripedFile> unusedFiles;
    synchronized (this) {
      unusedFiles = removeUnusedFiles(loadId, addFile(sections.getFirst().file(), sections));
    }
    unusedFiles.forEach(StripedFile::delete);
  }

  /** Describes those of {@code buckets} that have a section. */
  List<SectionSummary> summarizeSections(long loadId, IntStream buckets) {
    return buckets
        .mapToObj(bucket -> findSection(loadId, bucket))
        .filter(Objects::nonNull)
        .map(section -> section.index().summarize(section.bucket()))
        .toList();
  }

  void deleteSections(long loadId, IntPredicate buckets) {
    List<StripedFile> unusedFiles;
    synchronized (this) {
      LoadFiles load = loads.get(loadId);
      if (load == null) {
        return;
      }
      load.sections.keySet().removeIf(buckets::test);
      load.corruptBuckets.removeIf(buckets::test);
      unusedFiles = removeUnusedFiles(loadId, load);
    }
    unusedFiles.forEach(StripedFile::delete);
  }

  synchronized List<Section> listIntactSections() {
    return loads.values().stream().flatMap(LoadFiles::streamIntactSections).toList();
  }

  synchronized List<Section> listIntactSections(long loadId) {
    LoadFiles load = loads.get(loadId);
    return load == null ? List.of() : load.streamIntactSections().toList();
  }

  synchronized List<LoadInventory> listLoads() {
    List<LoadInventory> inventory = new ArrayList<>();
    loads.forEach(
        (loadId, load) -> {
          IntStream intactBuckets = load.streamIntactSections().mapToInt(Section::bucket);
          boolean isFromFormat1 =
              load.streamIntactSections().anyMatch(section -> section.index().isFromFormat1());
          inventory.add(new LoadInventory(loadId, BucketSet.of(intactBuckets), isFromFormat1));
        });
    return inventory;
  }

  /** Keeps an unreadable file until its load changes, since its other disk may come back. */
  private synchronized void recoverFile(StripedFile file) {
    List<Section> sections = List.of();
    try {
      sections = new SectionDirectory(file, new IoAccount()).readSections();
    } catch (TrivetException e) {
      if (!DiskSet.isDiskFailure(e)) {
        throw e;
      }
      LOG.error("ignoring a file of load {}: {}", file.loadId(), e.getMessage());
    }
    addFile(file, sections);
  }

  private LoadFiles addFile(StripedFile file, List<Section> sections) {
    LoadFiles load = loads.computeIfAbsent(file.loadId(), _ -> new LoadFiles());
    load.files.add(file);
    for (Section section : sections) {
      load.sections.put(section.bucket(), section);
      load.corruptBuckets.remove(section.bucket());
    }
    updateMemory(load);
    return load;
  }

  private List<StripedFile> removeUnusedFiles(long loadId, LoadFiles load) {
    Set<StripedFile> usedFiles =
        load.sections.values().stream().map(Section::file).collect(Collectors.toSet());
    List<StripedFile> unusedFiles =
        load.files.stream().filter(file -> !usedFiles.contains(file)).toList();
    load.files.removeAll(unusedFiles);
    updateMemory(load);
    if (load.files.isEmpty()) {
      loads.remove(loadId);
    }
    return unusedFiles;
  }

  private void updateMemory(LoadFiles load) {
    long indexBytes =
        load.sections.values().stream()
            .mapToLong(section -> section.getRetainedBytes() + SECTION_OVERHEAD_BYTES)
            .sum();
    memory.addBytes(indexBytes - load.indexBytes);
    load.indexBytes = indexBytes;
  }
}
