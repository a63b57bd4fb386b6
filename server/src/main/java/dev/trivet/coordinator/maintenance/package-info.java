/**
 * The catalog leader's background work: placement, repair, collection and compaction. Depends on
 * {@code catalog}, {@code coordinator.membership}, {@code coordinator.transaction} and the engine.
 *
 * <p>It keeps no durable state of its own. Each round compares a linearizable snapshot with what
 * the workers report to store, and removes the difference, so one mechanism covers a lost worker,
 * an old or empty disk, a failed disk and a corrupt section, and a new leader simply carries on.
 */
package dev.trivet.coordinator.maintenance;
