/**
 * Decides which task runs which split, and when its output counts. These are state machines without
 * a clock, a thread or a socket: the caller passes the time, serializes its calls and carries the
 * messages. The executor and the seeded simulation thus run the same code.
 */
package dev.trivet.execution.schedule;
