package dev.trivet.loader;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.trivet.cluster.FakeS3Server;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class S3PolicyTest {
  @Test
  void prefixLoadsUnderAPolicyForOnlyItsKeys(@TempDir Path root) throws IOException {
    try (FakeS3Server server = new FakeS3Server()) {
      server.getObjects().put("day/a.csv", new byte[] {'1'});
      server.setInterceptor(
          request ->
              !request.query().getOrDefault("prefix", request.key()).startsWith("day/")
                  && request.sendError(403, "AccessDenied"));
      S3Download download =
          new S3Download(root, server.locatePrefix("").options(), false, new LoadListener() {});
      Path copy = download.addArgument("s3://bucket/day");
      download.downloadFiles();
      assertThat(copy.resolve("a.csv")).hasContent("1");
      assertThatThrownBy(() -> download.addArgument("s3://bucket/other"))
          .hasMessageContaining("403");
    }
  }
}
