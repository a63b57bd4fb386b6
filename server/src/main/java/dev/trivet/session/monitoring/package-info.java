/**
 * The records of running and finished queries, and the system tables that show them and the
 * workers.
 */
package dev.trivet.session.monitoring;
