/** Table scans: pruning, read-ahead, the buffer cache, decoding and filters. */
package dev.trivet.storage.scan;
