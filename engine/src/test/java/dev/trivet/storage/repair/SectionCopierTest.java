package dev.trivet.storage.repair;

import static dev.trivet.storage.EventTable.LAYOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.io.Futures;
import dev.trivet.io.Sizing;
import dev.trivet.storage.EventTable;
import dev.trivet.storage.StorageCluster;
import dev.trivet.storage.scan.ScanRequest;
import dev.trivet.storage.table.StorageMessages.CopySections;
import dev.trivet.storage.table.StorageMessages.SectionSource;
import dev.trivet.storage.table.StoredLoad;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Node c copies buckets 0 and 1 from node a, and the others from node b. */
@Timeout(60)
class SectionCopierTest {
  private StorageCluster cluster;
  private StoredLoad load;
  private CopySections request;

  @BeforeEach
  void startCluster(@TempDir Path directory) {
    // The default node has the write memory for only one file.
    cluster = new StorageCluster(directory, Map.of("c", new Sizing(8 << 20, 1)));
    load = cluster.loadRows(LAYOUT, EventTable.createRows(0, 400_000));
    request =
        new CopySections(
            load.loadId(),
            load.buckets().stream()
                .mapToObj(bucket -> new SectionSource(bucket, List.of(bucket < 2 ? "a" : "b")))
                .toList());
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @Test
  void largeCopyReadsFromTwoSourcesAtOnce() {
    List<CompletableFuture<Void>> firstReads =
        List.of(new CompletableFuture<>(), new CompletableFuture<>());
    for (int index = 0; index < 2; index++) {
      CompletableFuture<Void> firstRead = firstReads.get(index);
      interceptReads(
          StorageCluster.NODE_IDS.get(index),
          () -> {
            firstRead.complete(null);
            firstReads.forEach(Futures::await);
          });
    }
    assertCopyIsExact();
  }

  @Test
  void failureOfOneSourceLeavesNoPartialFile() throws IOException {
    interceptReads(
        "b",
        () -> {
          throw new TrivetException(SqlState.IO_ERROR, "injected failure");
        });
    assertThatThrownBy(() -> cluster.call("c", request)).hasMessageContaining("injected failure");
    assertThat(cluster.listFiles("c")).noneMatch(part -> part.toString().endsWith(".tmp"));
    interceptReads("b", () -> {});
    assertCopyIsExact();
  }

  private void interceptReads(String nodeId, Runnable action) {
    cluster
        .getNode(nodeId)
        .transport()
        .setRequestInterceptor(
            message -> {
              if (message instanceof ReplicaReader.ReadChunks) {
                action.run();
              }
            });
  }

  private void assertCopyIsExact() {
    ScanRequest scan = StorageCluster.createFullScan(StorageCluster.createVersion(LAYOUT, load));
    var expected = StorageCluster.countRows(cluster.scanRows("a", scan));
    cluster.call("c", request);
    cluster.restartNode("c");
    cluster.stopNode("a");
    cluster.stopNode("b");
    assertThat(StorageCluster.countRows(cluster.scanRows("c", scan))).isEqualTo(expected);
  }
}
