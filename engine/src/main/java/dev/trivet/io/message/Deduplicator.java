package dev.trivet.io.message;

import static java.util.Objects.requireNonNull;

import dev.trivet.columnar.Bytes;
import dev.trivet.io.Digests;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.databind.BeanProperty;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.ValueSerializer;

/**
 * Replaces the large, immutable parts of requests by their digests, once they have been sent.
 *
 * <p>A plan's bucket maps grow with the worker count and go to every worker, which would make each
 * query cost the square of that count. A request marks such a component with {@link Writer} and
 * {@link Reader}. Each value is encoded as its digest, followed by its contents unless the sender
 * has sent those recently, to any peer. A receiver that lacks them does not run the handler, and
 * {@code RpcClient} sends the request again with all contents.
 */
public final class Deduplicator {
  /** The encoded size of the values that a receiver keeps; decoded, they take a few times more. */
  public static final int RECEIVER_CAPACITY_BYTES = 3 << 20;

  /** Less than a receiver's, so that a repetition is rare even with several senders. */
  public static final int SENDER_CAPACITY_BYTES = 2 << 20;

  private static final int DIGEST_BYTES = 32;

  /** The request refers to a value that this node has not received, or has evicted. */
  public static final class UnknownDigestException extends RuntimeException {
    private static final long serialVersionUID = 1;

    UnknownDigestException() {
      super("the request has a digest without contents", null, false, false);
    }
  }

  /** Serializes a marked component. Without a deduplicator, it includes all contents. */
  public static final class Writer extends ValueSerializer<Object> {
    @Override
    public void serialize(Object value, JsonGenerator output, SerializationContext context) {
      byte[] contents = Serialization.toBytes(value);
      byte[] encoded = Digests.createSha256().digest(contents);
      Deduplicator sent = (Deduplicator) context.getAttribute(Deduplicator.class);
      if (sent == null || sent.addValue(new Bytes(encoded), true, contents.length)) {
        encoded = Arrays.copyOf(encoded, DIGEST_BYTES + contents.length);
        System.arraycopy(contents, 0, encoded, DIGEST_BYTES, contents.length);
      }
      output.writeBinary(encoded);
    }
  }

  /** Deserializes a marked component. Requests with equal values get the same instance. */
  public static final class Reader extends ValueDeserializer<Object> {
    private final @Nullable JavaType type;

    public Reader() {
      this(null);
    }

    private Reader(@Nullable JavaType type) {
      this.type = type;
    }

    @Override
    public ValueDeserializer<?> createContextual(
        DeserializationContext context, BeanProperty property) {
      return new Reader(context.getContextualType());
    }

    @Override
    public Object deserialize(JsonParser input, DeserializationContext context) {
      byte[] encoded = input.getBinaryValue();
      Bytes digest = new Bytes(Arrays.copyOf(encoded, DIGEST_BYTES));
      Deduplicator received = (Deduplicator) context.getAttribute(Deduplicator.class);
      Object value = received == null ? null : received.findValue(digest);
      if (value != null) {
        return value;
      }
      if (encoded.length == DIGEST_BYTES) {
        throw new UnknownDigestException();
      }
      byte[] contents = Arrays.copyOfRange(encoded, DIGEST_BYTES, encoded.length);
      value = Serialization.fromBytes(contents, requireNonNull(type), null);
      if (received != null) {
        received.addValue(digest, value, contents.length);
      }
      return value;
    }
  }

  private record Entry(Object value, int encodedBytes) {}

  private final int capacityBytes;

  /** Ordered from the least to the most recently used. */
  private final SequencedMap<Bytes, Entry> entries = new LinkedHashMap<>(16, 0.75f, true);

  private long usedBytes;

  public Deduplicator(int capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  private synchronized @Nullable Object findValue(Bytes digest) {
    Entry entry = entries.get(digest);
    return entry == null ? null : entry.value;
  }

  /** Returns whether {@code digest} is new. */
  private synchronized boolean addValue(Bytes digest, Object value, int encodedBytes) {
    if (entries.put(digest, new Entry(value, encodedBytes)) != null) {
      return false;
    }
    usedBytes += encodedBytes;
    while (usedBytes > capacityBytes) {
      usedBytes -= entries.pollFirstEntry().getValue().encodedBytes;
    }
    return true;
  }
}
