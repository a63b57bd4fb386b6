package dev.trivet.storage.scan;

import dev.trivet.storage.format.RowGroupIndex;
import dev.trivet.storage.format.SectionIndex;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The row groups of local sections, for scans that each read a small part of the same sections. A
 * row group parses its columns on first use, and threads that race for one get equal results.
 */
public final class ParsedIndexes {
  private final Map<SectionIndex, List<RowGroupIndex>> rowGroupsByIndex = new ConcurrentHashMap<>();

  List<RowGroupIndex> readRowGroups(SectionIndex index) {
    return rowGroupsByIndex.computeIfAbsent(index, SectionIndex::readRowGroups);
  }
}
