package dev.trivet.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.io.disk.Disk;
import dev.trivet.pgwire.SqlClient;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;

/** Runs SQL on a cluster whose nodes are restarted, lost and resized between the statements. */
abstract class ModelFixture extends LoadFixture {
  /** The events that must not change any answer. */
  enum ClusterEvent {
    POWER_LOSS,
    LOST_DISK,
    ADDED_WORKER,
    RETIRED_WORKER,
    SPLIT
  }

  private @Nullable SqlClient client;

  @AfterEach
  void closeClient() throws SQLException {
    if (client != null) {
      client.close();
      client = null;
    }
  }

  /** Keeps the default retention, and the timing of {@code options}. */
  @Override
  void startCluster(InProcessOptions options) {
    cluster = InProcessCluster.start(directory, options);
  }

  SqlClient getClient() throws SQLException {
    if (client == null) {
      client = new SqlClient(cluster.connect());
    }
    return client;
  }

  void executeSql(String sql) throws SQLException {
    getClient().execute(sql);
  }

  String selectValue(String sql) {
    try {
      return getClient().selectRows(sql).getFirst();
    } catch (SQLException e) {
      throw new AssertionError(sql, e);
    }
  }

  void assertDigest(TableModel model, String source, List<TableModel.Row> rows) {
    assertThat(selectValue(model.createDigestQuery(source)))
        .as(source)
        .isEqualTo(model.computeDigest(rows));
  }

  static List<ClusterEvent> shuffleEvents(SplittableRandom random) {
    List<ClusterEvent> events = new ArrayList<>(List.of(ClusterEvent.values()));
    Collections.shuffle(events, random);
    return events;
  }

  /** Needs three workers at the start, and each event at most once. */
  void runEvent(ClusterEvent event) throws SQLException {
    ResizeClient resizer = new ResizeClient(cluster.getUrl());
    switch (event) {
      case POWER_LOSS -> {
        closeClient();
        List<String> nodeIds = cluster.getNodeIds().stream().filter(cluster::isRunning).toList();
        cluster.cutPower(nodeIds);
        nodeIds.forEach(cluster::startNode);
        cluster.waitUntilReady();
      }
      case LOST_DISK -> {
        List<Disk> disks = cluster.getNode("worker-1").getDisks();
        cluster.killNode("worker-1");
        disks.forEach(disk -> new Disk(disk.getRoot()).deleteDirectory("loads"));
        restartNode("worker-1");
      }
      case ADDED_WORKER -> resizer.addWorkers(List.of(cluster.addWorker(2)));
      case RETIRED_WORKER -> {
        resizer.retireWorkers(List.of("worker-2"));
        InProcessCluster.waitUntil(
            "worker-2 is spare",
            () ->
                selectValue("SELECT membership FROM system.nodes WHERE node_id = 'worker-2'")
                    .equals("spare"));
        cluster.killNode("worker-2");
      }
      case SPLIT -> resizer.splitBuckets();
    }
    waitForExactlyTwoCopies();
  }
}
