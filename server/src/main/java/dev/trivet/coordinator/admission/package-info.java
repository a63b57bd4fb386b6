/**
 * Cluster-wide admission and ranking of queries.
 *
 * <p>Each coordinator reports all of its queries to all coordinators, on every change and as a
 * lease renewal, so each holds the whole {@link AdmissionTable} and a new leader starts informed.
 * Only the leader's reply admits a query or changes its rank. Nothing is logged: the workers'
 * memory pools are the hard limit, so a reservation that a partition hides costs spills, not
 * answers.
 */
package dev.trivet.coordinator.admission;
