/**
 * Writes a query's result as Parquet files to an object store. Writers only upload; the coordinator
 * publishes the uploads of the one attempt that succeeded.
 */
package dev.trivet.export;
