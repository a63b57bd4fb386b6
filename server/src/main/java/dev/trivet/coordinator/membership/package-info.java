/**
 * Each coordinator's own view of the workers, from their heartbeats. It needs no quorum. Depends on
 * the engine's packages and on {@code catalog}.
 */
package dev.trivet.coordinator.membership;
