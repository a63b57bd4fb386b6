/**
 * What workers and coordinators share as processes: configuration, identity on disk, and the
 * control messages between them. Depends on {@code columnar}, {@code io} and {@code storage}.
 *
 * <p>A node id is permanent. Every process start has a new incarnation, so a restarted node never
 * passes for its predecessor.
 */
package dev.trivet.node;
