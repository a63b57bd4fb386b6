/** Measures the transfer of large results to a client, beside PostgreSQL. */
package dev.trivet.benchmark.transfer;
