/**
 * A black-box check of docs/guarantees.md. Clients load and query over JDBC while a seeded schedule
 * of faults strikes a {@code FaultTarget}. Every request, reply and fault goes into a {@code
 * History}, and {@code HistoryChecker}, a pure function of it, tests each promise.
 *
 * <p>A load's rows follow from its number, and join only with rows of the same load. So an answer
 * with a row count and a checksum per load identifies the snapshot and any wrong row.
 *
 * <p>May depend on {@code cluster}, {@code loader} and the nodes' control messages.
 */
package dev.trivet.benchmark.faults;
