/** Sorts and encodes staged rows into data files, for loads and for compaction. */
package dev.trivet.storage.seal;
