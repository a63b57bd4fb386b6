package dev.trivet.io.external;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class S3ClientTest {
  @ParameterizedTest
  @CsvSource({
    "https://host:443, https://host",
    "http://host:80/, http://host",
    "http://host:443, http://host:443",
    "https://host:4430, https://host:4430",
    "http://[::80], http://[::80]"
  })
  void signedEndpointHasNoDefaultPort(String endpoint, String expected) {
    assertThat(S3Client.removeDefaultPort(endpoint)).isEqualTo(expected);
  }
}
