package dev.trivet.io.network;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import org.jspecify.annotations.Nullable;

/**
 * The identity and endpoint of a {@link Transport}.
 *
 * @param incarnation a number that differs for every start of the node's process
 * @param listenAddress null for a client that only calls; port 0 picks a free port
 * @param eventLoopCount 1, unless the node moves more than about 1 GB/s
 * @param tls the certificate of a node that requires TLS on all its connections
 * @param tlsRequired whether a peer without TLS is refused
 */
public record TransportConfig(
    String nodeId,
    long incarnation,
    @Nullable InetSocketAddress listenAddress,
    Credential credential,
    int eventLoopCount,
    @Nullable Tls tls,
    boolean tlsRequired) {

  /** Creates a configuration that requires TLS if it has a certificate. */
  public TransportConfig(
      String nodeId,
      long incarnation,
      @Nullable InetSocketAddress listenAddress,
      Credential credential,
      int eventLoopCount,
      @Nullable Tls tls) {
    this(nodeId, incarnation, listenAddress, credential, eventLoopCount, tls, tls != null);
  }

  /** Creates a configuration without a certificate. It uses TLS only with peers that ask for it. */
  public TransportConfig(
      String nodeId,
      long incarnation,
      @Nullable InetSocketAddress listenAddress,
      Credential credential,
      int eventLoopCount) {
    this(nodeId, incarnation, listenAddress, credential, eventLoopCount, null);
  }

  public TransportConfig withTls(@Nullable Tls newTls) {
    return new TransportConfig(
        nodeId, incarnation, listenAddress, credential, eventLoopCount, newTls);
  }

  /** Returns the configuration of a node on a free loopback port. */
  public static TransportConfig forLoopback(String nodeId, String clusterSecret) {
    return new TransportConfig(
        nodeId,
        System.nanoTime(),
        new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
        Credential.ofClusterSecret(clusterSecret),
        1);
  }
}
