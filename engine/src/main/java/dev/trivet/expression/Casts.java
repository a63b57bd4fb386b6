package dev.trivet.expression;

import dev.trivet.columnar.DataType;
import dev.trivet.plan.Expression;
import java.time.ZoneId;
import java.util.List;

/** Resolves conversions between types. */
@SuppressWarnings("DoNotCallSuggester") // The bodies follow in the next commit.
public final class Casts {
  private Casts() {}

  public static Expression castExplicitly(Expression argument, DataType type, ZoneId zone) {
    throw Errors.createUnsupported("CAST");
  }

  public static Expression castForAssignment(
      Expression argument, DataType type, String columnName, ZoneId zone) {
    throw Errors.createUnsupported("CAST");
  }

  public static Expression castImplicitly(Expression argument, DataType type, ZoneId zone) {
    throw Errors.createUnsupported("CAST");
  }

  public static Expression castToBoolean(Expression argument, String construct) {
    throw Errors.createUnsupported("CAST");
  }

  public static boolean isImplicit(DataType source, DataType target) {
    return false;
  }

  public static DataType findCommonType(String construct, List<? extends Expression> expressions) {
    throw Errors.createUnsupported("CAST");
  }
}
