package dev.trivet.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PasswordVerifierTest {
  @Test
  void leavesAnInterruptToTheStatement() {
    Thread.currentThread().interrupt();
    Throwable error = catchThrowable(() -> PasswordVerifier.create("example"));
    assertThat(Thread.interrupted()).isTrue();
    assertThat(error).isNull();
  }

  @ParameterizedTest
  @CsvSource({
    "a%cb, 0x200B, a b, true",
    "a%cb, 0x00A0, a b, true",
    "a%cb, 0x00AD, ab, true",
    "%c, 0x2168, IX, true",
    "%cb, 0x1D2C, Ab, false",
    "%c, 0x00AD, x, false",
    "e%c, 0x0341, é, false",
    "a%c, 0x2135, aא, true",
    "ש%c, 0xFB1D, שי\u05B4, true"
  })
  void normalizesAsLibpqDoes(String format, int codePoint, String other, boolean isEquivalent) {
    String password = format.formatted(codePoint);
    PasswordVerifier verifier = PasswordVerifier.create(password);
    assertThat(verifier.matchesPassword(password)).isTrue();
    assertThat(verifier.matchesPassword(other)).isEqualTo(isEquivalent);
  }
}
