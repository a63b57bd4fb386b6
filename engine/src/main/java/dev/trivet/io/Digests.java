package dev.trivet.io;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;

/** Creates collision-resistant digests. */
public final class Digests {
  private Digests() {}

  public static MessageDigest createSha256() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every JDK has SHA-256", e);
    }
  }
}
