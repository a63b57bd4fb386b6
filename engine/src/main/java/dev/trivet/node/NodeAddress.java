package dev.trivet.node;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.net.InetSocketAddress;
import org.jspecify.annotations.Nullable;

/**
 * Where other nodes reach a node.
 *
 * @param rack null if the node has no label, or if the address is from another node's configuration
 */
public record NodeAddress(
    String nodeId,
    String host,
    int port,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String rack) {
  public NodeAddress(String nodeId, String host, int port) {
    this(nodeId, host, port, null);
  }

  public NodeAddress withRack(@Nullable String newRack) {
    return new NodeAddress(nodeId, host, port, newRack);
  }

  public InetSocketAddress toSocketAddress() {
    return new InetSocketAddress(host, port);
  }
}
