package dev.trivet.execution;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.trivet.columnar.SqlState;
import dev.trivet.io.disk.Disk;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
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

  @Test
  void loadInputCountsTowardTheQueryLimitButIsNoQueryUsage(@TempDir Path directory) {
    TemporarySpace space =
        new TemporarySpace(List.of(new Disk(directory)), new MemoryPool(1 << 30));
    TemporarySpace querySpace = space.createQuerySpace().applyLimit(100);
    TemporarySpace inputSpace = querySpace.createLoadInputSpace();
    querySpace.reserveBytes(30);
    inputSpace.reserveBytes(60);

    for (TemporarySpace limitedSpace : List.of(querySpace, inputSpace)) {
      assertThatThrownBy(() -> limitedSpace.reserveBytes(20))
          .hasFieldOrPropertyWithValue("sqlState", SqlState.CONFIGURATION_LIMIT_EXCEEDED);
    }
    assertThat(space.getUsedBytes()).isEqualTo(90);
    assertThat(space.getQueryUsage().getUsedBytes()).isEqualTo(30);
    querySpace.releaseBytes(30);
    inputSpace.releaseBytes(60);
    assertThat(space.getUsedBytes()).isZero();
    assertThat(space.getQueryUsage().getUsedBytes()).isZero();
  }

  @ParameterizedTest
  @CsvSource({
    "1048576, 100, 45, 55",
    "1048576, 10000, 8970, 8980",
    "65537, 100, 45, 55",
    "5000001, 10000, 8970, 8982"
  })
  void leavesRoomForTheCatalog(
      long blockBytes,
      long freeMegabytes,
      long minMegabytes,
      long maxMegabytes,
      @TempDir Path directory) {
    TemporarySpace space =
        new TemporarySpace(List.of(new Disk(directory)), new MemoryPool(1 << 30));
    space.protectCatalog(() -> freeMegabytes * MEGABYTE - space.getUsedBytes());

    assertThatThrownBy(
            () -> {
              for (long count = 0; count < freeMegabytes * MEGABYTE / blockBytes; count++) {
                space.reserveBytes(blockBytes);
              }
            })
        .hasFieldOrPropertyWithValue("sqlState", SqlState.DISK_FULL);

    assertThat(space.getUsedBytes() / MEGABYTE).isBetween(minMegabytes, maxMegabytes);
  }
}
