package dev.trivet.expression.function;

import static java.lang.foreign.ValueLayout.JAVA_DOUBLE;

import dev.trivet.columnar.KeyHasher;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.Arrays;
import java.util.List;
import java.util.Random;

/**
 * The transcendental functions of the C library. PostgreSQL calls them too, and Java's differ from
 * them in the last bit, as in {@code exp(1)}.
 *
 * <p>Two C libraries can differ in the same way, which would split a group or lose a join match. So
 * a call carries a fingerprint of the coordinator's results, and a node with another one refuses
 * it.
 */
@SuppressWarnings({"restricted", "ImmutableEnumChecker"})
public enum MathLibrary {
  CBRT("cbrt", 1, "cbrt ||/"),
  EXP("exp", 1, "exp"),
  LOG("log", 1, "ln"),
  LOG10("log10", 1, "log log10"),
  POW("pow", 2, "^ power pow"),
  SIN("sin", 1, "sin"),
  COS("cos", 1, "cos"),
  TAN("tan", 1, "tan cot"),
  ASIN("asin", 1, "asin"),
  ACOS("acos", 1, "acos"),
  ATAN("atan", 1, "atan"),
  ATAN2("atan2", 2, "atan2"),
  SINH("sinh", 1, "sinh"),
  COSH("cosh", 1, "cosh"),
  TANH("tanh", 1, "tanh");

  private static final int PROBE_COUNT = 1 << 16;
  private static final MethodHandle UNARY_CALL =
      linkCall(FunctionDescriptor.of(JAVA_DOUBLE, JAVA_DOUBLE));
  private static final MethodHandle BINARY_CALL =
      linkCall(FunctionDescriptor.of(JAVA_DOUBLE, JAVA_DOUBLE, JAVA_DOUBLE));

  private final String symbol;
  private final int argumentCount;
  private final List<String> sqlNames;
  private final MemorySegment address;

  /** Zero until first needed. Threads that race compute the same value. */
  private volatile long fingerprint;

  MathLibrary(String symbol, int argumentCount, String sqlNames) {
    this.symbol = symbol;
    this.argumentCount = argumentCount;
    this.sqlNames = List.of(sqlNames.split(" ", -1));
    address = Linker.nativeLinker().defaultLookup().findOrThrow(symbol);
  }

  public static MathLibrary findBySqlName(String name) {
    return Arrays.stream(values())
        .filter(function -> function.sqlNames.contains(name))
        .findFirst()
        .orElseThrow();
  }

  /** A function of one argument ignores {@code second}. */
  private double apply(double first, double second) {
    try {
      return argumentCount == 1
          ? (double) UNARY_CALL.invokeExact(address, first)
          : (double) BINARY_CALL.invokeExact(address, first, second);
    } catch (Throwable e) {
      throw new IllegalStateException("the C function " + symbol + " failed", e);
    }
  }

  /** Applies the function to a resolved call's arguments, of which the last is a fingerprint. */
  double applyToRow(Arguments row) {
    if (row.getLong(argumentCount) != getFingerprint()) {
      throw new TrivetException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "the C libraries of two nodes round %s differently; run all nodes on one operating system release and processor architecture"
              .formatted(symbol));
    }
    return apply(row.getDouble(0), row.getDouble(argumentCount - 1));
  }

  /** Returns a hash of the results for fixed arguments from 0 to 32. */
  public long getFingerprint() {
    long hash = fingerprint;
    if (hash == 0) {
      Random random = new Random(0);
      for (int index = 0; index < PROBE_COUNT; index++) {
        double result =
            apply(Math.scalb(random.nextDouble(), index % 8 - 2), random.nextDouble() * 32);
        hash = KeyHasher.mix(hash + Double.doubleToLongBits(result));
      }
      fingerprint = hash;
    }
    return hash;
  }

  private static MethodHandle linkCall(FunctionDescriptor descriptor) {
    return Linker.nativeLinker().downcallHandle(descriptor, Linker.Option.critical(false));
  }
}
