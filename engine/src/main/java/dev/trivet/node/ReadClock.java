package dev.trivet.node;

import dev.trivet.io.message.MessageId;
import dev.trivet.io.message.Request;

/** Any node answers it on its event loop. */
@MessageId("node.read_clock")
public record ReadClock() implements Request<ReadClock.Reading> {
  /** {@code monotonicMicros} is comparable only between the readings of one incarnation. */
  public record Reading(long incarnation, long epochMicros, long monotonicMicros) {}
}
