package dev.trivet.node;

import dev.trivet.io.message.MessageId;
import dev.trivet.io.message.Request;

/** Any node answers it on its event loop, with its microseconds since 1970-01-01 UTC. */
@MessageId("node.read_clock")
public record ReadClock() implements Request<Long> {}
