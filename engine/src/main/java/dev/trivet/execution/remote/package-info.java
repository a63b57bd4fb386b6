/**
 * Remote lookups: a join whose probe rows stay on their task, while its build side is partitioned.
 *
 * <p>Each lane's {@link dev.trivet.execution.remote.LookupSender} packs probe rows into a window,
 * and sends each owner of a build partition the window's keys for it. A {@link
 * dev.trivet.execution.remote.LookupServer} probes its table, and replies with one bit-packed
 * payload for each key. The window's rows then leave in the order in which they came.
 *
 * <p>journal/remote-lookups.md has the arithmetic.
 */
package dev.trivet.execution.remote;
