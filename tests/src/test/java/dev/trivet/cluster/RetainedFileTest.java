package dev.trivet.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.pgwire.SqlClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Maintenance uses, and then deletes, the files that a restarted worker cannot open. */
class RetainedFileTest extends LoadFixture {
  private static final String DATA_FILE_PATTERN = ".*/loads/.*\\.data";
  private static final int TRAILER_BYTES = 20;

  @Test
  void maintenanceRefillsAnEmptiedDiskAndDeletesTheRemainingPart() throws Exception {
    startClusterWithTable(InProcessOptions.ofWorkers(2).withDiskCounts(2, 2));
    try (SqlClient client = new SqlClient(cluster.connect())) {
      client.execute("INSERT INTO t SELECT * FROM generate_series(0, 99999)");
    }
    List<Path> parts = listFiles("worker-1", DATA_FILE_PATTERN);
    assertThat(parts).hasSize(2);
    cluster.killNode("worker-1");
    Files.delete(parts.getFirst());
    restartNode("worker-1");

    InProcessCluster.waitUntil(
        "the remaining part is deleted", () -> Files.notExists(parts.getLast()));
    assertThat(listFiles("worker-1", DATA_FILE_PATTERN)).hasSize(2);
    cluster.killNode("worker-0");
    assertLoads(IntStream.range(0, 100).toArray());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void repairUsesTheBlocksOfAFileWithADamagedDirectory(boolean isTruncated) throws IOException {
    startClusterWithTable(InProcessOptions.ofWorkers(2));
    commitLoad(0);
    Path file = listFiles("worker-1", DATA_FILE_PATTERN).getFirst();
    int directoryOffset = (int) Files.size(file) - TRAILER_BYTES - 1;
    cluster.killNode("worker-1");
    if (isTruncated) {
      Files.write(file, Arrays.copyOf(Files.readAllBytes(file), directoryOffset));
    } else {
      flipBytes("worker-1", DATA_FILE_PATTERN, directoryOffset);
    }
    flipBytes("worker-0", DATA_FILE_PATTERN, 0);
    restartNode("worker-1");

    waitForExactlyTwoCopies();
    InProcessCluster.waitUntil("the damaged file is deleted", () -> Files.notExists(file));
    cluster.killNode("worker-1");
    assertLoads(0);
  }

  /** The damage covers the magic number, the directory's end, or the directory and some entries. */
  @ParameterizedTest
  @CsvSource({"1, false", "21, true", "600, false"})
  void repairRestoresALoadAfterBothDirectoriesAreDamaged(int damagedBytes, boolean isTruncated)
      throws IOException {
    startClusterWithTable(InProcessOptions.ofWorkers(2));
    commitLoad(0);
    cluster.getWorkerIds().forEach(cluster::killNode);
    List<Path> files = new ArrayList<>();
    for (String workerId : cluster.getWorkerIds()) {
      files.add(listFiles(workerId, DATA_FILE_PATTERN).getFirst());
      byte[] bytes = Files.readAllBytes(files.getLast());
      byte[] truncated = Arrays.copyOf(bytes, bytes.length - damagedBytes);
      Files.write(
          files.getLast(), isTruncated ? truncated : Arrays.copyOf(truncated, bytes.length));
    }
    cluster.getWorkerIds().forEach(cluster::startNode);
    cluster.waitUntilReady();

    InProcessCluster.waitUntil(
        "the damaged files are deleted", () -> files.stream().allMatch(Files::notExists));
    assertLoads(0);
  }

  /** The remaining bytes cover the first sections' chunks, and no section's entry. */
  @Test
  void repairUsesTheBlocksOfASectionWithoutItsEntryAfterARestart() throws IOException {
    startClusterWithTable(InProcessOptions.ofWorkers(2));
    commitLoad(0);
    Path file = listFiles("worker-1", DATA_FILE_PATTERN).getFirst();
    cluster.killNode("worker-1");
    Files.write(file, Arrays.copyOf(Files.readAllBytes(file), 256));
    for (int offset = 0; offset < 128; offset += 16) {
      flipBytes("worker-0", DATA_FILE_PATTERN, offset);
    }
    restartNode("worker-1");

    waitForExactlyTwoCopies();
    cluster.killNode("worker-1");
    assertLoads(0);
  }
}
