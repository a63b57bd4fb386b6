/**
 * Moves rows between the tasks of a fragment. Depends on {@code columnar}, {@code io} and {@code
 * plan}.
 *
 * <p>Rows travel as blocks of packed rows ({@link dev.trivet.exchange.BlockWriter}). A message
 * costs far more CPU than its bytes, so the design minimizes messages:
 *
 * <ul>
 *   <li>Blocks are as large as the node's {@link dev.trivet.exchange.BufferBudget} allows.
 *   <li>Credits ride on data that flows the other way ({@link dev.trivet.exchange.Messenger}).
 *   <li>A {@link dev.trivet.exchange.PartitionedExchange} ends by summing message counts over a
 *       tree, with 2N messages in place of N squared end markers.
 *   <li>Its small blocks take two hops over a {@link dev.trivet.exchange.WorkerGrid}, in shared
 *       messages.
 *   <li>A {@link dev.trivet.exchange.BroadcastExchange} relays encoded blocks over a tree or an
 *       all-gather graph, so that no link sends N copies.
 * </ul>
 *
 * <p>Every stream has credits of its own and sockets are always read, so a full exchange delays
 * only its own senders, and backpressure cannot form a cycle across exchanges. The protocol counts
 * messages and assumes no order among them.
 */
package dev.trivet.exchange;
