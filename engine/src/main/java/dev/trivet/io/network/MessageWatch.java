package dev.trivet.io.network;

/** Ends a {@link Transport#watchMessages} registration. Closing it again has no effect. */
public interface MessageWatch extends AutoCloseable {
  @Override
  void close();
}
