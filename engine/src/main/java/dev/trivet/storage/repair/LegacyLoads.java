package dev.trivet.storage.repair;

import dev.trivet.columnar.Domain;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.io.disk.Disk;
import dev.trivet.storage.file.RecordFiles;
import dev.trivet.storage.file.Section;
import dev.trivet.storage.file.SectionStore;
import dev.trivet.storage.format.PageBounds;
import dev.trivet.storage.format.RowGroupIndex;
import dev.trivet.storage.table.CatalogHistory;
import dev.trivet.storage.table.StorageMessages.LegacyInventory;
import dev.trivet.storage.table.StorageMessages.LegacyLoad;
import dev.trivet.storage.table.StorageMessages.LegacyPage;
import dev.trivet.storage.table.StorageMessages.LoadInventory;
import dev.trivet.storage.table.StorageMessages.PreserveLegacyLoads;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A worker's loads from before {@link CatalogHistory}, whose ids repeat in every cluster. */
public final class LegacyLoads {
  private static final Logger LOG = LoggerFactory.getLogger(LegacyLoads.class);
  private static final String FILE_NAME = "preserved-loads";

  private static final String CHECKSUM_FILE_NAME = "legacy-checksums";

  /** Bounds the time and the size of one reply. */
  private static final long MAX_PAGE_INDEX_BYTES = 4 << 20;

  private static final int MAX_PAGE_LOAD_COUNT = 256;

  record PreservedLoads(List<Long> loadIds, boolean keepsLiveLoads) {}

  /** By load id and then by bucket. They identify an old disk after its loads are rewritten. */
  record SectionChecksums(Map<Long, Map<Integer, Integer>> checksums) {}

  private final SectionStore store;
  private final List<Disk> disks;
  private final Set<Long> preservedIds = ConcurrentHashMap.newKeySet();
  private final Map<Long, Map<Integer, Integer>> checksums = new ConcurrentHashMap<>();
  private volatile boolean keepsLiveLoads;
  private volatile boolean hasUnsavedIds;
  private volatile boolean hasUnsavedChecksums;

  public LegacyLoads(SectionStore store, List<Disk> disks) {
    this.store = store;
    this.disks = disks;
    for (Disk disk : disks) {
      RecordFiles.readRecord(disk, FILE_NAME, PreservedLoads.class).ifPresent(this::addPreserved);
      RecordFiles.readRecord(disk, CHECKSUM_FILE_NAME, SectionChecksums.class)
          .ifPresent(stored -> checksums.putAll(stored.checksums));
    }
  }

  /** Returns the loads of any age that are not preserved. */
  public List<LoadInventory> listVisibleLoads() {
    return store.listLoads().stream()
        .filter(load -> !preservedIds.contains(load.loadId()))
        .toList();
  }

  public List<Long> listLoadIds() {
    return listVisibleLoads().stream()
        .map(LoadInventory::loadId)
        .filter(loadId -> loadId < CatalogHistory.MIN_ID_OFFSET)
        .toList();
  }

  public LegacyPage createPage(long clusterId, long firstLoadId) {
    Set<Long> storedIds = new HashSet<>(listLoadIds());
    TreeSet<Long> loadIds = new TreeSet<>(storedIds);
    loadIds.addAll(checksums.keySet());
    LegacyInventory inventory = new LegacyInventory(new HashMap<>(), new HashMap<>());
    long indexBytes = 0;
    int loadCount = 0;
    for (long loadId : loadIds.tailSet(firstLoadId)) {
      if (indexBytes >= MAX_PAGE_INDEX_BYTES || loadCount++ == MAX_PAGE_LOAD_COUNT) {
        return new LegacyPage(clusterId, loadId, inventory);
      }
      List<Section> sections = store.listIntactSections(loadId);
      indexBytes += sections.stream().mapToLong(section -> section.index().bytes().length).sum();
      if (storedIds.contains(loadId)) {
        inventory.loads().put(loadId, describeLoad(loadId));
      }
      if (clusterId != CatalogHistory.NO_ID) {
        inventory
            .ownChecksums()
            .put(loadId, checksums.getOrDefault(loadId, computeChecksums(sections)));
      }
    }
    return new LegacyPage(clusterId, CatalogHistory.MIN_ID_OFFSET, inventory);
  }

  public synchronized void preserveLoads(PreserveLegacyLoads request) {
    hideLoads(
        new PreservedLoads(
            listLoadIds().stream().filter(id -> !request.liveLoadIds().contains(id)).toList(),
            request.keepsLiveLoads()));
  }

  /** Returns whether the load's files may be another cluster's too. */
  public boolean mustKeepFiles(long loadId) {
    return keepsLiveLoads && loadId < CatalogHistory.MIN_ID_OFFSET;
  }

  /** Deletes a load of any age, or hides it if its files must be kept. */
  public void deleteLoad(long loadId) {
    if (mustKeepFiles(loadId)) {
      hideLoads(new PreservedLoads(List.of(loadId), true));
      return;
    }
    if (loadId < CatalogHistory.MIN_ID_OFFSET && !checksums.containsKey(loadId)) {
      recordChecksums();
    }
    store.deleteSections(loadId, _ -> true, true);
  }

  /**
   * Repeats the writes that full disks have refused. It must precede a write of the {@code
   * HistoryFile}, after which no restart compares the files again.
   */
  public void checkSaved() {
    if ((hasUnsavedIds || hasUnsavedChecksums) && !trySaveFiles()) {
      throw new TrivetException(SqlState.IO_ERROR, "no disk has stored the file " + FILE_NAME);
    }
  }

  /** Covers all loads, so that the file is written once. */
  private synchronized void recordChecksums() {
    for (long loadId : listLoadIds()) {
      if (!checksums.containsKey(loadId)) {
        checksums.put(loadId, computeChecksums(store.listIntactSections(loadId)));
        hasUnsavedChecksums = true;
      }
    }
    var _ = trySaveFiles();
  }

  private synchronized void hideLoads(PreservedLoads added) {
    if (!preservedIds.containsAll(added.loadIds)) {
      LOG.warn(
          "keeping the unused loads {}, which may be another cluster's; to free their space, delete the file {} in each data directory and restart",
          added.loadIds,
          FILE_NAME);
    }
    addPreserved(added);
    hasUnsavedIds = true;
    var _ = trySaveFiles();
  }

  private void addPreserved(PreservedLoads added) {
    preservedIds.addAll(added.loadIds);
    if (added.keepsLiveLoads) {
      keepsLiveLoads = true;
    }
  }

  /** Returns whether the preserved loads are durable. */
  private synchronized boolean trySaveFiles() {
    if (hasUnsavedIds) {
      PreservedLoads preserved = new PreservedLoads(List.copyOf(preservedIds), keepsLiveLoads);
      hasUnsavedIds = !RecordFiles.tryWriteCopies(disks, FILE_NAME, preserved);
    }
    if (hasUnsavedChecksums) {
      hasUnsavedChecksums =
          !RecordFiles.tryWriteCopies(disks, CHECKSUM_FILE_NAME, new SectionChecksums(checksums));
    }
    return !hasUnsavedIds;
  }

  private static Map<Integer, Integer> computeChecksums(List<Section> sections) {
    return sections.stream()
        .collect(Collectors.toMap(Section::bucket, section -> section.index().computeChecksum()));
  }

  private LegacyLoad describeLoad(long loadId) {
    LoadInventory load = store.describeLoad(loadId);
    Map<Integer, Domain> ranges = new HashMap<>();
    for (Section section : store.listIntactSections(loadId)) {
      section.index().readRowGroups().forEach(rowGroup -> extendRanges(rowGroup, ranges));
    }
    return new LegacyLoad(
        store.summarizeSections(
            loadId, IntStream.concat(load.buckets().stream(), load.suspectBuckets().stream())),
        ranges);
  }

  private static void extendRanges(RowGroupIndex rowGroup, Map<Integer, Domain> ranges) {
    for (int column = 0; column < rowGroup.getColumnCount(); column++) {
      PageBounds bounds = rowGroup.readChunk(column).bounds();
      for (int page = 0; page < bounds.minimums().length; page++) {
        // A page of only NULLs has the bounds 0 and 0.
        if (bounds.getMinimum(page) != 0 || bounds.getMaximum(page) != 0) {
          ranges.merge(
              column,
              Domain.ofRange(false, bounds.getMinimum(page), bounds.getMaximum(page)),
              Domain::union);
        }
      }
    }
  }
}
