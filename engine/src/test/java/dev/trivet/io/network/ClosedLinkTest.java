package dev.trivet.io.network;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.io.Clock;
import dev.trivet.io.Futures;
import dev.trivet.io.IoAccount;
import dev.trivet.io.ManualClock;
import dev.trivet.io.TokenBucket;
import dev.trivet.io.message.MessageId;
import dev.trivet.io.message.Reply;
import dev.trivet.io.message.Request;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Bug 3160. The link's clock never advances, so only the close can complete a queued frame. */
@Timeout(60)
class ClosedLinkTest {
  private static final int PAYLOAD_BYTES = 100_000;

  @MessageId("test.read_payload")
  record ReadPayload() implements Request<Void> {}

  @AutoClose private final TestNetwork network = new TestNetwork();
  private final Link link = new Link(new ManualClock(), 1);
  private final Transport node = network.addNode("node", link);
  private final Transport peer = network.addNode("peer");
  private final AtomicInteger releasedCount = new AtomicInteger();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void closeReleasesQueuedAndLaterMessages(boolean isStalled) {
    if (isStalled) {
      link.setRate(TokenBucket.UNLIMITED);
      link.getSendBucket().setMaxTotalBytes(0);
    }
    sendMessage();
    sendMessage();
    assertThat(releasedCount).hasValue(0);

    node.close();
    assertThat(releasedCount).hasValue(2);

    sendMessage();
    assertThat(releasedCount).hasValue(3);
  }

  @Test
  void closeEndsACallWhoseReplyIsQueued() {
    peer.registerWithPayload(ReadPayload.class, _ -> Reply.ofPayload(new byte[PAYLOAD_BYTES]));
    var reply = node.call("peer", new ReadPayload());
    while (link.getReceiveBucket().getUsage().bytes() == 0) {
      Clock.getSystemClock().sleep(Duration.ofMillis(1));
    }
    assertThat(reply).isNotDone();

    node.close();
    assertThat(Futures.awaitQuietly(List.of(reply), Duration.ofSeconds(30))).isTrue();
  }

  private void sendMessage() {
    node.sendMessage(
        "peer",
        1,
        new byte[1],
        new byte[PAYLOAD_BYTES],
        new IoAccount(),
        releasedCount::incrementAndGet);
  }
}
