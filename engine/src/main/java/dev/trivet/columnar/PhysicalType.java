package dev.trivet.columnar;

/**
 * How vectors, constants, packed rows and files hold the values of a type. {@link
 * DataType#getPhysicalType} alone decides it, and {@link DataType.Kind} gives each value's layout.
 */
public enum PhysicalType {
  /** One 64-bit word, in a {@link LongVector}. */
  LONG,
  /** A byte string, in a {@link ByteStringVector}. */
  BYTES
}
