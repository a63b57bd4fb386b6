/** A worker's part of backups: it copies sections to an object store, and loads rows from there. */
package dev.trivet.storage.backup;
