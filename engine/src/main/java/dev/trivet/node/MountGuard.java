package dev.trivet.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.io.Disk;
import dev.trivet.io.IoAccount;
import dev.trivet.node.NodeMessages.CheckMounts;
import dev.trivet.node.NodeMessages.DirectoryMounts;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds a worker's data directories whose disks are not mounted. A later mount would hide what is
 * written there. Such a directory has the contents of an empty replacement disk, but lacks a mount
 * point that a coordinator has recorded for it.
 */
public final class MountGuard {
  public static final Path SYSTEM_MOUNT_TABLE = Path.of("/proc/self/mountinfo");

  private static final Logger LOG = LoggerFactory.getLogger(MountGuard.class);
  private static final String FILE_NAME = "mount-points";

  /**
   * One data directory.
   *
   * @param listedMountPoints the lines of its {@link #FILE_NAME}: each mount point below which its
   *     contents have been. A directory that was copied from a disk does not need that disk.
   */
  private record Directory(Disk disk, String realPath, Set<String> listedMountPoints) {}

  private final Node node;
  private final Path mountTableFile;
  private final List<Directory> directories;
  private final Map<Disk, List<String>> expectedMountsByAbsentDisk = new ConcurrentHashMap<>();

  /** {@code mountTableFile} has the format of {@link #SYSTEM_MOUNT_TABLE}. */
  public MountGuard(Node node, Path mountTableFile) {
    this.node = node;
    this.mountTableFile = mountTableFile;
    MountTable table = MountTable.readFile(mountTableFile);
    directories = node.getDisks().stream().map(disk -> openDirectory(disk, table)).toList();
    node.getTransport().register(CheckMounts.class, this::checkMounts);
  }

  public boolean isDiskAbsent(Disk disk) {
    return expectedMountsByAbsentDisk.containsKey(disk);
  }

  /**
   * Accepts the absent disks that have been mounted, and returns whether the worker has a disk. One
   * that had none must restart, because it has read none of its stored state.
   */
  synchronized boolean pollMounts() {
    if (expectedMountsByAbsentDisk.isEmpty()) {
      return true;
    }
    MountTable table = MountTable.readFile(mountTableFile);
    for (Directory directory : directories) {
      List<String> expected = expectedMountsByAbsentDisk.get(directory.disk);
      List<String> current = table.listMountPoints(directory.realPath);
      if (expected != null && !current.isEmpty() && !lacksInnerMounts(current, expected)) {
        LOG.info("the disk of data directory {} has been mounted", directory.realPath);
        if (areAllDisksAbsent()) {
          node.getRestartRequest().complete(null);
        } else {
          expectedMountsByAbsentDisk.remove(directory.disk);
        }
      }
    }
    return !areAllDisksAbsent();
  }

  private synchronized DirectoryMounts checkMounts(CheckMounts request) {
    MountTable table = MountTable.readFile(mountTableFile);
    Map<String, List<String>> mountsByDirectory = new HashMap<>();
    for (Directory directory : directories) {
      List<String> current = table.listMountPoints(directory.realPath);
      List<String> recorded =
          request.recorded().mountsByDirectory().getOrDefault(directory.realPath, List.of());
      if (lacksInnerMounts(current, recorded)
          && !directory.listedMountPoints.contains(recorded.getLast())
          && expectedMountsByAbsentDisk.putIfAbsent(directory.disk, recorded) == null) {
        LOG.error(
            "data directory {} is not used until {} is mounted; if that disk is gone for good, add its mount point as a line to {} and restart the node",
            directory.realPath,
            recorded.getLast(),
            directory.disk.getRoot().resolve(FILE_NAME));
      }
      if (!current.isEmpty()) {
        mountsByDirectory.put(
            directory.realPath, expectedMountsByAbsentDisk.getOrDefault(directory.disk, current));
      }
    }
    if (areAllDisksAbsent()) {
      throw new TrivetException(
          SqlState.IO_ERROR,
          "no disk of the data directories " + mountsByDirectory.keySet() + " is mounted");
    }
    return new DirectoryMounts(mountsByDirectory);
  }

  private boolean areAllDisksAbsent() {
    return expectedMountsByAbsentDisk.size() == directories.size();
  }

  /** A mount point that only {@code current} has is a new disk. An empty list is unknown. */
  private static boolean lacksInnerMounts(List<String> current, List<String> recorded) {
    return !current.isEmpty()
        && recorded.containsAll(current)
        && !current.contains(recorded.getLast());
  }

  private static Directory openDirectory(Disk disk, MountTable table) {
    String realPath = disk.getRoot().toString();
    Set<String> listed = new TreeSet<>();
    try {
      realPath = disk.getRoot().toRealPath().toString();
      if (disk.exists(FILE_NAME)) {
        new String(disk.readFile(FILE_NAME, new IoAccount()), UTF_8).lines().forEach(listed::add);
      }
      if (listed.addAll(table.listMountPoints(realPath))) {
        disk.replaceFile(
            FILE_NAME, (String.join("\n", listed) + "\n").getBytes(UTF_8), new IoAccount());
      }
    } catch (IOException | TrivetException e) {
      // A worker also starts on a full disk.
      LOG.warn("could not update {}: {}", disk.getRoot().resolve(FILE_NAME), e.getMessage());
    }
    return new Directory(disk, realPath, listed);
  }
}
