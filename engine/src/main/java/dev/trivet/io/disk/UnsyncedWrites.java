package dev.trivet.io.disk;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** What a disk may lose in a power failure: appends and names that were not synced. */
final class UnsyncedWrites {
  /** The state of one file that was created here. It is durable once both fields say so. */
  static final class FileState {
    private Path path;
    private long syncedSize;
    private boolean closedAndSynced;
    private @Nullable Path durablePath;

    private FileState(Path path) {
      this.path = path;
    }
  }

  private final Map<Path, FileState> files = new HashMap<>();

  synchronized FileState onCreate(Path path) {
    FileState file = new FileState(path);
    files.put(path, file);
    return file;
  }

  synchronized void onSync(FileState file, long size) {
    file.syncedSize = Math.max(file.syncedSize, size);
  }

  synchronized void onClose(FileState file, long size) {
    file.closedAndSynced = file.syncedSize == size;
    if (isDurable(file)) {
      files.remove(file.path, file);
    }
  }

  synchronized void onDelete(Path path) {
    files.remove(path);
  }

  /** A rename over an existing file counts as durable, because the old contents are gone. */
  synchronized void onRename(Path path, Path newPath, boolean replaced) {
    files.remove(newPath);
    FileState file = files.remove(path);
    if (file == null) {
      file = new FileState(path);
      file.syncedSize = Long.MAX_VALUE;
      file.closedAndSynced = true;
      file.durablePath = path;
    }
    file.path = newPath;
    file.durablePath = replaced ? newPath : file.durablePath;
    files.put(newPath, file);
  }

  synchronized void onDirectorySync(Path directory) {
    for (FileState file : files.values()) {
      if (directory.equals(file.path.getParent())) {
        file.durablePath = file.path;
      }
    }
    files.values().removeIf(UnsyncedWrites::isDurable);
  }

  /** Reverts the files to what was synced. */
  synchronized void discard() throws IOException {
    for (FileState file : files.values()) {
      if (file.durablePath == null) {
        Files.deleteIfExists(file.path);
      } else if (Files.exists(file.path)) {
        try (RandomAccessFile contents = new RandomAccessFile(file.path.toFile(), "rw")) {
          contents.setLength(Math.min(contents.length(), file.syncedSize));
        }
        if (!Files.exists(file.durablePath)) {
          Files.move(file.path, file.durablePath);
        }
      }
    }
    files.clear();
  }

  private static boolean isDurable(FileState file) {
    return file.closedAndSynced && Objects.equals(file.durablePath, file.path);
  }
}
