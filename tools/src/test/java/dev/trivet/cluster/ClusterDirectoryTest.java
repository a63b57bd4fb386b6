package dev.trivet.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Comparator;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordedEvent;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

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
}
