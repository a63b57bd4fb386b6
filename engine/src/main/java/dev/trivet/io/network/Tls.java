package dev.trivet.io.network;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import java.nio.file.Path;
import java.security.cert.Certificate;
import java.security.cert.CertificateEncodingException;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLSession;

/**
 * A node's certificate and key.
 *
 * <p>Between nodes, no authority vouches for the certificate. Both proofs of the cluster secret
 * cover the certificate that their side saw (channel binding, as in RFC 5929), so an intermediary
 * that substitutes its own, or removes TLS, fails the handshake.
 */
public final class Tls {
  private final SslContext serverContext;

  private Tls(SslContext serverContext) {
    this.serverContext = serverContext;
  }

  /** Loads a PEM certificate chain and its unencrypted PKCS #8 key. */
  public static Tls load(Path certificateFile, Path keyFile) {
    try {
      SslContext context =
          SslContextBuilder.forServer(certificateFile.toFile(), keyFile.toFile()).build();
      checkHandshake(context);
      return new Tls(context);
    } catch (SSLException | IllegalArgumentException e) {
      throw new TrivetException(
          SqlState.CONFIG_FILE_ERROR,
          "cannot load the TLS certificate %s with the key %s (expected PEM, and an unencrypted PKCS #8 key for RSA or EC): %s"
              .formatted(certificateFile, keyFile, e.getMessage()),
          e);
    }
  }

  /** A context accepts any key, so only a handshake, here in memory, shows a wrong one. */
  private static void checkHandshake(SslContext context) throws SSLException {
    SslHandler handler = createDialerHandler(UnpooledByteBufAllocator.DEFAULT);
    SslHandler serverHandler = context.newHandler(UnpooledByteBufAllocator.DEFAULT);
    handler.setHandshakeTimeoutMillis(0);
    serverHandler.setHandshakeTimeoutMillis(0);
    EmbeddedChannel client = new EmbeddedChannel(handler);
    EmbeddedChannel server = new EmbeddedChannel(serverHandler);
    try {
      while (!client.outboundMessages().isEmpty()) {
        server.writeInbound(client.<Object>readOutbound());
        while (!server.outboundMessages().isEmpty()) {
          client.writeInbound(server.<Object>readOutbound());
        }
      }
    } catch (DecoderException e) {
      throw new SSLException(
          "a handshake fails, as when the key is not the certificate's: " + e.getMessage(), e);
    } finally {
      client.finishAndReleaseAll();
      server.finishAndReleaseAll();
    }
  }

  /** Returns the context for any of the node's listening ports. */
  public SslContext getServerContext() {
    return serverContext;
  }

  static SslHandler createDialerHandler(ByteBufAllocator allocator) {
    return DialerContext.INSTANCE.newHandler(allocator);
  }

  /** Returns the acceptor's certificate, as this side of the connection saw it. */
  static byte[] getChannelBinding(SslHandler handler) {
    SSLSession session = handler.engine().getSession();
    try {
      Certificate[] chain =
          handler.engine().getUseClientMode()
              ? session.getPeerCertificates()
              : session.getLocalCertificates();
      return chain[0].getEncoded();
    } catch (SSLException | CertificateEncodingException e) {
      throw new IllegalStateException("the TLS session has no certificate", e);
    }
  }

  /** Loaded on first use, so that a node without TLS never initializes it. */
  private static final class DialerContext {
    static final SslContext INSTANCE = createContext();

    private static SslContext createContext() {
      try {
        return SslContextBuilder.forClient()
            .protocols("TLSv1.3")
            .trustManager(InsecureTrustManagerFactory.INSTANCE)
            .endpointIdentificationAlgorithm(null)
            .build();
      } catch (SSLException e) {
        throw new IllegalStateException("TLS 1.3 is unavailable", e);
      }
    }
  }
}
