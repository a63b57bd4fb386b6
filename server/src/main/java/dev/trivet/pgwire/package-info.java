/**
 * Version 3.0 of the PostgreSQL wire protocol. Depends on {@code session} and the packages below
 * it.
 *
 * <p>Netty's event loop decodes a connection's messages ({@code MessageDecoder}) into a bounded
 * queue ({@code MessageQueue}). One virtual thread per connection takes them, logs the client in
 * ({@code Handshake}), runs the protocol's state machine ({@code Connection}) and replies through a
 * {@code MessageWriter}. That thread never blocks on the socket itself, so the interrupt that
 * cancels a statement neither closes the connection nor tears a message, and a disconnect is
 * noticed while a statement runs.
 */
package dev.trivet.pgwire;
