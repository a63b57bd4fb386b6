/**
 * The one hash join, for every join type, and its runtime filters.
 *
 * <p>On each lane, a {@link dev.trivet.execution.join.JoinBuilder} packs build rows into words
 * whose low bits hold the row's key code. The lanes then build one table together ({@link
 * dev.trivet.execution.join.TableBuilder}), in which a small bitmap locates most rows. Unique keys
 * without string payloads get a smaller {@link dev.trivet.execution.join.CellTable} instead.
 *
 * <p>When memory runs out, the builder evicts hash partitions to disk. {@link
 * dev.trivet.execution.join.ProbeGroup} spills their probe rows and joins each pair afterwards,
 * partitioning again as needed. A partition that does not shrink, such as one hot key, is joined a
 * memory-sized piece at a time.
 */
package dev.trivet.execution.join;
