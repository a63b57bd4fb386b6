/**
 * Remote lookups: a join whose probe rows stay on their task, while its build side is partitioned.
 *
 * <p>Each lane's {@link dev.trivet.execution.remote.LookupSender} holds packed probe rows for each
 * owner of a build partition, and sends it only their keys. A {@link
 * dev.trivet.execution.remote.LookupServer} reads its table, and replies with one bit-packed
 * payload for each key. The sender completes the join of an owner's rows when that reply arrives.
 *
 * <p>journal/remote-lookups.md has the arithmetic.
 */
package dev.trivet.execution.remote;
