package dev.trivet.cluster;

import dev.trivet.io.Clock;
import dev.trivet.io.disk.Disk;
import dev.trivet.node.DiskIdFile;
import dev.trivet.storage.Storage;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Declares data directories to be a node's disks. It deletes nothing. */
public final class DiskFormatter {
  private static final String CATALOG_DIRECTORY = "catalog";

  private DiskFormatter() {}

  /** Returns whether {@code directory} has a worker's data files or a coordinator's catalog. */
  public static boolean hasData(Path directory) {
    if (!Files.isDirectory(directory)) {
      return false;
    }
    Disk disk = new Disk(directory);
    return Storage.hasDataFiles(disk) || disk.exists(CATALOG_DIRECTORY);
  }

  /** Creates {@code directory} if needed, and gives it an id that supersedes the recorded one. */
  public static void formatDirectory(Path directory) {
    Disk disk = new Disk(ClusterDirectory.create(directory).root());
    DiskIdFile.writeId(disk, DiskIdFile.createId(Clock.getSystemClock().getEpochMillis()));
    disk.copyRootOwner(DiskIdFile.FILE_NAME);
  }

  /** Formats the empty directories of the workers among {@code nodes} that run on this machine. */
  static void formatWorkers(List<ClusterNode> nodes) {
    nodes.parallelStream()
        .filter(node -> node.isLocal() && !node.isCoordinator())
        .flatMap(node -> node.getDataDirectories().stream())
        .filter(directory -> !hasData(directory))
        .forEach(DiskFormatter::formatDirectory);
  }
}
