package dev.trivet.io.network;

import static org.assertj.core.api.Assertions.assertThat;

import dev.trivet.io.ManualClock;
import dev.trivet.io.TokenBucket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class DelayLineTest {
  private final ManualClock clock = new ManualClock();
  private final Link link = new Link(clock, TokenBucket.UNLIMITED);
  private final FaultyWire wire = new FaultyWire(link);
  private final List<String> deliveries = new ArrayList<>();

  @Test
  void eachFrameArrivesOneDelayAfterItWasSent() {
    link.setDelayNanos(1000);
    sendFrame("first");
    clock.advance(Duration.ofNanos(400));
    sendFrame("second");
    clock.advance(Duration.ofNanos(5000));
    assertThat(deliveries).containsExactly("first at 1000", "second at 1400");
  }

  @Test
  void noFrameOvertakesAnotherWhenTheThrottleEnds() {
    link.setDelayNanos(1000);
    sendFrame("first");
    link.setThrottled(false);
    assertThat(wire.affectsSentFrames()).isTrue();
    sendFrame("second");
    clock.advance(Duration.ofNanos(2000));
    assertThat(wire.affectsSentFrames()).isFalse();
    sendFrame("third");
    assertThat(deliveries).containsExactly("first at 1000", "second at 1000", "third at 2000");
  }

  private void sendFrame(String name) {
    wire.passFrame(
        new Peer("peer", null, false),
        new Frame(Frame.Type.PROBE, 0),
        true,
        () -> deliveries.add(name + " at " + clock.getNanoTime()));
  }
}
