package dev.trivet.io.network;

import dev.trivet.io.Clock;
import dev.trivet.io.TokenBucket;
import java.util.ArrayList;
import java.util.List;

/** Transports on loopback that know each other's addresses. */
public final class TestNetwork implements AutoCloseable {
  public static final String SECRET = "test secret";

  private final List<Transport> transports = new ArrayList<>();

  public Transport addNode(String nodeId) {
    return addNode(nodeId, new Link(Clock.getSystemClock(), TokenBucket.UNLIMITED));
  }

  public Transport addNode(String nodeId, Link link) {
    return addNode(TransportConfig.forLoopback(nodeId, SECRET), link);
  }

  public Transport addNode(TransportConfig config, Link link) {
    Transport added = new Transport(config, link);
    for (Transport existing : transports) {
      if (!existing.getNodeId().equals(config.nodeId())) {
        added.setAddress(existing.getNodeId(), existing.getAddress());
        existing.setAddress(added.getNodeId(), added.getAddress());
      }
    }
    transports.add(added);
    return added;
  }

  @Override
  public void close() {
    transports.forEach(Transport::close);
  }
}
