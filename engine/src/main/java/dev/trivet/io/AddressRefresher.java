package dev.trivet.io;

import java.net.InetSocketAddress;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Resolves host names again, so that a node is found after its name has moved to another machine. A
 * dial uses the last result, so a name server that is slow or down delays no connection.
 */
final class AddressRefresher {
  private final Map<String, InetSocketAddress> addresses;
  private final Set<String> pendingNodeIds = ConcurrentHashMap.newKeySet();

  AddressRefresher(Map<String, InetSocketAddress> addresses) {
    this.addresses = addresses;
  }

  /** Returns {@code current}, unless it is a failed lookup of the name of {@code previous}. */
  static InetSocketAddress chooseAddress(InetSocketAddress previous, InetSocketAddress current) {
    return current.equals(
            InetSocketAddress.createUnresolved(previous.getHostString(), previous.getPort()))
        ? previous
        : current;
  }

  /** Starts a lookup if {@code address} came from a name. Its result is for the next dial. */
  void refreshAddress(String nodeId, InetSocketAddress address) {
    boolean hasName =
        address.isUnresolved()
            || !address.getHostString().equals(address.getAddress().getHostAddress());
    if (hasName && pendingNodeIds.add(nodeId)) {
      // A lookup blocks in native code, where a virtual thread would hold its carrier.
      Thread.ofPlatform().daemon().name("address-lookup").start(() -> resolveName(nodeId, address));
    }
  }

  private void resolveName(String nodeId, InetSocketAddress previous) {
    try {
      InetSocketAddress current =
          new InetSocketAddress(previous.getHostString(), previous.getPort());
      if (!current.isUnresolved()) {
        addresses.replace(nodeId, previous, current);
      }
    } finally {
      pendingNodeIds.remove(nodeId);
    }
  }
}
