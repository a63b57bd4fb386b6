package dev.trivet.io.disk;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.function.BooleanSupplier;

/**
 * An open data directory, whose files stay readable after a mount has hidden it. The handle
 * prevents an unmount of its own file system. Thread-safe.
 */
public final class DirectoryHandle implements AutoCloseable {
  private static final Path DESCRIPTORS_DIRECTORY = Path.of("/proc/self/fd");

  private final int descriptor;
  private final BooleanSupplier isHidden;
  private volatile boolean isClosed;

  private DirectoryHandle(int descriptor, BooleanSupplier isHidden) {
    this.descriptor = descriptor;
    this.isHidden = isHidden;
  }

  /**
   * Returns nothing on other systems than Linux, or if the root of {@code disk} is unreadable or
   * hidden.
   *
   * @param isHidden whether the root's path now leads to another file system
   */
  public static Optional<DirectoryHandle> openRoot(Disk disk, BooleanSupplier isHidden) {
    if (!Files.isDirectory(DESCRIPTORS_DIRECTORY)) {
      return Optional.empty();
    }
    int descriptor;
    try {
      descriptor = NativeCalls.openDescriptor(disk.getRoot(), NativeCalls.O_RDONLY);
    } catch (IOException _) {
      return Optional.empty();
    }
    boolean isExpectedDirectory = false;
    try {
      // A mount may have preceded the call.
      isExpectedDirectory = !isHidden.getAsBoolean();
    } finally {
      if (!isExpectedDirectory) {
        NativeCalls.closeDescriptor(descriptor);
      }
    }
    return isExpectedDirectory
        ? Optional.of(new DirectoryHandle(descriptor, isHidden))
        : Optional.empty();
  }

  /** Returns a path of the file {@code name} below the mount, if there is a mount. */
  Optional<Path> findHiddenPath(String name) {
    return !isClosed && isHidden.getAsBoolean()
        ? Optional.of(DESCRIPTORS_DIRECTORY.resolve(Integer.toString(descriptor)).resolve(name))
        : Optional.empty();
  }

  @Override
  public synchronized void close() {
    if (!isClosed) {
      isClosed = true;
      NativeCalls.closeDescriptor(descriptor);
    }
  }
}
