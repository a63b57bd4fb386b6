package dev.trivet.io.network;

import dev.trivet.io.message.MessageId;

/** Reads the {@link MessageId} of a request class. */
final class MessageIds {
  private MessageIds() {}

  static String getId(Class<?> requestClass) {
    MessageId id = requestClass.getAnnotation(MessageId.class);
    if (id == null) {
      throw new IllegalArgumentException(requestClass.getName() + " has no @MessageId");
    }
    return id.value();
  }
}
