package dev.trivet.execution;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.io.Disk;
import dev.trivet.io.Futures;
import dev.trivet.io.IoAccount;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BlockStoreTest {
  private final MemoryPool pool = new MemoryPool(1 << 20);
  private final IoAccount account = new IoAccount();

  @TempDir Path directory;

  @Test
  void hybridStoreKeepsItsFractionInMemoryAndReturnsAllBlocksInOrder() {
    List<Disk> disks = List.of(new Disk(directory.resolve("a")), new Disk(directory.resolve("b")));
    TemporarySpace space = new TemporarySpace(disks);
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

  /** The second block has a flipped bit, is zeroed, is a copy of the first, or is truncated. */
  @ParameterizedTest
  @CsvSource({
    "01020305, wrong checksum",
    "01020000, wrong checksum",
    "01020102, wrong checksum",
    "010203, truncated"
  })
  void corruptBlockIsADiskError(String fileHex, String expectedMessage) throws IOException {
    TemporarySpace space = new TemporarySpace(List.of(new Disk(directory)));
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
    TemporarySpace space = new TemporarySpace(List.of(new Disk(directory)), 1000);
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
