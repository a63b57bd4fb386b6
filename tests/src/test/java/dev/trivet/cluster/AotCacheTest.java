package dev.trivet.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.trivet.cluster.AotCache.Mode;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AotCacheTest {
  private ClusterDirectory directory;
  private Path jar;

  @BeforeEach
  void createFiles(@TempDir Path root) throws IOException {
    directory = ClusterDirectory.create(root.resolve("cluster"));
    jar = Files.writeString(root.resolve("engine.jar"), "version 1");
  }

  @Test
  void cacheOfAReplacedJarIsNotUsed() throws IOException {
    AotCache cache = openCache(Mode.AUTO);
    Path file = Files.createFile(cache.getFile());
    assertThat(cache.getJvmOptions()).contains("-XX:AOTCache=" + file);
    assertThat(cache.needsTraining(240)).isFalse();
    assertThat(openCache(Mode.OFF).getJvmOptions()).isEmpty();

    Files.setLastModifiedTime(Files.writeString(jar, "version 2"), FileTime.fromMillis(1));
    assertThat(cache.getJvmOptions()).isEmpty();
    assertThat(cache.needsTraining(240)).isTrue();
  }

  @Test
  void trainingFollowsTheModeTheWorkerCountAndTheClassPath() {
    assertThat(openCache(Mode.AUTO).needsTraining(5)).isFalse();
    assertThat(openCache(Mode.ON).needsTraining(5)).isTrue();
    assertThat(openCache(Mode.ON).needsTraining(0)).isFalse();
    assertThat(openCache(Mode.OFF).needsTraining(240)).isFalse();
    assertThat(new AotCache(directory, List.of(directory.root()), Mode.ON).needsTraining(240))
        .isFalse();
    assertThatThrownBy(() -> AotCache.parseMode("yes"))
        .hasMessage("TRIVET_AOT_CACHE is \"yes\"; expected auto, on or off");
  }

  @Test
  @Tag("external")
  void failedTrainingLeavesNoFileAndNoProcess() throws IOException {
    Files.createFile(directory.root().resolve("worker-old.aot"));
    int basePort = FreePorts.findBasePort();
    try (var _ = new ServerSocket(basePort, 1, InetAddress.getLoopbackAddress())) {
      openCache(Mode.ON).createFile(basePort);
    }
    assertThat(directory.root()).isEmptyDirectory();
    assertThat(ProcessHandle.current().descendants())
        .noneMatch(
            process ->
                process.info().commandLine().orElse("").contains(directory.root().toString()));
  }

  @Test
  void everyTrainingStatementRuns() throws SQLException {
    try (InProcessCluster cluster =
            InProcessCluster.start(directory.root(), InProcessOptions.ofWorkers(2));
        Connection connection = cluster.connect();
        Statement statement = connection.createStatement()) {
      for (String sql : AotTraining.readStatements()) {
        statement.execute(sql.replace("(0, 899999)", "(0, 1999)"));
      }
      assertThat(statement.executeQuery("SELECT 1 FROM billed_clicks LIMIT 1").next()).isTrue();
    }
  }

  private AotCache openCache(Mode mode) {
    return new AotCache(directory, List.of(jar), mode);
  }
}
