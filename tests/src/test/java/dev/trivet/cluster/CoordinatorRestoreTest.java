package dev.trivet.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.io.disk.Disk;
import dev.trivet.loader.SqlUrl;
import dev.trivet.node.NodeState;
import dev.trivet.pgwire.SqlClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

@Tag("external")
@Execution(ExecutionMode.CONCURRENT)
class CoordinatorRestoreTest {
  @Test
  void clusterUpLetsEmptyCoordinatorsCopyARestoredOne(@TempDir Path directory) throws Exception {
    Path clusterDirectory = directory.resolve("cluster");
    LocalCluster cluster = ProcessClusters.startCluster(clusterDirectory);
    try {
      try (SqlClient client = new SqlClient(SqlUrl.parse(cluster.getUrl()).connect())) {
        client.execute("CREATE TABLE sales AS SELECT 7 AS id");
      }
      ClusterNode leader =
          cluster.getStatus().nodes().stream()
              .filter(StatusReport.NodeStatus::isLeader)
              .map(status -> cluster.getNode(status.nodeId()))
              .findFirst()
              .orElseThrow();
      cluster.stop();
      for (ClusterNode node : cluster.getCoordinators()) {
        Files.move(node.getDataDirectories().getFirst(), directory.resolve(node.getNodeId()));
      }
      cluster.getNodes().forEach(node -> cluster.startNode(node.getNodeId()));
      InProcessCluster.waitUntil(
          "a worker is foreign", () -> cluster.getStatus().countNodes(NodeState.FOREIGN) > 0);
      leader.kill();
      assertThat(leader.awaitExit(Duration.ofMinutes(1))).isTrue();
      Path disk = leader.getDataDirectories().getFirst();
      new Disk(disk.getParent()).deleteDirectory(disk.getFileName().toString());
      Files.move(directory.resolve(leader.getNodeId()), disk);

      LocalCluster.start(clusterDirectory, null, null).close();

      try (SqlClient client = new SqlClient(SqlUrl.parse(cluster.getUrl()).connect())) {
        client.assertRows("TABLE sales", "7");
      }
    } finally {
      cluster.stop();
      cluster.close();
    }
  }
}
