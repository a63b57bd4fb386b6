package dev.trivet.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.io.external.ObjectStore;
import java.io.IOException;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * {@link FakeS3Server} refuses an upload without its checksum, as a bucket with Object Lock does.
 */
class S3ChecksumTest {
  @ParameterizedTest
  @ValueSource(ints = {0, 1000, 11_000_000})
  void eachObjectAndPartHasItsChecksum(int byteCount) throws IOException {
    byte[] content = new byte[byteCount];
    new Random(1).nextBytes(content);
    try (FakeS3Server server = new FakeS3Server()) {
      ObjectStore store = server.locatePrefix("locked").openStore();

      store.writeObject("object", byteCount, output -> output.write(content));

      assertThat(server.getObjects().get("locked/object")).isEqualTo(content);
    }
  }
}
