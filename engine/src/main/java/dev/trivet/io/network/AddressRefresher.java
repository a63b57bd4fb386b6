package dev.trivet.io.network;

import java.net.InetSocketAddress;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/**
 * Resolves host names again, so that a node is found after its name has moved to another machine. A
 * dial uses the last result if the name server is slow or down.
 */
final class AddressRefresher {
  private static final long LOOKUP_TIMEOUT_MILLIS = 500;

  private final Map<String, InetSocketAddress> addresses;
  private final Map<String, CompletableFuture<Void>> pendingLookups = new ConcurrentHashMap<>();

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

  /** Starts a lookup if {@code address} came from a name. Completes at its end or its timeout. */
  CompletableFuture<Void> refreshAddress(String nodeId, InetSocketAddress address) {
    boolean hasName =
        address.isUnresolved()
            || !address.getHostString().equals(address.getAddress().getHostAddress());
    if (!hasName) {
      return CompletableFuture.completedFuture(null);
    }
    CompletableFuture<Void> lookup = new CompletableFuture<>();
    CompletableFuture<Void> pending = pendingLookups.putIfAbsent(nodeId, lookup);
    if (pending != null) {
      return pending;
    }
    // A lookup blocks in native code, where a virtual thread would hold its carrier.
    Thread.ofPlatform()
        .daemon()
        .name("address-lookup")
        .start(() -> resolveName(nodeId, address, lookup));
    return lookup.completeOnTimeout(null, LOOKUP_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
  }

  private void resolveName(
      String nodeId, InetSocketAddress previous, CompletableFuture<Void> lookup) {
    try {
      InetSocketAddress current =
          new InetSocketAddress(previous.getHostString(), previous.getPort());
      if (!current.isUnresolved()) {
        addresses.replace(nodeId, previous, current);
      }
    } finally {
      pendingLookups.remove(nodeId, lookup);
      lookup.complete(null);
    }
  }
}
