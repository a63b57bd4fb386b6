package dev.trivet.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.io.IoAccount;
import dev.trivet.io.disk.DirectoryIdentity;
import dev.trivet.io.disk.Disk;
import java.nio.file.Path;
import java.util.Optional;

/** The file that names the node of a data directory. Thread-safe. */
final class OwnerFile {
  static final String FILE_NAME = "node.toml";
  private static final long FORMAT_VERSION = 1;

  private final Disk disk;
  private final String nodeId;
  private final Path file;
  private volatile DirectoryIdentity ownIdentity;

  OwnerFile(Disk disk, String nodeId) {
    this.disk = disk;
    this.nodeId = nodeId;
    file = disk.getRoot().resolve(FILE_NAME);
    ownIdentity = new DirectoryIdentity(disk, FILE_NAME);
  }

  /** Writes the file if it is absent, and throws if it is another node's or is damaged. */
  void claimDirectory() {
    if (!disk.exists(FILE_NAME)) {
      if (!disk.exists(DiskIdFile.FILE_NAME)) {
        DiskIdFile.writeId(disk, DiskIdFile.NO_ID);
      }
      String contents = "format_version = %d%nnode_id = \"%s\"%n".formatted(FORMAT_VERSION, nodeId);
      disk.replaceFile(FILE_NAME, contents.getBytes(UTF_8), new IoAccount());
      return;
    }
    TomlTable owner = readOwner();
    if (owner.getLong("format_version", 1, Long.MAX_VALUE) != FORMAT_VERSION) {
      throw owner.createError("format_version", FORMAT_VERSION + ", which this release reads");
    }
    if (!owner.getString("node_id").equals(nodeId)) {
      throw owner.createError("node_id", "a data directory of node " + nodeId);
    }
  }

  /** Throws IO_ERROR while the disk of another node is mounted at the directory. */
  void checkUnchangedOwner() {
    String otherId = findOtherOwner().orElse(null);
    if (otherId != null) {
      throw new TrivetException(
          SqlState.IO_ERROR,
          "the disk at %s belongs to node %s; mount that of node %s"
              .formatted(disk.getRoot(), otherId, nodeId));
    }
  }

  /** Returns the node that a file which has appeared since the start names, unless it is this. */
  Optional<String> findOtherOwner() {
    if (!ownIdentity.hasChanged()) {
      return Optional.empty();
    }
    DirectoryIdentity identity = new DirectoryIdentity(disk, FILE_NAME);
    try {
      String ownerId = readOwner().getString("node_id");
      if (!ownerId.equals(nodeId)) {
        return Optional.of(ownerId);
      }
      ownIdentity = identity;
    } catch (TrivetException _) {
      // A damaged file names no node.
    }
    return Optional.empty();
  }

  /** A file without the keys that its version has is damage to the disk, not a wrong setting. */
  private TomlTable readOwner() {
    try {
      TomlTable owner = TomlTable.read(file);
      if (owner.getLong("format_version", 1, Long.MAX_VALUE) == FORMAT_VERSION) {
        var _ = owner.getString("node_id");
      }
      return owner;
    } catch (TrivetException e) {
      throw new TrivetException(SqlState.DATA_CORRUPTED, e.getMessage(), e);
    }
  }
}
