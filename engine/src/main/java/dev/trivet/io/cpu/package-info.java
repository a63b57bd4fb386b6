/**
 * The CPU of a node: its measured speed, its affinity, and the time slices by which virtual threads
 * share cores in priority order.
 */
package dev.trivet.io.cpu;
