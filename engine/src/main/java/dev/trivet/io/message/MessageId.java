package dev.trivet.io.message;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * The id by which a {@link Request} is dispatched, such as {@code storage.seal_load}. It is part of
 * the protocol, and stays the same when the class is renamed or moved.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.TYPE)
public @interface MessageId {
  String value();
}
