package dev.trivet.catalog.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import dev.trivet.catalog.CatalogState;
import dev.trivet.catalog.Change;
import dev.trivet.catalog.View;
import dev.trivet.catalog.raft.SnapshotStore.Snapshot;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.io.disk.Disk;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.apache.ratis.server.protocol.TermIndex;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LargeSnapshotTest {
  private static final String TEXT = "x".repeat(1 << 20);
  private static final int VIEW_COUNT = 32;

  @Test
  void entriesDoNotWaitForTheRarerSnapshotOfALargeCatalog(@TempDir Path directory)
      throws IOException, InterruptedException {
    Disk disk = new Disk(directory);
    CatalogState state =
        CatalogState.EMPTY.applyChanges(
            IntStream.range(0, VIEW_COUNT).mapToObj(LargeSnapshotTest::createView).toList());
    new SnapshotStore(disk)
        .writeSnapshot(
            new Snapshot(TermIndex.valueOf(1, 10), new CatalogImage(state, List.of(), Map.of())));
    try (CatalogStateMachine machine =
        new CatalogStateMachine(
            disk, new LogDirectory(disk), new MemberStateFile(disk, List.of()), () -> {})) {
      assertThat(machine.getState()).isEqualTo(state);
      CompletableFuture<Void> mayWrite = new CompletableFuture<>();
      disk.setAppendInterceptor(mayWrite::join);
      try {
        machine.notifyTermIndexUpdated(1, 600);
        assertThat(machine.takeSnapshot()).isNegative();
        machine.notifyTermIndexUpdated(1, 1200);
        assertThat(machine.takeSnapshot()).isNegative();
        machine.notifyTermIndexUpdated(1, 1300);
        assertThat(machine.takeSnapshot()).isNegative();
      } finally {
        mayWrite.complete(null);
      }
      long purgeIndex;
      while ((purgeIndex = machine.takeSnapshot()) < 0) {
        Thread.sleep(10);
      }
      assertThat(purgeIndex).isEqualTo(10);
      assertThat(disk.list(SnapshotStore.DIRECTORY_NAME))
          .containsExactly("snapshot.1_10", "snapshot.1_1200");
    }
  }

  @Test
  void oversizedEntryIsRefusedBeforeItIsAllocated() {
    ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    List<Change> changes = Collections.nCopies(3000, createView(0));
    long startBytes = threads.getCurrentThreadAllocatedBytes();
    assertThatThrownBy(() -> StoredFormat.encode(changes, RaftSettings.MAX_ENTRY_BYTES))
        .isInstanceOfSatisfying(
            TrivetException.class,
            error -> assertThat(error.getSqlState()).isEqualTo(SqlState.PROGRAM_LIMIT_EXCEEDED));
    assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes).isLessThan(200_000_000);
  }

  private static Change createView(int index) {
    return new Change.CreateView(new View("view_" + index, TEXT, List.of("id"), List.of()), false);
  }
}
