/** Scans: splits, row group pruning, read-ahead, the buffer cache, filters and page decoding. */
package dev.trivet.storage.scan;
