/**
 * Transactions and their loads. Depends on {@code catalog}, {@code coordinator.membership} and the
 * engine's packages.
 *
 * <p>A load takes four steps: a catalog entry registers it as running, which keeps the collector
 * away from its files; writers send its rows to both replicas; the replicas seal and sync them; and
 * the transaction's one entry makes it visible. Only then is the client told.
 */
package dev.trivet.coordinator.transaction;
