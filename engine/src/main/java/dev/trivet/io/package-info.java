/**
 * Clocks, disks, links and RPC: the only way to a file or a peer, so that throttles, byte counters
 * and injected faults cover everything. Depends on {@code columnar} for its exception type.
 *
 * <p>Each disk has a {@link dev.trivet.io.disk.DiskQueue} and each socket a {@link
 * dev.trivet.io.network.SendQueue}, whether or not a throttle slows the device. An {@link
 * dev.trivet.io.IoAccount} attributes the work to a query or load and orders its requests.
 *
 * <p>The {@link dev.trivet.io.network.Transport} throttles a payload before it enters the socket
 * and after it leaves it. Sockets are always read, so control messages never wait behind throttled
 * data.
 */
package dev.trivet.io;
