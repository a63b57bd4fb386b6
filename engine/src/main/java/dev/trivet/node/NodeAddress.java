package dev.trivet.node;

import java.net.InetSocketAddress;

/** Where other nodes reach a node. */
public record NodeAddress(String nodeId, String host, int port) {
  public InetSocketAddress toSocketAddress() {
    return new InetSocketAddress(host, port);
  }
}
