package dev.trivet.io.network;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import org.junit.jupiter.api.Test;

class UnresolvedAddressTest {
  @Test
  void failedLookupKeepsTheLastAddressOfTheSameName() throws IOException {
    try (TestNetwork network = new TestNetwork()) {
      Transport node = network.addNode("node");
      InetSocketAddress resolved =
          new InetSocketAddress(InetAddress.getByAddress("first", new byte[] {127, 0, 0, 1}), 1);
      node.setAddress("node", resolved);
      node.setAddress("node", InetSocketAddress.createUnresolved("first", 1));
      assertThat(node.getAddress()).isEqualTo(resolved);

      InetSocketAddress moved = InetSocketAddress.createUnresolved("second", 1);
      node.setAddress("node", moved);
      assertThat(node.getAddress()).isEqualTo(moved);
    }
  }
}
