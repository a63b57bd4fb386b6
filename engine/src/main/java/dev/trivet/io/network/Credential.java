package dev.trivet.io.network;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.GeneralSecurityException;
import java.util.HexFormat;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/**
 * What a transport proves in its handshakes: the cluster secret, or a token derived from it.
 *
 * @param scope empty for the cluster secret, or what a token is for, such as one load
 */
public record Credential(String scope, String key) {
  private static final String ALGORITHM = "HmacSHA256";

  public Credential {
    if (key.isEmpty()) {
      throw new IllegalArgumentException("the cluster secret or token key is empty");
    }
  }

  public static Credential ofClusterSecret(String secret) {
    return new Credential("", secret);
  }

  /** Derives a token that reaches only handlers of {@link Transport#registerForTokens}. */
  public Credential deriveToken(String tokenScope) {
    byte[] tokenKey = sign("token".getBytes(UTF_8), tokenScope.getBytes(UTF_8));
    return new Credential(tokenScope, HexFormat.of().formatHex(tokenKey));
  }

  byte[] sign(byte[]... parts) {
    try {
      Mac mac = Mac.getInstance(ALGORITHM);
      mac.init(new SecretKeySpec(key.getBytes(UTF_8), ALGORITHM));
      for (byte[] part : parts) {
        mac.update(part);
      }
      return mac.doFinal();
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(ALGORITHM + " is unavailable", e);
    }
  }

  @Override
  public String toString() {
    return "Credential[scope=" + scope + "]";
  }
}
