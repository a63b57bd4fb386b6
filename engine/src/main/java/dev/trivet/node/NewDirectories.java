package dev.trivet.node;

import dev.trivet.io.disk.Disk;
import dev.trivet.node.DiskMessages.KnownDisks;
import dev.trivet.storage.file.RecordFiles;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Stores which empty directories of a new worker a {@link FirstIdCheck} has refused. The worker can
 * become a member with its other disks, and those would then look like added directories, which
 * need {@code trivet format} after their mount. An instance serves one check.
 */
final class NewDirectories {
  private static final String FILE_NAME = "new-directories";

  record Contents(List<String> directories) {}

  private final Map<Disk, DirectoryState> states;
  private final KnownDisks known;
  private final Map<Disk, List<String>> storedDirectoriesByDisk = new HashMap<>();

  NewDirectories(Map<Disk, DirectoryState> states, KnownDisks known) {
    this.states = Map.copyOf(states);
    this.known = known;
    for (Disk disk : states.keySet()) {
      storedDirectoriesByDisk.put(
          disk,
          RecordFiles.readRecord(disk, FILE_NAME, Contents.class)
              .map(Contents::directories)
              .orElse(List.of()));
    }
  }

  /** Returns the catalog's state, in which the worker is still new if {@code disk} is listed. */
  KnownDisks getKnownDisks(Disk disk) {
    String directory = disk.getRoot().toString();
    return storedDirectoriesByDisk.values().stream().anyMatch(list -> list.contains(directory))
        ? new KnownDisks(known.records(), known.isInitialized(), true, known.assignedSections())
        : known;
  }

  boolean needsFirstId(Disk disk) {
    return getState(disk).needsFirstId(getKnownDisks(disk));
  }

  /** Lists the new directories among {@code refusedRoots} on each of the other disks. */
  void storeRefusals(Set<Path> refusedRoots) {
    Map<Boolean, List<Disk>> disksByIsRefused =
        states.keySet().stream()
            .collect(Collectors.partitioningBy(disk -> refusedRoots.contains(disk.getRoot())));
    List<String> directories =
        disksByIsRefused.getOrDefault(true, List.of()).stream()
            .filter(disk -> getState(disk).isEmpty() && needsFirstId(disk))
            .map(disk -> disk.getRoot().toString())
            .sorted()
            .toList();
    for (Disk disk : disksByIsRefused.getOrDefault(false, List.of())) {
      if (!directories.equals(storedDirectoriesByDisk.get(disk))) {
        RecordFiles.tryWriteCopies(List.of(disk), FILE_NAME, new Contents(directories));
      }
    }
  }

  private DirectoryState getState(Disk disk) {
    return Objects.requireNonNull(states.get(disk));
  }
}
