package dev.trivet.io.message;

/** A response, and raw bytes that are charged to both links. */
public record Reply<R>(R response, byte[] payload) {
  public static final byte[] NO_PAYLOAD = new byte[0];

  public Reply(R response) {
    this(response, NO_PAYLOAD);
  }

  /** Returns the reply to a {@code Request<Void>}. */
  @SuppressWarnings("NullAway") // Void has no other value.
  public static Reply<Void> ofPayload(byte[] payload) {
    return new Reply<>(null, payload);
  }
}
