package dev.trivet.execution;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.trivet.columnar.SqlState;
import dev.trivet.io.Futures;
import dev.trivet.io.IoAccount;
import dev.trivet.io.disk.Disk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(120)
class ParityBlockStoreTest {
  private static final int SECTOR_BYTES = 512;

  private final List<byte[]> blocks = new ArrayList<>();
  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({"1, 0", "32, 0", "33, 0", "70, 4000"})
  void anyOneSectorIsRestoredUnlessItsParityIsDamaged(int blockCount, int residentBytes)
      throws IOException {
    MemoryPool pool = new MemoryPool(1 << 24);
    TemporarySpace space = new TemporarySpace(List.of(new Disk(directory)), pool);
    try (ParityBlockStore store =
        new ParityBlockStore(space, pool.createGrant(residentBytes), new IoAccount())) {
      Random random = new Random(0);
      for (int index = 0; index < blockCount; index++) {
        blocks.add(new byte[random.nextInt(SECTOR_BYTES, 3 * SECTOR_BYTES)]);
        random.nextBytes(blocks.getLast());
        store.appendBlock(blocks.getLast().clone());
      }
      store.finishWrites();
      Path dataFile = directory.resolve("temporary/1");
      byte[] intact = Files.readAllBytes(dataFile);
      for (int offset = 0; offset < intact.length; offset += SECTOR_BYTES) {
        byte[] damaged = intact.clone();
        Arrays.fill(damaged, offset, Math.min(intact.length, offset + SECTOR_BYTES), (byte) 0);
        Files.write(dataFile, damaged, StandardOpenOption.WRITE);
        assertBlocks(store);
      }
      Path parityFile = directory.resolve("temporary/2");
      Files.write(parityFile, new byte[(int) Files.size(parityFile)], StandardOpenOption.WRITE);
      assertThatThrownBy(() -> assertBlocks(store))
          .hasFieldOrPropertyWithValue("sqlState", SqlState.IO_ERROR)
          .hasMessageContaining("wrong checksum");
    }
    assertThat(space.getUsedBytes()).isZero();
    assertThat(pool.getUsedBytes()).isZero();
    assertThat(directory.resolve("temporary")).isEmptyDirectory();
  }

  private void assertBlocks(ParityBlockStore store) {
    for (int index = 0; index < blocks.size(); index++) {
      assertThat(Futures.await(store.readBlockAsync(index))).isEqualTo(blocks.get(index));
    }
  }
}
