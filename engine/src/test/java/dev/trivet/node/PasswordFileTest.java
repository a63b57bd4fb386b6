package dev.trivet.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PasswordFileTest {
  @ParameterizedTest
  @ValueSource(strings = {"", "\n", "\r\n"})
  void keepsOuterSpacesButNoLineTerminator(String terminator, @TempDir Path directory)
      throws IOException {
    Path file = Files.writeString(directory.resolve("admin-password"), " two words " + terminator);

    assertThat(Node.readPassword(file)).isEqualTo(" two words ");
  }
}
