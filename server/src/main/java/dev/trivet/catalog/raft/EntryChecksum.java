package dev.trivet.catalog.raft;

import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.jspecify.annotations.Nullable;

/**
 * Identifies a log entry across histories, because each {@link CatalogEntry} has a random id.
 *
 * @param checksum null for the entry with which Ratis starts a term
 */
record EntryChecksum(long term, long index, @Nullable Integer checksum) {
  /** Throws if a later release has written {@code entry}. */
  static EntryChecksum of(LogEntryProto entry) {
    return new EntryChecksum(
        entry.getTerm(),
        entry.getIndex(),
        entry.hasStateMachineLogEntry() ? StoredFormat.readChecksum(entry) : null);
  }

  TermIndex getTermIndex() {
    return TermIndex.valueOf(term, index);
  }

  boolean changesCatalog() {
    return checksum != null;
  }
}
