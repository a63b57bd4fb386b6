package dev.trivet.expression;

import dev.trivet.columnar.DataType;
import dev.trivet.columnar.Vector;
import dev.trivet.columnar.VectorBuilder;
import dev.trivet.plan.Expression.Constant;
import java.time.ZoneId;

/** PostgreSQL's text input and output functions for one type. Thread-safe. */
@SuppressWarnings("DoNotCallSuggester") // The bodies follow in the next commit.
public record TextFormat(DataType type, ZoneId zone) {
  /** Parses the UTF-8 text from {@code start} up to {@code end} and appends the value. */
  public void parse(byte[] data, int start, int end, VectorBuilder builder) {
    throw Errors.createUnsupported("input");
  }

  public Constant parse(String text) {
    throw Errors.createUnsupported("input");
  }

  /** Returns the text of a non-NULL row. */
  public String format(Vector vector, int row) {
    throw Errors.createUnsupported("output");
  }

  /** Returns the UTF-8 text of a non-NULL row. */
  public byte[] formatBytes(Vector vector, int row) {
    throw Errors.createUnsupported("output");
  }
}
