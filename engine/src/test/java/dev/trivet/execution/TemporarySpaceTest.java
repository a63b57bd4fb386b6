package dev.trivet.execution;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.trivet.columnar.SqlState;
import dev.trivet.io.disk.Disk;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TemporarySpaceTest {
  private static final long MEGABYTE = 1 << 20;

  @ParameterizedTest
  @CsvSource({"0, 200, 0, 10", "200, 0, 10, 0", "100, 200, 5, 5", "1, 20, 0, 10"})
  void runsAvoidANearlyFullDisk(
      long firstFreeMegabytes,
      long secondFreeMegabytes,
      long firstExpectedMegabytes,
      long secondExpectedMegabytes,
      @TempDir Path directory) {
    List<Disk> disks = List.of(new Disk(directory.resolve("0")), new Disk(directory.resolve("1")));
    TemporarySpace space = new TemporarySpace(disks, new MemoryPool(1 << 30));
    var _ = space.chooseDisk(new long[2], 1);
    disks.getFirst().setMaxFreeBytes(firstFreeMegabytes * MEGABYTE);
    disks.getLast().setMaxFreeBytes(secondFreeMegabytes * MEGABYTE);

    long[] storeBytes = new long[2];
    for (int index = 0; index < 2; index++) {
      var _ = space.chooseDisk(storeBytes, 5 * MEGABYTE);
    }

    assertThat(storeBytes)
        .containsExactly(firstExpectedMegabytes * MEGABYTE, secondExpectedMegabytes * MEGABYTE);
  }

  @ParameterizedTest
  @CsvSource({
    "1048576, 100, 49, 50",
    "1048576, 1000, 490, 500",
    "65537, 100, 49, 50",
    "5000001, 1000, 490, 500",
    "4096, 3, 1, 2"
  })
  void filesTakeAtMostHalfOfTheFreeSpace(
      long blockBytes,
      long freeMegabytes,
      long minMegabytes,
      long maxMegabytes,
      @TempDir Path directory) {
    Disk disk = new Disk(directory);
    TemporarySpace space = new TemporarySpace(List.of(disk), new MemoryPool(1 << 30));

    assertThatThrownBy(
            () -> {
              for (long count = 0; count < freeMegabytes * MEGABYTE / blockBytes; count++) {
                disk.setMaxFreeBytes(freeMegabytes * MEGABYTE - space.getUsedBytes());
                space.reserveBytes(blockBytes);
              }
            })
        .hasFieldOrPropertyWithValue("sqlState", SqlState.DISK_FULL);

    assertThat(space.getUsedBytes() / MEGABYTE).isBetween(minMegabytes, maxMegabytes);
  }
}
