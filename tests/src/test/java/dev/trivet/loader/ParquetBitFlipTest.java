package dev.trivet.loader;

import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static org.assertj.core.api.Assertions.assertThat;

import dev.hardwood.HardwoodContext;
import dev.trivet.catalog.ColumnIds;
import dev.trivet.catalog.RowChecksum;
import dev.trivet.columnar.MultisetHash;
import dev.trivet.columnar.TrivetException;
import dev.trivet.session.LoadDescription;
import dev.trivet.storage.table.TableLayout.ColumnLayout;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Flips each bit of version 2 pages. Their checksums cover the bodies, but not the headers. */
class ParquetBitFlipTest {
  private static final Path FIXTURE = Path.of("src/test/resources/checksummed-v2-pages.parquet");

  /** The footer's length and the magic number. */
  private static final int TRAILER_BYTES = 8;

  @Test
  void readsTheOriginalRowsOrFails(@TempDir Path directory) throws IOException {
    byte[] original = Files.readAllBytes(FIXTURE);
    int trailerOffset = original.length - TRAILER_BYTES;
    int footerOffset =
        trailerOffset - ByteBuffer.wrap(original).order(LITTLE_ENDIAN).getInt(trailerOffset);
    List<Integer> undetectedBits = new ArrayList<>();
    try (HardwoodContext context = HadoopLz4Decompressor.createContext(1)) {
      RowChecksum expected = computeChecksum(FIXTURE, context);
      for (int bit = Integer.SIZE; bit < footerOffset * Byte.SIZE; bit++) {
        byte[] content = original.clone();
        content[bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));
        Path file = Files.write(directory.resolve(bit + ".parquet"), content);
        try {
          if (!computeChecksum(file, context).equals(expected)) {
            undetectedBits.add(bit);
          }
        } catch (TrivetException error) {
          assertThat(error).hasMessageContaining(file.toString());
        }
      }
    }
    assertThat(undetectedBits).isEmpty();
  }

  private static RowChecksum computeChecksum(Path file, HardwoodContext context) {
    LoadRequest request =
        new LoadRequest("", "", List.of(file), "label", false, FileOptions.DEFAULT, 1);
    InputFiles files = InputFiles.open(request, LoadListener.NONE, context);
    List<ColumnLayout> columns = files.inferColumns();
    MultisetHash.Scheme scheme =
        new MultisetHash.Scheme(
            ColumnIds.INITIAL.listIds(columns.size()), Map.of(), Set.of(), false);
    return SplitReader.computeChecksum(
        files.createSplits(columns, Set.of()),
        new LoadDescription(columns, Map.of(), scheme),
        request);
  }
}
