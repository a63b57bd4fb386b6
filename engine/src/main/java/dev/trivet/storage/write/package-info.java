/**
 * The data path of loads and compaction: partitioning, staging on both replicas, sorting and
 * sealing.
 */
package dev.trivet.storage.write;
