package dev.trivet.exchange;

/**
 * A worker's exchange memory.
 *
 * @param blocks for the blocks that senders are filling
 * @param windows for messages, from their sending until their receiver reads them
 */
record Budgets(BufferBudget blocks, BufferBudget windows) {}
