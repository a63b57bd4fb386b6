package dev.trivet.execution.join;

import java.util.Arrays;

/** Sorts a batch of reads by page, so that each page is read by a loop without an indirection. */
final class PageSorter {
  /** Page {@code p} has the sorted reads from {@code ends[p - 1]} up to {@code ends[p]}. */
  final int[] ends;

  int[] sortedOffsets = new int[0];

  /** Each read's index among the sorted ones. */
  int[] positions = new int[0];

  PageSorter(int pageCount) {
    ends = new int[pageCount];
  }

  void sortReads(int[] pages, int[] offsets, int count) {
    if (positions.length < count) {
      positions = new int[offsets.length];
      sortedOffsets = new int[offsets.length];
    }
    Arrays.fill(ends, 0);
    for (int i = 0; i < count; i++) {
      positions[i] = ++ends[pages[i]];
    }
    for (int page = 1; page < ends.length; page++) {
      ends[page] += ends[page - 1];
    }
    for (int i = 0; i < count; i++) {
      int position = ends[pages[i]] - positions[i];
      positions[i] = position;
      sortedOffsets[position] = offsets[i];
    }
  }
}
