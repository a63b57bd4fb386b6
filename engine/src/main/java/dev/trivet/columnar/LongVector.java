package dev.trivet.columnar;

import org.jspecify.annotations.Nullable;

/** Values of any type for which {@link DataType#isLong} holds. */
public record LongVector(long[] values, boolean @Nullable [] nulls) implements Vector {}
