package dev.trivet.columnar;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import org.jspecify.annotations.Nullable;

/**
 * What code needs to know about an error beyond its SQLSTATE. It travels between nodes with the
 * error, so no code reads a message.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, include = JsonTypeInfo.As.WRAPPER_ARRAY)
public sealed interface ErrorDetail {
  /** One worker does not store a section that it was asked for. */
  record MissingSection() implements ErrorDetail {}

  /**
   * Every replica that a scan could ask has answered, and has a section missing or damaged.
   *
   * @param isMissingEverywhere whether each answer was a {@link MissingSection}
   */
  record UnreadableSection(long loadId, int bucket, boolean isMissingEverywhere)
      implements ErrorDetail {}

  /** A query needs a section from a replica that it cannot reach. */
  record UnavailableSection() implements ErrorDetail {}

  /**
   * A row violates a constraint.
   *
   * @param rowDescription the key or the row; null if the user may not read the table
   */
  record ConstraintViolation(
      String schemaName, String tableName, String constraintName, @Nullable String rowDescription)
      implements ErrorDetail {}

  /** A plan has found that it needs a part which it was built without. */
  record PlanDemand(Part part, int key) implements ErrorDetail {
    /** What {@link #key} identifies within its statement. */
    public enum Part {
      /** A non-repeatable shared input, which must be evaluated. */
      SHARED_INPUT,
      /** An operand of a join condition, whose errors must be carried through the join. */
      FAILING_OPERAND
    }
  }
}
