package dev.trivet.plan;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;

/** A scalar function or an operator. */
public sealed interface ScalarFunction permits Intrinsic, ScalarFunction.Opaque {
  /** A function that only the registry of overloads knows. No {@link Intrinsic} has its name. */
  record Opaque(String name) implements ScalarFunction {
    @Override
    public String toString() {
      return name;
    }
  }

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  static ScalarFunction of(String name) {
    Intrinsic intrinsic = Intrinsic.BY_NAME.get(name);
    return intrinsic == null ? new Opaque(name) : intrinsic;
  }

  /** Returns the lower-case SQL name, or the operator's symbol. */
  @JsonValue
  @Override
  String toString();
}
