package dev.trivet.benchmark.oracle;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.trivet.benchmark.siltmark.Siltmark;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** {@code SnapshotReferenceTest} compares the answers with DuckDB's. */
class OracleTest {
  /** With 14 stores, a region has two scopes, as it has several at full size. */
  @Test
  void encodedPartsOfSmallerScopesMergeToTheSameAnswers() throws IOException, InterruptedException {
    Siltmark siltmark = new Siltmark(0.7, 5);
    Oracle whole = new Oracle(siltmark);
    Oracle divided = new Oracle(siltmark, 2);
    assertThat(divided.listParts()).hasSize(whole.listParts().size() + 12 * 6);
    PartialResult expected = OraclePart.computeResult(whole.listParts(), 2);
    PartialResult merged = new PartialResult();
    for (OraclePart part : divided.listParts().reversed()) {
      byte[] bytes = OraclePart.computeResult(List.of(part), 1).encodeBytes();
      merged.addResult(PartialResult.decodeBytes(bytes));
    }
    assertThat(merged.encodeBytes()).isEqualTo(expected.encodeBytes());
  }

  @Test
  void damagedResultIsRefused() throws IOException {
    PartialResult result = new PartialResult();
    long[] values = {0, -1, 127, 128, Long.MIN_VALUE, Long.MAX_VALUE};
    System.arraycopy(values, 0, result.getSums("a", values.length), 0, values.length);
    byte[] bytes = result.encodeBytes();
    assertThat(PartialResult.decodeBytes(bytes).getSums("a", 0)).isEqualTo(values);
    bytes[bytes.length / 2] ^= 4;
    assertThatIOException().isThrownBy(() -> PartialResult.decodeBytes(bytes));
  }
}
