package dev.trivet.storage.file;

import static dev.trivet.storage.EventTable.LAYOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.trivet.io.disk.Disk;
import dev.trivet.storage.EventTable;
import dev.trivet.storage.StorageCluster;
import dev.trivet.storage.scan.ScanRequest;
import dev.trivet.storage.table.CatalogHistory;
import dev.trivet.storage.table.StorageMessages.RecordHistory;
import dev.trivet.storage.table.StoredLoad;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HistoryFileTest {
  private static final CatalogHistory HISTORY = CatalogHistory.EMPTY.withEntry(1000, 5);

  @TempDir Path directory;

  @Test
  void corruptCopyIsIgnored() throws IOException {
    List<Disk> disks = List.of(new Disk(directory.resolve("a")), new Disk(directory.resolve("b")));
    new HistoryFile(disks).addEntries(HISTORY);
    Path file = directory.resolve("a/history");
    byte[] bytes = Files.readAllBytes(file);
    for (int index = 0; index < bytes.length; index++) {
      bytes[index] ^= 4;
      Files.write(file, bytes);
      assertThat(new HistoryFile(disks).getHistory()).isEqualTo(HISTORY);
      bytes[index] ^= 4;
    }
  }

  @Test
  void directoriesOfTwoClustersAreRefused() {
    List<Disk> disks = List.of(new Disk(directory.resolve("a")), new Disk(directory.resolve("b")));
    new HistoryFile(disks.subList(0, 1)).addEntries(HISTORY);
    new HistoryFile(disks.subList(1, 2)).addEntries(CatalogHistory.EMPTY.withEntry(2000, 5));
    assertThatThrownBy(() -> new HistoryFile(disks))
        .hasMessageContainingAll("cluster 1000", "cluster 2000");
  }

  @Test
  void restartedWorkerServesPeersOnlyOnceItsClusterIsConfirmed() {
    try (StorageCluster cluster = new StorageCluster(directory)) {
      StoredLoad load = cluster.loadRows(LAYOUT, EventTable.createRows(0, 10));
      ScanRequest scan = StorageCluster.createFullScan(StorageCluster.createVersion(LAYOUT, load));
      cluster.call("a", new RecordHistory(HISTORY));
      cluster.restartNode("a");
      cluster.stopNode("b");
      assertThatThrownBy(() -> cluster.scanRows("c", scan)).hasMessageContaining("cluster 1000");
      cluster.getNode("a").storage().getHistoryFile().confirmCluster();
      assertThat(cluster.scanRows("c", scan)).hasSize(10);
    }
  }
}
