package dev.trivet.expression.function;

import dev.trivet.columnar.BytesVectorBuilder;
import dev.trivet.columnar.DataType;
import java.nio.ByteBuffer;
import java.util.UUID;

/** The functions of UUID. */
final class UuidFunctions {
  private UuidFunctions() {}

  static void register(FunctionRegistry registry) {
    registry
        .define("gen_random_uuid", DataType.UUID)
        .withTraits(Overload.Trait.INFALLIBLE)
        .computeRow((_, _, output) -> ((BytesVectorBuilder) output).append(generateUuid()));
  }

  /** Returns a version 4 UUID from a cryptographically strong generator, as PostgreSQL does. */
  private static byte[] generateUuid() {
    UUID value = UUID.randomUUID();
    return ByteBuffer.allocate(DataType.UUID_BYTES)
        .putLong(value.getMostSignificantBits())
        .putLong(value.getLeastSignificantBits())
        .array();
  }
}
