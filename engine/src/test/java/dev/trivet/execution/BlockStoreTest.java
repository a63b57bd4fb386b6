package dev.trivet.execution;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.io.Clock;
import dev.trivet.io.Futures;
import dev.trivet.io.IoAccount;
import dev.trivet.io.Usage;
import dev.trivet.io.disk.Disk;
import dev.trivet.io.disk.DiskFault;
import dev.trivet.io.disk.DiskRates;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class BlockStoreTest {
  private final MemoryPool pool = new MemoryPool(1 << 20);
  private final IoAccount account = new IoAccount();

  @TempDir Path directory;

  @Test
  void hybridStoreKeepsItsFractionInMemoryAndReturnsAllBlocksInOrder() {
    List<Disk> disks = List.of(new Disk(directory.resolve("a")), new Disk(directory.resolve("b")));
    TemporarySpace space = new TemporarySpace(disks, pool);
    try (BlockStore store = new BlockStore(space, pool.createReservation(), 0.25)) {
      for (byte i = 0; i < 40; i++) {
        store.append(new byte[] {i, i}, account);
      }
      assertThat(pool.getUsedBytes()).isEqualTo(20);
      assertThat(space.getUsedBytes()).isEqualTo(60);
      for (byte i = 0; i < 40; i++) {
        assertThat(Futures.await(store.readAsync(i, account))).containsExactly(i, i);
      }
    }
    assertThat(pool.getUsedBytes() + space.getUsedBytes()).isZero();
    assertThat(disks).allSatisfy(disk -> assertThat(disk.list("temporary")).isEmpty());
  }

  /** The pool holds 51 of the 60 blocks. An eviction precedes every tenth read. */
  @ParameterizedTest
  @EnumSource(names = {"NONE", "FULL"})
  void evictionsReleaseMemoryAndNeverFailTheReader(DiskFault fault) {
    Disk disk = new Disk(directory);
    TemporarySpace space = new TemporarySpace(List.of(disk), pool);
    MemoryReservation memory = pool.createReservation();
    byte[][] blocks = new byte[60][16 << 10];
    Random random = new Random(1);
    try (BlockStore store = new BlockStore(space, memory, 1)) {
      for (byte[] block : blocks) {
        random.nextBytes(block);
        store.append(block.clone(), account);
      }
      store.flush();
      disk.setFault(fault);
      for (int index = 0; index < blocks.length; index++) {
        if (index % 10 == 2) {
          assertThat(store.tryEvictBlocks(20L * blocks[0].length, account))
              .isEqualTo(fault == DiskFault.NONE && index < 30);
        }
        assertThat(Futures.await(store.readAsync(index, account))).isEqualTo(blocks[index]);
      }
      assertThat(memory.getBytes()).isEqualTo(fault == DiskFault.NONE ? 0 : 51L * blocks[0].length);
    }
    assertThat(pool.getUsedBytes() + space.getUsedBytes()).isZero();
    assertThat(disk.list("temporary")).isEmpty();
  }

  /** The throttle computes the busy time from the bytes and the seeks. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void interleavedStoresLoseLittleTimeToSeeks(int diskCount) {
    long bytesPerSecond = 1_000_000_000;
    long seekBytes = 50_000;
    List<Disk> disks = new ArrayList<>();
    for (int i = 0; i < diskCount; i++) {
      disks.add(
          new Disk(
              directory.resolve("disk-" + i), Clock.getSystemClock(), bytesPerSecond, seekBytes));
      disks.getLast().setRates(new DiskRates(bytesPerSecond, (double) seekBytes / bytesPerSecond));
    }
    MemoryPool largePool = new MemoryPool(1 << 28);
    TemporarySpace space = new TemporarySpace(disks, largePool);
    List<BlockStore> stores =
        Stream.generate(() -> new BlockStore(space, largePool.createReservation(), 0))
            .limit(8)
            .toList();
    int blockCount = 120;
    for (int index = 0; index < blockCount; index++) {
      for (BlockStore store : stores) {
        store.append(new byte[32_000 + index], account);
      }
    }
    stores.forEach(BlockStore::flush);
    for (int index = 0; index < blockCount; index++) {
      for (BlockStore store : stores) {
        assertThat(Futures.await(store.readAsync(index, account))).hasSize(32_000 + index);
      }
    }
    for (Disk disk : disks) {
      Usage usage = disk.getUsage();
      assertThat(usage.bytes() / usage.busySeconds()).isGreaterThan(0.85 * bytesPerSecond);
      assertThat((double) usage.bytes()).isGreaterThan(0.7 * account.getDiskBytes() / diskCount);
    }
    assertThat(largePool.takePeakBytes()).isBetween(1L, largePool.getLimitBytes() / 16);
    assertThat(largePool.getUsedBytes()).isZero();
    stores.forEach(BlockStore::close);
  }

  /** The second block has a flipped bit, is zeroed, is a copy of the first, or is truncated. */
  @ParameterizedTest
  @CsvSource({
    "01020305, wrong checksum",
    "01020000, wrong checksum",
    "01020102, wrong checksum",
    "010203, truncated"
  })
  void corruptBlockIsADiskError(String fileHex, String expectedMessage) throws IOException {
    TemporarySpace space = new TemporarySpace(List.of(new Disk(directory)), pool);
    try (BlockStore store = new BlockStore(space, pool.createReservation(), 0)) {
      store.append(new byte[] {1, 2}, account);
      store.append(new byte[] {3, 4}, account);
      store.flush();
      Path file = Files.write(directory.resolve("temporary/1"), HexFormat.of().parseHex(fileHex));
      assertThat(Futures.await(store.readAsync(0, account))).containsExactly(1, 2);
      assertThatThrownBy(() -> Futures.await(store.readAsync(1, account)))
          .hasMessageContainingAll(expectedMessage, file.toString())
          .extracting(error -> ((TrivetException) error).getSqlState())
          .isEqualTo(SqlState.IO_ERROR);
    }
  }

  @Test
  void writePastTheSpillLimitIsRefusedAndItsSpaceIsReleased() {
    TemporarySpace space = new TemporarySpace(List.of(new Disk(directory)), pool, 1000);
    try (BlockStore store = new BlockStore(space, pool.createReservation(), 0)) {
      store.append(new byte[1000], account);
      assertThatThrownBy(() -> store.append(new byte[1], account))
          .hasMessageContaining("limit of 1000 bytes")
          .extracting(error -> ((TrivetException) error).getSqlState())
          .isEqualTo(SqlState.CONFIGURATION_LIMIT_EXCEEDED);
    }
    assertThat(space.getUsedBytes()).isZero();
  }
}
