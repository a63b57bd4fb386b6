package dev.trivet.columnar.encoding;

import dev.trivet.columnar.Vector;

/** A page as {@code count} runs of equal values. */
public record PageRuns(int count, Vector values, long[] lengths) {}
