package dev.trivet.benchmark;

import static java.util.Objects.requireNonNull;

import dev.trivet.cluster.Directories;
import dev.trivet.cluster.LocalCluster;
import dev.trivet.cluster.Profile;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * A local cluster that stops when it is closed or the JVM exits, also on Ctrl-C. A cluster that
 * spans hosts must run already, and keeps running.
 */
public final class ManagedCluster implements AutoCloseable {
  private final Path directory;
  private final boolean isTemporary;
  private @Nullable LocalCluster cluster;
  private volatile boolean isReleased;

  private ManagedCluster(Path directory, boolean isTemporary) {
    this.directory = directory;
    this.isTemporary = isTemporary;
  }

  /** Starts a cluster in {@code directory}, or if it is null in one that closing deletes. */
  public static ManagedCluster start(@Nullable Path directory, Profile profile, int basePort)
      throws IOException {
    ManagedCluster managed =
        new ManagedCluster(
            directory == null ? Files.createTempDirectory("trivet-") : directory,
            directory == null);
    Thread owner = Thread.currentThread();
    Runtime.getRuntime().addShutdownHook(new Thread(() -> managed.closeOnExit(owner)));
    managed.startNodes(profile, basePort);
    return managed;
  }

  public Path getDirectory() {
    return directory;
  }

  public LocalCluster getCluster() {
    return requireNonNull(cluster);
  }

  /** Leaves the nodes running and the directory in place. */
  public void keepRunning() {
    isReleased = true;
  }

  @Override
  public synchronized void close() {
    if (isReleased) {
      return;
    }
    isReleased = true;
    if (cluster != null) {
      // A pending interrupt would abort the wait for the processes.
      Thread.interrupted();
      if (!cluster.spansHosts()) {
        cluster.stop();
      }
      cluster.close();
    }
    try {
      if (isTemporary) {
        Directories.deleteRecursively(directory);
      }
    } catch (IOException error) {
      throw new UncheckedIOException("cannot delete " + directory, error);
    }
  }

  /** Synchronized, so that closing waits until a start has finished or stopped its own nodes. */
  private synchronized void startNodes(Profile profile, int basePort) {
    if (!LocalCluster.spansHosts(directory)) {
      cluster = LocalCluster.start(directory, profile, basePort);
      return;
    }
    cluster = LocalCluster.open(directory);
    if (!cluster.getProfile().equals(profile)) {
      throw new TrivetException(
          SqlState.INVALID_PARAMETER_VALUE,
          "the cluster in "
              + directory
              + " has another profile; pass the same one to \"trivet cluster up\" on every host");
    }
    cluster.awaitReady();
  }

  private void closeOnExit(Thread owner) {
    if (!isReleased) {
      owner.interrupt();
      close();
    }
  }
}
