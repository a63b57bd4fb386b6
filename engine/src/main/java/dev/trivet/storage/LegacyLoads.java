package dev.trivet.storage;

import dev.trivet.columnar.Domain;
import dev.trivet.io.Disk;
import dev.trivet.storage.StorageMessages.LegacyInventory;
import dev.trivet.storage.StorageMessages.LegacyLoad;
import dev.trivet.storage.StorageMessages.LoadInventory;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A worker's loads from before {@link CatalogHistory}, whose ids repeat in every cluster. */
final class LegacyLoads {
  private static final Logger LOG = LoggerFactory.getLogger(LegacyLoads.class);
  private static final String FILE_NAME = "preserved-loads";

  record PreservedLoads(List<Long> loadIds) {}

  private final SectionStore store;
  private final List<Disk> disks;
  private final Set<Long> preservedIds = ConcurrentHashMap.newKeySet();

  LegacyLoads(SectionStore store, List<Disk> disks) {
    this.store = store;
    this.disks = disks;
    for (Disk disk : disks) {
      RecordFiles.readRecord(disk, FILE_NAME, PreservedLoads.class)
          .ifPresent(preserved -> preservedIds.addAll(preserved.loadIds));
    }
  }

  /** Returns the loads of any age that are not preserved. */
  List<LoadInventory> listVisibleLoads() {
    return store.listLoads().stream()
        .filter(load -> !preservedIds.contains(load.loadId()))
        .toList();
  }

  List<Long> listLoadIds() {
    return listVisibleLoads().stream()
        .map(LoadInventory::loadId)
        .filter(loadId -> loadId < CatalogHistory.MIN_ID_OFFSET)
        .toList();
  }

  LegacyInventory createInventory() {
    return new LegacyInventory(
        listLoadIds().stream().collect(Collectors.toMap(id -> id, this::describeLoad)));
  }

  synchronized void preserveLoads(Set<Long> liveLoadIds) {
    List<Long> loadIds =
        Stream.concat(
                preservedIds.stream(),
                listLoadIds().stream().filter(id -> !liveLoadIds.contains(id)))
            .toList();
    disks.forEach(disk -> RecordFiles.writeRecord(disk, FILE_NAME, new PreservedLoads(loadIds)));
    if (preservedIds.addAll(loadIds)) {
      LOG.warn(
          "keeping the unused loads {}, which may be another cluster's; to free their space, delete the file {} in each data directory and restart",
          loadIds,
          FILE_NAME);
    }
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
