package dev.trivet.session;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.InetAddress;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class LoginThrottleTest {
  @Test
  void servicesThatRetryOutdatedPasswordsLockOutNoOtherUser() {
    LoginThrottle throttle = new LoginThrottle(() -> 0);
    InetAddress address = InetAddress.ofLiteral("127.0.0.1");
    for (int attempt = 0; attempt < 200; attempt++) {
      throttle.recordAttempt(address, "service" + attempt % 20, false);
    }

    assertThatCode(() -> throttle.recordAttempt(address, "trivet", true))
        .doesNotThrowAnyException();
  }

  @Test
  void limitsOneGuessForEachOfManyNames() {
    AtomicLong nowNanos = new AtomicLong();
    LoginThrottle throttle = new LoginThrottle(nowNanos::get);
    InetAddress address = InetAddress.ofLiteral("127.0.0.1");
    throttle.recordAttempt(address, "known", true);
    for (int index = 0; index < LoginThrottle.MAX_ADDRESS_FAILURE_COUNT; index++) {
      throttle.recordAttempt(address, "user" + index, false);
    }
    assertThatThrownBy(() -> throttle.recordAttempt(address, "other", true))
        .hasMessageContaining("too many failed logins from 127.0.0.1");
    throttle.recordAttempt(address, "known", true);
    throttle.recordAttempt(InetAddress.ofLiteral("127.0.0.2"), "other", true);
    nowNanos.addAndGet(1_000_000_000);
    throttle.recordAttempt(address, "other", true);
  }
}
