package dev.trivet.io.network;

import dev.trivet.io.message.Reply;

/**
 * The unit of the wire protocol between nodes. {@link FrameCodec} has its encoding.
 *
 * @param id the call's identifier; in a handshake, the sender's incarnation
 * @param context the sender's account; in a handshake, its {@link Peer} session; in a REPLY,
 *     MESSAGE or PROBE_REPLY, its {@link DeliveryTracker#getReceivedCounts}
 * @param name the request's class; in a handshake, the sender's node identifier and scope
 * @param payload row data. A frame that has any is charged, with its whole size.
 */
record Frame(
    Type type,
    long id,
    long context,
    int encodedPriority,
    String name,
    byte[] body,
    byte[] payload) {

  /** The length prefix, the fixed fields, and the lengths of name and body. */
  static final int HEADER_BYTES = 4 + 1 + 8 + 8 + 4 + 2 + 4;

  enum Type {
    /** From the acceptor, before anything else: the rest of the connection is TLS. */
    START_TLS,
    CHALLENGE,
    HELLO,
    WELCOME,
    /** The sender writes nothing further on this connection, because the session has another. */
    RETIRE,
    /** See {@link DeliveryTracker}. */
    PROBE,
    PROBE_REPLY,
    REQUEST,
    REPLY,
    FAILURE,
    /** A one-way message. */
    MESSAGE,
    /** In place of a reply: the request was not run, because of a {@code Deduplicator} miss. */
    RESEND
  }

  Frame(Type type, long id, byte[] body, byte[] payload) {
    this(type, id, 0, 0, "", body, payload);
  }

  Frame(Type type, long id) {
    this(type, id, Reply.NO_PAYLOAD, Reply.NO_PAYLOAD);
  }

  Frame(Type type, long id, long context) {
    this(type, id, context, 0, "", Reply.NO_PAYLOAD, Reply.NO_PAYLOAD);
  }

  boolean hasPayload() {
    return payload.length > 0;
  }

  /** Returns the encoded size, given that the name is ASCII. */
  long getWireBytes() {
    return (long) HEADER_BYTES + name.length() + body.length + payload.length;
  }
}
