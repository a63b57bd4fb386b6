package dev.trivet.plan;

/** One key of an ordering. */
public record SortKey(Column column, boolean descending, boolean nullsFirst) {}
