package dev.trivet.sql.binder;

import dev.trivet.columnar.DataType;

/**
 * The type that a client sees of a result column of a catalog query, whose values are text.
 *
 * @param isVector whether it is {@code int2vector}, and not an array of {@code elementType}
 */
public record ArrayType(DataType elementType, boolean isVector) {}
