package dev.trivet.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.trivet.catalog.CatalogSnapshot;
import dev.trivet.catalog.ObjectEdit;
import dev.trivet.catalog.ObjectProperties;
import dev.trivet.catalog.SystemSetting;
import dev.trivet.columnar.DataType;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.coordinator.transaction.Transaction;
import dev.trivet.io.disk.Disk;
import dev.trivet.node.CrashMarker;
import dev.trivet.storage.table.TableLayout;
import dev.trivet.storage.table.TableLayout.ColumnLayout;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** A cluster for each test, driven below SQL so that a fault can strike between any two steps. */
@Timeout(120)
@Execution(ExecutionMode.CONCURRENT)
abstract class ClusterFixture {
  static final TableLayout LAYOUT =
      TableLayout.of(
          List.of(new ColumnLayout("id", DataType.BIGINT, true)),
          TableLayout.Distribution.HASH,
          List.of(0));

  @TempDir Path directory;
  InProcessCluster cluster;

  @AfterEach
  void stopCluster() {
    if (cluster != null) {
      cluster.close();
    }
  }

  static void assertFails(SqlState expected, String message, ThrowingCallable action) {
    assertThatThrownBy(action)
        .hasMessageContaining(message)
        .isInstanceOf(TrivetException.class)
        .extracting(error -> ((TrivetException) error).getSqlState())
        .isEqualTo(expected);
  }

  void startCluster(int coordinatorCount, int workerCount) {
    startCluster(InProcessOptions.ofWorkers(workerCount).withCoordinatorCount(coordinatorCount));
  }

  void startCluster(InProcessOptions options) {
    cluster =
        InProcessCluster.start(directory, options.withTiming(InProcessOptions.QUICK_FAILURES));
    if (getClass().isAnnotationPresent(WithoutRetention.class)) {
      disableRetention();
    }
  }

  /** Retention would hide the deletion of files, and the leases that must delay it. */
  void disableRetention() {
    ObjectEdit edit = new ObjectEdit.SetSystemSetting(SystemSetting.RETENTION.getName(), 0L);
    try (Transaction transaction = beginTransaction(cluster.waitForLeader())) {
      transaction.getObjectChanges().editObjects(List.of(edit));
      transaction.commit();
    }
  }

  Transaction beginTransaction(String coordinatorId) {
    return cluster.getCoordinator(coordinatorId).getTransactions().begin(false);
  }

  CatalogSnapshot openSnapshot(String coordinatorId) {
    return cluster.getCoordinator(coordinatorId).getCatalog().openSnapshot();
  }

  long createTable(String coordinatorId, String name) {
    try (Transaction transaction = beginTransaction(coordinatorId)) {
      long tableId = transaction.createTable(name, LAYOUT, ObjectProperties.LEGACY).id();
      transaction.commit();
      return tableId;
    }
  }

  List<String> getFollowerIds() {
    String leaderId = cluster.waitForLeader();
    return cluster.getCoordinatorIds().stream().filter(id -> !id.equals(leaderId)).toList();
  }

  void eraseDisks(String nodeId) {
    new Disk(directory).deleteDirectory(nodeId);
  }

  /** Saves the files of a stopped node for {@link #restoreDisks}. */
  void saveDisks(String nodeId) throws IOException {
    copyDirectory(directory.resolve(nodeId), directory.resolve(nodeId + ".old"));
  }

  static void copyDirectory(Path source, Path target) throws IOException {
    Files.createDirectories(target);
    try (Stream<Path> paths = Files.walk(source)) {
      for (Path path : paths.skip(1).toList()) {
        Files.copy(path, target.resolve(source.relativize(path)));
      }
    }
  }

  void restoreDisks(String nodeId) throws IOException {
    eraseDisks(nodeId);
    Files.move(directory.resolve(nodeId + ".old"), directory.resolve(nodeId));
  }

  List<Path> listFiles(String nodeId, String pathPattern) throws IOException {
    List<Path> files = new ArrayList<>();
    Files.walkFileTree(
        directory.resolve(nodeId),
        new SimpleFileVisitor<>() {
          @Override
          public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) {
            if (attributes.isRegularFile() && file.toString().matches(pathPattern)) {
              files.add(file);
            }
            return FileVisitResult.CONTINUE;
          }

          // A running node renames and deletes files during the walk.
          @Override
          public FileVisitResult visitFileFailed(Path file, IOException error) throws IOException {
            if (error instanceof NoSuchFileException && !file.endsWith(nodeId)) {
              return FileVisitResult.CONTINUE;
            }
            throw error;
          }
        });
    return files;
  }

  /** Inverts one byte of each of the node's files that {@code pathPattern} matches. */
  void flipBytes(String nodeId, String pathPattern, int offset) throws IOException {
    List<Path> files = listFiles(nodeId, pathPattern);
    assertThat(files).isNotEmpty();
    for (Path file : files) {
      byte[] bytes = Files.readAllBytes(file);
      bytes[offset] = (byte) ~bytes[offset];
      Files.write(file, bytes);
    }
  }

  /** Stops a worker as an {@code OutOfMemoryError} would. */
  protected void crashWorker(String nodeId) {
    try {
      new CrashMarker(cluster.getConfig(nodeId).dataDirectories()).createFile();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    cluster.killNode(nodeId);
  }
}
