package dev.trivet.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.node.NodeAddress;
import dev.trivet.node.NodeConfig.Throttles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordedEvent;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ClusterDirectoryTest {
  @Test
  void syncsEachSecretAndEveryDirectoryThatGainsAnEntry(@TempDir Path temporary)
      throws IOException {
    Path directory = temporary.toRealPath();
    Path events = directory.resolve("events.jfr");
    try (Recording recording = new Recording()) {
      recording.enable("jdk.FileForce").withoutThreshold();
      recording.start();
      ClusterDirectory.create(directory.resolve("new/cluster")).createMissingSecrets();
      recording.stop();
      recording.dump(events);
    }
    assertThat(
            RecordingFile.readAllEvents(events).stream()
                .sorted(Comparator.comparing(RecordedEvent::getStartTime))
                .map(event -> Path.of(String.valueOf(event.getString("path"))))
                .filter(path -> path.startsWith(directory))
                .map(
                    path -> directory.relativize(path).toString().replaceAll("\\d+\\.tmp", "FILE")))
        .containsExactly(
            "", "new", "new/cluster/FILE", "new/cluster", "new/cluster/FILE", "new/cluster");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 6})
  void pidFileThatAPowerLossErasedNamesNoProcess(int length, @TempDir Path directory)
      throws IOException {
    Files.write(directory.resolve("pid"), new byte[length]);
    ClusterNode node =
        new ClusterNode(
            new NodeAddress("worker-0", "127.0.0.1", 0),
            ClusterNode.NO_SQL_PORT,
            new Profile.WorkerGroup(1, 1, Throttles.NONE, 100_000_000),
            directory,
            true);
    assertThat(node.isKnownStopped()).isTrue();
  }
}
