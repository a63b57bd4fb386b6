package dev.trivet.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.trivet.io.Futures;
import dev.trivet.io.IoAccount;
import dev.trivet.io.disk.Disk;
import dev.trivet.io.network.Transport;
import dev.trivet.node.DiskMessages.GetLegacyMounts;
import dev.trivet.node.DiskMessages.LegacyMounts;
import dev.trivet.storage.file.RecordFiles;
import dev.trivet.storage.table.BucketSet;
import dev.trivet.storage.table.StorageMessages.ListInventory;
import dev.trivet.storage.table.StorageMessages.LoadInventory;
import java.io.IOException;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Decides whether the directories without an id or a record may get their first id. The catalog
 * assigns a section to a worker only after that has stored it, so a missing section may be on an
 * absent disk. Data files cannot show which directory lacks its disk, because an earlier release
 * can have written any of them below a mount point. So all those directories are refused.
 */
final class FirstIdCheck {
  /** Keeps a refusal after the catalog has assigned the sections to other workers. */
  private static final String MISSING_SECTIONS_FILE_NAME = "missing-sections";

  /** Release 4b242d6e listed there each mount point below which the directory's contents were. */
  private static final String MOUNT_POINTS_FILE_NAME = "mount-points";

  record Sections(Map<Long, BucketSet> bucketsByLoad) {}

  private final List<LoadInventory> inventory;
  private final Sections missingSections;
  private final Collection<LegacyMounts> legacyMounts;

  /** {@code fetchAssignedSections} returns the current catalog's buckets of each load id. */
  FirstIdCheck(Node node, Supplier<Map<Long, BucketSet>> fetchAssignedSections) {
    Transport transport = node.getTransport();
    // A section that is deleted or committed concurrently is in one of the two inventories.
    List<LoadInventory> earlierInventory = fetchInventory(transport);
    Sections assigned = new Sections(fetchAssignedSections.get());
    inventory = fetchInventory(transport);
    missingSections = subtractSections(subtractSections(assigned, earlierInventory), inventory);

    // Each coordinator has its own records.
    Map<String, CompletableFuture<LegacyMounts>> calls =
        transport.callAll(
            node.getConfig().getCoordinatorIds(), new GetLegacyMounts(transport.getNodeId()));
    Futures.awaitQuietly(calls.values(), node.getConfig().timing().failureTimeout());
    legacyMounts = Futures.getResults(calls).values();
    calls.values().forEach(call -> call.cancel(true));
  }

  /**
   * Returns why {@code disk} gets no id, or nothing if it gets one.
   *
   * @param hasWritableDisk whether another directory has an id, and so may have received copies of
   *     the sections that were missing earlier
   */
  Optional<String> findRefusal(Disk disk, DirectoryState state, boolean hasWritableDisk) {
    if (disk.exists(MISSING_SECTIONS_FILE_NAME)) {
      Sections earlier =
          RecordFiles.readRecord(disk, MISSING_SECTIONS_FILE_NAME, Sections.class).orElse(null);
      if (earlier == null
          || hasWritableDisk
          || !subtractSections(earlier, inventory).bucketsByLoad.isEmpty()) {
        return Optional.of("the worker lacks sections, or did at an earlier check");
      }
    } else if (!missingSections.bucketsByLoad.isEmpty()) {
      RecordFiles.tryWriteCopies(List.of(disk), MISSING_SECTIONS_FILE_NAME, missingSections);
    }
    return missingSections.bucketsByLoad.isEmpty()
        ? findAbsentMountPoint(disk, state)
            .map(path -> "its disk was mounted at " + path)
            .or(
                () ->
                    ConfiguredMounts.findAbsentMount(resolveRealPath(disk))
                        .map(path -> "fstab has a disk for %s that is not mounted".formatted(path)))
        : Optional.of("the worker lacks sections that may be on an absent disk");
  }

  private Optional<String> findAbsentMountPoint(Disk disk, DirectoryState state) {
    String realPath = resolveRealPath(disk);
    return legacyMounts.stream()
        .map(mounts -> mounts.mountsByDirectory().getOrDefault(realPath, List.of()))
        .filter(mountPoints -> !mountPoints.isEmpty())
        .map(List::getLast)
        .filter(mountPoint -> !state.isBelowMountPoint(mountPoint) && !wasBelow(disk, mountPoint))
        .findAny();
  }

  private static boolean wasBelow(Disk disk, String mountPoint) {
    return disk.exists(MOUNT_POINTS_FILE_NAME)
        && new String(disk.readFile(MOUNT_POINTS_FILE_NAME, new IoAccount()), UTF_8)
            .lines()
            .anyMatch(mountPoint::equals);
  }

  private static String resolveRealPath(Disk disk) {
    try {
      return disk.getRoot().toRealPath().toString();
    } catch (IOException _) {
      return disk.getRoot().toString();
    }
  }

  private static List<LoadInventory> fetchInventory(Transport transport) {
    return Futures.await(transport.call(transport.getNodeId(), new ListInventory())).loads();
  }

  private static Sections subtractSections(Sections sections, List<LoadInventory> inventory) {
    Map<Long, BucketSet> remaining = new HashMap<>(sections.bucketsByLoad);
    for (LoadInventory load : inventory) {
      remaining.computeIfPresent(
          load.loadId(),
          (_, buckets) -> BucketSet.of(buckets.stream().filter(b -> !hasAllParts(load, b))));
    }
    remaining.values().removeIf(buckets -> buckets.size() == 0);
    return new Sections(remaining);
  }

  /** A suspect section has a damaged page, or is in a retained file, which may lack a part. */
  private static boolean hasAllParts(LoadInventory load, int bucket) {
    return load.buckets().contains(bucket)
        || (load.suspectBuckets().contains(bucket) && !load.hasRetainedFiles());
  }
}
