package dev.trivet.storage.file;

import dev.trivet.columnar.TrivetException;
import dev.trivet.io.Clock;
import dev.trivet.io.IoAccount;
import dev.trivet.io.disk.Disk;
import dev.trivet.storage.format.ByteRange;
import dev.trivet.storage.table.BucketSet;
import dev.trivet.storage.table.FileInventory;
import dev.trivet.storage.table.StorageMessages.LoadInventory;
import dev.trivet.storage.table.StorageMessages.SectionSummary;
import dev.trivet.storage.table.TableSpace;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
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
 *
 * <p>A recovered file that is not wholly readable, or whose sections newer files all override, is
 * <em>retained</em>: it may be a section's last intact copy, so only the leader can release it.
 */
public final class SectionStore {
  private static final Logger LOG = LoggerFactory.getLogger(SectionStore.class);
  private static final int SECTION_OVERHEAD_BYTES = 128;

  private static final class LoadFiles {
    final Map<Integer, Section> sections = new HashMap<>();
    final Set<Integer> corruptBuckets = new HashSet<>();
    final Map<Long, StripedFile> files = new HashMap<>();
    final Set<Long> retainedFileIds = new HashSet<>();
    final Set<Long> uncheckedFileIds = new HashSet<>();
    final Map<Long, Long> unusedBytesByFile = new HashMap<>();
    final Map<Disk, Long> bytesByDisk = new HashMap<>();
    List<FileInventory> fileInventories = List.of();
    long indexBytes;
    long storedBytes;

    LoadInventory createInventory(long loadId) {
      return new LoadInventory(
          loadId,
          BucketSet.of(streamIntactSections().mapToInt(Section::bucket)),
          BucketSet.of(corruptBuckets.stream().mapToInt(Integer::intValue)),
          !retainedFileIds.isEmpty(),
          streamIntactSections().anyMatch(section -> section.index().isFromFormat1()),
          storedBytes,
          fileInventories);
    }

    void updateSizes() {
      Map<Long, List<Section>> sectionsByFile =
          sections.values().stream()
              .collect(Collectors.groupingBy(section -> section.file().fileId()));
      uncheckedFileIds.retainAll(sectionsByFile.keySet());
      unusedBytesByFile.keySet().retainAll(sectionsByFile.keySet());
      fileInventories =
          sectionsByFile.entrySet().stream()
              .map(
                  file ->
                      new FileInventory(
                          BucketSet.of(file.getValue().stream().mapToInt(Section::bucket)),
                          file.getValue().stream()
                              .sorted(Comparator.comparingInt(Section::bucket))
                              .mapToLong(Section::getFileBytes)
                              .toArray(),
                          uncheckedFileIds.contains(file.getKey())
                              && !retainedFileIds.contains(file.getKey()),
                          unusedBytesByFile.getOrDefault(file.getKey(), 0L)))
              .toList();
      storedBytes = fileInventories.stream().mapToLong(FileInventory::getLiveBytes).sum();
      bytesByDisk.clear();
      for (List<Section> fileSections : sectionsByFile.values()) {
        Collection<Disk> partDisks = fileSections.getFirst().file().parts().values();
        long fileBytes = fileSections.stream().mapToLong(Section::getFileBytes).sum();
        partDisks.forEach(disk -> bytesByDisk.merge(disk, fileBytes / partDisks.size(), Long::sum));
      }
    }

    void putSection(Section section) {
      Section superseded = sections.put(section.bucket(), section);
      if (superseded != null && superseded.file().fileId() != section.file().fileId()) {
        // Its file may stay for other sections, and then only a check frees its space.
        uncheckedFileIds.add(superseded.file().fileId());
      }
      corruptBuckets.remove(section.bucket());
    }

    Set<Long> findEmptyFileIds() {
      Set<Long> fileIds = new HashSet<>(files.keySet());
      sections.values().forEach(section -> fileIds.remove(section.file().fileId()));
      return fileIds;
    }

    /** Returns the files without an intact section. */
    Collection<StripedFile> listDamagedFiles() {
      if (corruptBuckets.isEmpty() && retainedFileIds.isEmpty()) {
        return List.of();
      }
      Map<Long, StripedFile> damaged = new HashMap<>(files);
      streamIntactSections().forEach(section -> damaged.remove(section.file().fileId()));
      return damaged.values();
    }

    Stream<Section> streamIntactSections() {
      return sections.values().stream()
          .filter(section -> !corruptBuckets.contains(section.bucket()));
    }
  }

  private final DiskSet disks;
  private final StorageMemory memory;
  private final Map<Long, LoadFiles> loads = new HashMap<>();
  private final DeletedSections deletedSections = new DeletedSections();
  private final AtomicBoolean hasNewCorruption = new AtomicBoolean();

  /** The parts of deleted files that were on no disk then, and that a mount can restore. */
  private final Set<String> undeletedPartNames = ConcurrentHashMap.newKeySet();

  /** Starts from the time, so that identifiers also grow across a disk that was absent. */
  private final AtomicLong lastFileId =
      new AtomicLong(Clock.getSystemClock().getEpochMillis() * 1000);

  private final long lastRecoveredFileId;
  private final FileRecovery recovery;

  /** The files of earlier processes that were read completely, or released. */
  private final Set<Long> settledFileIds = ConcurrentHashMap.newKeySet();

  /** For each other file of an earlier process, the buckets that have been read from it. */
  private final Map<Long, Set<Integer>> recoveredBuckets = new HashMap<>();

  /** Recovers the sections from the disks. */
  public SectionStore(DiskSet disks, StorageMemory memory) {
    this.disks = disks;
    this.memory = memory;
    recovery = new FileRecovery(disks.getDisks());
    recovery.deleteUnfinishedParts();
    for (StripedFile file : recovery.findFiles()) {
      lastFileId.accumulateAndGet(file.fileId(), Math::max);
      addRecoveredFile(file, recovery.readContents(file, new IoAccount()));
    }
    lastRecoveredFileId = lastFileId.get();
  }

  /** Adds the sections of earlier processes that have become readable since the start. */
  public void retryRecovery(IoAccount account) {
    for (StripedFile file : recovery.findFiles()) {
      if (isRecovered(file) && !settledFileIds.contains(file.fileId())) {
        addRecoveredFile(file, recovery.readContents(file, account));
      }
    }
  }

  /**
   * Marks the sections of each file that has a part which its disk no longer lists. Reads do not
   * show an unmounted, replaced or emptied disk while they are served from a cache. Returns whether
   * one of them was intact. It also deletes the parts of deleted files that have reappeared.
   */
  public boolean markMissingFiles() {
    // A file that is in the store before the listing has been renamed to its final name.
    List<StripedFile> files;
    synchronized (this) {
      files = loads.values().stream().flatMap(load -> load.files.values().stream()).toList();
    }
    Map<Disk, Set<String>> namesByDisk = recovery.listPartNames();
    namesByDisk.forEach(
        (disk, names) ->
            names.stream().filter(undeletedPartNames::remove).forEach(disk::discardFile));
    boolean hasMarkedSection = false;
    for (StripedFile file : files) {
      for (Map.Entry<Integer, Disk> part : file.parts().entrySet()) {
        String name = file.getPartName(part.getKey());
        if (!namesByDisk.getOrDefault(part.getValue(), Set.of()).contains(name)) {
          hasMarkedSection |= markPartMissing(file, part.getKey(), part.getValue());
        }
      }
    }
    return hasMarkedSection;
  }

  /** Returns whether a section of {@code file} was intact. */
  private synchronized boolean markPartMissing(StripedFile file, int part, Disk disk) {
    List<Section> sections =
        listIntactSections(file.loadId()).stream()
            .filter(section -> section.file().fileId() == file.fileId())
            .filter(section -> section.file().parts().containsKey(part))
            .toList();
    sections.forEach(
        section ->
            markCorrupt(section, file.getPartName(part) + " is missing from " + disk.getRoot()));
    return !sections.isEmpty();
  }

  /** Returns whether an earlier process wrote {@code file}. */
  public boolean isRecovered(StripedFile file) {
    return file.fileId() <= lastRecoveredFileId;
  }

  /** Returns a section even if it is corrupt, because its other blocks may be intact. */
  public synchronized @Nullable Section findSection(long loadId, int bucket) {
    LoadFiles load = loads.get(loadId);
    return load == null ? null : load.sections.get(bucket);
  }

  /** Like {@link #findSection}, but throws in place of returning null. */
  public Section getSection(long loadId, int bucket) {
    Section section = findSection(loadId, bucket);
    if (section == null) {
      throw deletedSections.createMissingError(loadId, bucket);
    }
    return section;
  }

  public synchronized boolean isIntact(long loadId, int bucket) {
    LoadFiles load = loads.get(loadId);
    return load != null
        && load.sections.containsKey(bucket)
        && !load.corruptBuckets.contains(bucket);
  }

  /** Returns the verified bytes of slices, followed by padding, or marks the section and throws. */
  public byte[] readSlices(Section section, List<Slice> slices, IoAccount account) {
    List<ByteRange> ranges = new ArrayList<>();
    slices.forEach(slice -> slice.addRanges(section, ranges));
    return readRanges(section, ranges, data -> Slice.verifyAll(slices, data), account);
  }

  /** Like {@link #readSlices}, for whole chunks. */
  public byte[] readChunks(Section section, ChunkRun run, IoAccount account) {
    return readRanges(section, run.listRanges(section), run::verify, account);
  }

  /** Returns the size of a sequential request that suits the disks. */
  public int getRequestBytes() {
    return disks.getRequestBytes();
  }

  /** See {@link DiskCheck#fetchAssignedBuckets}. */
  public BucketSet fetchAssignedBuckets(long loadId) {
    return disks.fetchAssignedBuckets(loadId);
  }

  public long getFreeBytes() {
    return disks.getFreeBytes();
  }

  public TableSpace measureSpace() {
    Map<Disk, Long> storedBytesByDisk = new HashMap<>();
    List<StripedFile> damagedFiles = new ArrayList<>();
    synchronized (this) {
      for (LoadFiles load : loads.values()) {
        load.bytesByDisk.forEach((disk, bytes) -> storedBytesByDisk.merge(disk, bytes, Long::sum));
        damagedFiles.addAll(load.listDamagedFiles());
      }
    }
    Map<Disk, Long> damagedBytesByDisk = new HashMap<>();
    for (StripedFile file : damagedFiles) {
      file.parts()
          .forEach(
              (part, disk) ->
                  DiskSet.tryRead(() -> disk.getFileSize(file.getPartName(part)))
                      .ifPresent(bytes -> damagedBytesByDisk.merge(disk, bytes, Long::sum)));
    }
    return disks.measureSpace(storedBytesByDisk, damagedBytesByDisk);
  }

  /** Returns the intact and suspect sections of each of a load's files that is not retained. */
  public synchronized Map<StripedFile, List<Section>> listChangeableFiles(long loadId) {
    LoadFiles load = loads.getOrDefault(loadId, new LoadFiles());
    Map<StripedFile, List<Section>> sectionsByFile = new HashMap<>();
    for (Section section : load.sections.values()) {
      // Sections that were recovered before a late mount have fewer parts of the same file.
      StripedFile file = Objects.requireNonNull(load.files.get(section.file().fileId()));
      if (!load.retainedFileIds.contains(file.fileId())) {
        sectionsByFile.computeIfAbsent(file, _ -> new ArrayList<>()).add(section);
      }
    }
    return sectionsByFile;
  }

  /** Clears {@link FileInventory#needsCheck}, and sets {@link FileInventory#unusedBytes}. */
  public synchronized void markChecked(StripedFile file, long unusedBytes) {
    LoadFiles load = loads.get(file.loadId());
    if (load != null) {
      load.uncheckedFileIds.remove(file.fileId());
      load.unusedBytesByFile.put(file.fileId(), unusedBytes);
      load.updateSizes();
    }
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
  public boolean takeNewCorruption() {
    return hasNewCorruption.getAndSet(false);
  }

  /** Lists a section as suspect, unless it has been replaced or deleted meanwhile. */
  public synchronized void markCorrupt(Section section, String reason) {
    LoadFiles load = loads.get(section.file().loadId());
    if (load != null
        && section.equals(load.sections.get(section.bucket()))
        && load.corruptBuckets.add(section.bucket())) {
      hasNewCorruption.set(true);
      LOG.error("bucket {} of load {}: {}", section.bucket(), section.file().loadId(), reason);
    }
  }

  /** Counts a section as intact again, unless it has been replaced or deleted meanwhile. */
  public synchronized void markIntact(Section section) {
    LoadFiles load = loads.get(section.file().loadId());
    if (load != null
        && section.equals(load.sections.get(section.bucket()))
        && load.corruptBuckets.remove(section.bucket())) {
      LOG.info("bucket {} of load {} is intact", section.bucket(), section.file().loadId());
    }
  }

  /**
   * Writes a durable file with the sections that {@code contents} adds, at least one. It may run
   * more than once if a disk fails.
   */
  public void writeFile(long loadId, IoAccount account, Consumer<SectionFileWriter> contents) {
    writeFile(loadId, false, account, contents);
  }

  /**
   * Like the other {@code writeFile}.
   *
   * @param isRewrite whether a section that was deleted meanwhile stays deleted
   */
  public void writeFile(
      long loadId, boolean isRewrite, IoAccount account, Consumer<SectionFileWriter> contents) {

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
      LoadFiles load = addFile(sections.getFirst().file());
      sections.stream()
          .filter(section -> !isRewrite || load.sections.containsKey(section.bucket()))
          .forEach(load::putSection);
      unusedFiles = removeUnusedFiles(loadId, load);
    }
    unusedFiles.forEach(this::deleteFile);
  }

  /** Describes those of {@code buckets} that have a section. */
  public List<SectionSummary> summarizeSections(long loadId, IntStream buckets) {
    return buckets
        .mapToObj(bucket -> findSection(loadId, bucket))
        .filter(Objects::nonNull)
        .map(section -> section.index().summarize(section.bucket()))
        .toList();
  }

  public void deleteSections(long loadId, IntPredicate buckets, boolean releasesRetainedFiles) {
    List<StripedFile> unusedFiles;
    synchronized (this) {
      LoadFiles load = loads.get(loadId);
      if (load == null) {
        return;
      }
      deletedSections.addSections(loadId, buckets);
      load.sections.keySet().removeIf(buckets::test);
      load.corruptBuckets.removeIf(buckets::test);
      if (releasesRetainedFiles) {
        settledFileIds.addAll(load.retainedFileIds);
        recoveredBuckets.keySet().removeAll(load.retainedFileIds);
        load.retainedFileIds.clear();
      }
      unusedFiles = removeUnusedFiles(loadId, load);
    }
    unusedFiles.forEach(this::deleteFile);
  }

  public synchronized List<Section> listIntactSections() {
    return loads.values().stream().flatMap(LoadFiles::streamIntactSections).toList();
  }

  public synchronized List<Section> listIntactSections(long loadId) {
    LoadFiles load = loads.get(loadId);
    return load == null ? List.of() : load.streamIntactSections().toList();
  }

  public synchronized List<Section> listSuspectSections() {
    return loads.values().stream()
        .flatMap(load -> load.corruptBuckets.stream().map(load.sections::get))
        .toList();
  }

  public synchronized List<StripedFile> listRetainedFiles(long loadId) {
    LoadFiles load = loads.get(loadId);
    return load == null ? List.of() : load.retainedFileIds.stream().map(load.files::get).toList();
  }

  /** Adds {@code section} as suspect, if its file is still retained and its bucket has none. */
  public synchronized void addSuspectSection(Section section) {
    LoadFiles load = loads.get(section.file().loadId());
    if (load != null
        && load.retainedFileIds.contains(section.file().fileId())
        && load.sections.putIfAbsent(section.bucket(), section) == null) {
      load.corruptBuckets.add(section.bucket());
      updateMemory(load);
    }
  }

  public synchronized List<LoadInventory> listLoads() {
    return loads.keySet().stream().map(this::describeLoad).toList();
  }

  public synchronized LoadInventory describeLoad(long loadId) {
    return loads.getOrDefault(loadId, new LoadFiles()).createInventory(loadId);
  }

  private synchronized void addRecoveredFile(StripedFile file, SectionDirectory.Contents contents) {
    long fileId = file.fileId();
    if (settledFileIds.contains(fileId)) {
      return;
    }
    LoadFiles load = addFile(file);
    // A section is added once, so that a later attempt does not undo its deletion.
    Set<Integer> addedBuckets = recoveredBuckets.computeIfAbsent(fileId, _ -> new HashSet<>());
    // A section from addSuspectSection lacks the parts that have appeared since.
    for (Section section : List.copyOf(load.sections.values())) {
      if (section.file().fileId() == fileId
          && section.file().parts().size() < file.parts().size()
          && load.corruptBuckets.remove(section.bucket())) {
        load.sections.remove(section.bucket());
      }
    }
    for (Section section : contents.sections()) {
      Section other = load.sections.get(section.bucket());
      if (addedBuckets.add(section.bucket()) && (other == null || other.file().fileId() < fileId)) {
        load.putSection(section);
      }
    }
    if (contents.needsCheck()) {
      load.uncheckedFileIds.add(fileId);
    }
    if (contents.isComplete()) {
      settledFileIds.add(fileId);
      recoveredBuckets.remove(fileId);
      load.retainedFileIds.remove(fileId);
    } else {
      load.retainedFileIds.add(fileId);
    }
    load.retainedFileIds.addAll(load.findEmptyFileIds());
    updateMemory(load);
  }

  private void deleteFile(StripedFile file) {
    for (int part = 0; part < file.partCount(); part++) {
      Disk disk = file.parts().get(part);
      String name = file.getPartName(part);
      // A part that the start has not found may be on a disk that was absent then.
      if (disk == null ? isRecovered(file) : !disk.exists(name)) {
        undeletedPartNames.add(name);
      }
    }
    file.delete();
  }

  private LoadFiles addFile(StripedFile file) {
    LoadFiles load = loads.computeIfAbsent(file.loadId(), _ -> new LoadFiles());
    load.files.put(file.fileId(), file);
    return load;
  }

  private List<StripedFile> removeUnusedFiles(long loadId, LoadFiles load) {
    Set<Long> unusedIds = load.findEmptyFileIds();
    unusedIds.removeAll(load.retainedFileIds);
    List<StripedFile> unusedFiles = unusedIds.stream().map(load.files::remove).toList();
    updateMemory(load);
    if (load.files.isEmpty()) {
      loads.remove(loadId);
    }
    return unusedFiles;
  }

  private void updateMemory(LoadFiles load) {
    load.updateSizes();
    long indexBytes =
        load.sections.values().stream()
            .mapToLong(section -> section.getRetainedBytes() + SECTION_OVERHEAD_BYTES)
            .sum();
    memory.addBytes(indexBytes - load.indexBytes);
    load.indexBytes = indexBytes;
  }
}
