package dev.trivet.expression.function;

import dev.trivet.columnar.DataType;
import dev.trivet.expression.datetime.IntervalQualifier;
import dev.trivet.expression.value.CharacterType;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expression.Call;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;

/** The overloads of all functions and operators that {@code RowEvaluator} runs. */
public final class FunctionRegistry {
  /** The functions that implement casts, operators and clauses. A statement cannot name them. */
  public static final Set<String> INTERNAL_NAMES =
      Set.of(
          "array_subscript",
          "check_scale",
          "convert_from_char",
          "convert_to_char",
          "convert_to_name",
          "convert_to_oid",
          "digest_row",
          "format_text",
          "is_null",
          "parse_text",
          "require_object",
          "similar_to",
          ArrayFunctions.CONSTRUCTOR,
          IntervalQualifier.FUNCTION,
          SampleFunction.NAME,
          SaturatingDateCasts.TIMESTAMP_FUNCTION,
          SaturatingDateCasts.TIMESTAMPTZ_FUNCTION);

  private static final FunctionRegistry INSTANCE = createRegistry();

  private final Map<String, List<Overload>> overloads = new HashMap<>();

  private FunctionRegistry() {}

  private static FunctionRegistry createRegistry() {
    FunctionRegistry registry = new FunctionRegistry();
    ConditionalFunctions.register(registry);
    SampleFunction.register(registry);
    IntegerFunctions.register(registry);
    DecimalFunctions.register(registry);
    FloatFunctions.register(registry);
    StringFunctions.register(registry);
    PatternFunctions.register(registry);
    DateTimeFunctions.register(registry);
    SaturatingDateCasts.register(registry);
    TimeFunctions.register(registry);
    UuidFunctions.register(registry);
    ArrayFunctions.register(registry);
    SystemTypeFunctions.register(registry);
    FormattingFunctions.register(registry);
    RowDigestFunction.register(registry);
    return registry;
  }

  /** Returns whether {@code name} has a variant for each {@link CharacterType}. */
  public static boolean dependsOnCharacterType(String name) {
    return INSTANCE.overloads.containsKey(CharacterType.ASCII.qualifyFunction(name));
  }

  /** Returns the names without those of variants. */
  public static Set<String> listNames() {
    return INSTANCE.overloads.keySet().stream()
        .map(CharacterType::getBaseFunction)
        .collect(Collectors.toUnmodifiableSet());
  }

  public static List<Overload> getOverloads(String name) {
    return INSTANCE.overloads.getOrDefault(name, List.of());
  }

  public static Optional<Overload> findOverload(Call call) {
    return getOverloads(call.function()).stream()
        .filter(overload -> overload.matchesResolved(call.arguments()))
        .findFirst();
  }

  public static Implementation findImplementation(Call call) {
    return findOverload(call)
        .orElseThrow(() -> new IllegalArgumentException("no overload matches " + call))
        .implementation();
  }

  /** Starts an overload of each of the space-separated {@code names}. */
  Definition define(String names, DataType resultType, DataType... parameters) {
    return new Definition(names, resultType, List.of(parameters));
  }

  /** Collects an overload's properties. The methods named {@code compute...} register it. */
  final class Definition {
    private final String names;
    private final List<DataType> parameters;
    private final Set<Overload.Trait> traits = new HashSet<>();
    private Function<List<Expression>, DataType> resultType;
    private int optionalCount;
    private boolean strict = true;

    private Definition(String names, DataType fixedResultType, List<DataType> parameters) {
      this.names = names;
      this.parameters = parameters;
      resultType = _ -> fixedResultType;
    }

    Definition withTraits(Overload.Trait... newTraits) {
      traits.addAll(List.of(newTraits));
      return this;
    }

    /** Lets a call omit up to {@code count} trailing arguments. */
    Definition withOptional(int count) {
      optionalCount = count;
      return this;
    }

    Definition withResultType(Function<List<Expression>, DataType> function) {
      resultType = function;
      return this;
    }

    Definition acceptNulls() {
      strict = false;
      return this;
    }

    void computeLong(ToLongFunction<Arguments> function) {
      computeRow(Implementation.ofLong(function).body());
    }

    void computeBoolean(Predicate<Arguments> function) {
      computeLong(row -> function.test(row) ? 1 : 0);
    }

    void computeDouble(ToDoubleFunction<Arguments> function) {
      computeRow(Implementation.ofDouble(function).body());
    }

    void computeObject(Implementation.ObjectFunction function) {
      computeRow(Implementation.ofObject(function).body());
    }

    void computeRow(Implementation.Body body) {
      for (int omitted = 0; omitted <= optionalCount; omitted++) {
        Overload overload =
            new Overload(
                parameters.subList(0, parameters.size() - omitted),
                traits,
                resultType,
                new Implementation(strict, body));
        for (String name : names.split(" ", -1)) {
          overloads.computeIfAbsent(name, _ -> new ArrayList<>()).add(overload);
        }
      }
    }
  }
}
