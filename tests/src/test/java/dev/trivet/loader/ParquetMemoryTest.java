package dev.trivet.loader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hardwood.InputFile;
import dev.hardwood.metadata.RowGroup;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class ParquetMemoryTest {
  @Test
  void batchSpansFewRowGroups() throws IOException {
    List<RowGroup> groups = Collections.nCopies(10_000, new RowGroup(List.of(), 0, 2));
    assertThat(
            ParquetMemory.planReader(InputFile.of(ByteBuffer.allocate(0)), groups, 1)
                .batchRowCount())
        .isEqualTo(32);
  }
}
