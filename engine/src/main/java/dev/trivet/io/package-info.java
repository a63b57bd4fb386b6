/**
 * Clocks, disks, links and RPC: the only way to a file or a peer, so that throttles, byte counters
 * and injected faults cover everything. Depends on {@code columnar} for its exception type.
 *
 * <p>A {@link dev.trivet.io.TokenBucket} models a device as a queue that is served in virtual time.
 * A {@link dev.trivet.io.Disk} has one, and a {@link dev.trivet.io.Link} has one per direction. An
 * {@link dev.trivet.io.IoAccount} attributes the work to a query or load and orders its requests.
 *
 * <p>The {@link dev.trivet.io.Transport} throttles a payload before it enters the socket and after
 * it leaves it. Sockets are always read, so control messages never wait behind throttled data.
 */
package dev.trivet.io;
