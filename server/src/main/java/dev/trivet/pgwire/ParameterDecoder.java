package dev.trivet.pgwire;

import dev.trivet.columnar.TrivetException;
import dev.trivet.copy.ValueCodec;
import dev.trivet.execution.MemoryReservation;
import dev.trivet.expression.text.TextFormat;
import dev.trivet.pgcatalog.ParameterType;
import dev.trivet.plan.Expression.Constant;
import dev.trivet.session.SessionMemory;
import java.time.ZoneId;
import org.jspecify.annotations.Nullable;

/** Decodes the value of parameter {@code $number} of a Bind message. */
record ParameterDecoder(int number, ZoneId zone, SessionMemory memory) {
  /** The encoded elements are in a builder that doubles, and in its copy. */
  private static final long BYTES_PER_ARRAY_BYTE = 8;

  Constant decode(ParameterType type, boolean binary, byte @Nullable [] data) {
    if (data == null) {
      return Constant.ofNull(type.getDataType());
    }
    try (MemoryReservation _ =
        memory.reserveBytes(type.array() ? BYTES_PER_ARRAY_BYTE * data.length : 0, "an array")) {
      return new ValueCodec(new TextFormat(type.getDataType(), zone), binary).read(data);
    } catch (TrivetException error) {
      throw new TrivetException(
          error.getSqlState(), "parameter $" + number + ": " + error.getMessage(), error);
    }
  }
}
