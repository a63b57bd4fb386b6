package dev.trivet.sql.binder;

import dev.trivet.expression.Casts;
import dev.trivet.io.cpu.TimeSlice;
import dev.trivet.plan.Expression;
import dev.trivet.sql.ast.Query;
import dev.trivet.sql.ast.QueryBody.SelectBlock;
import dev.trivet.sql.ast.SqlExpression;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The settings as each part of one statement sees them. A read is bound as a constant, but only the
 * bound statement shows which calls of {@code set_config} precede it. So a statement with such a
 * call is bound repeatedly, each time with the values that the previous binding has derived.
 */
final class StatementSettings {
  private static final String TIME_ZONE = "timezone";
  private static final int MAX_TRIAL_COUNT = 8;

  private final SessionContext session;
  private final SettingAccesses accesses = new SettingAccesses();
  private final Map<String, List<SettingAccess>> accessesByName = new HashMap<>();
  private final Map<String, String> lastAssignedValues = new HashMap<>();

  /** For each assigned setting, the values of its accesses in the order of their binding. */
  private Map<String, List<String>> derivedValues = Map.of();

  /** The outermost block, if it calls {@code set_config}. */
  private @Nullable SelectBlock assigningBlock;

  /** The most result rows for which each read has only one value. */
  private long maxRowCount = Long.MAX_VALUE;

  StatementSettings(SessionContext session) {
    this.session = session;
  }

  SettingAccesses getAccesses() {
    return accesses;
  }

  /** Compares identities, because a view's block can equal the statement's. */
  @SuppressWarnings("ReferenceEquality")
  boolean isAssigningBlock(SelectBlock block) {
    return block == assigningBlock;
  }

  /** Derives the value of each read of {@code query}, before {@code context} binds it. */
  void prepareBinding(Query query, BindContext context) {
    if (!(query.body() instanceof SelectBlock block) || !hasAssignment(block)) {
      return;
    }
    assigningBlock = block;
    if (!context.getParameters().hasValues()) {
      return;
    }
    for (int trialCount = 0; trialCount < MAX_TRIAL_COUNT; trialCount++) {
      BindContext binding = context.createRebinding(false);
      StatementSettings trial = binding.getSettings();
      trial.assigningBlock = block;
      trial.derivedValues = derivedValues;
      new QueryBinder(binding).bindQuery(query, Scope.EMPTY);
      derivedValues = trial.deriveValues();
      if (derivedValues.equals(trial.derivedValues)) {
        boolean discardsRows =
            !block.from().isEmpty()
                && (block.distinct() || !block.distinctOn().isEmpty() || query.offset() != null);
        session.limitAssigningRows(trial.maxRowCount == 1 && discardsRows ? 0 : trial.maxRowCount);
        return;
      }
    }
    session.limitAssigningRows(0);
  }

  void addAssignment(String name, String value) {
    String key = name.toLowerCase(Locale.ROOT);
    lastAssignedValues.put(key, value);
    addAccess(new SettingAccess(key, value, true, null));
  }

  /** Returns the value for this read of a setting that has {@code sessionValue} beforehand. */
  String readSetting(String name, String sessionValue) {
    if (assigningBlock == null) {
      return sessionValue;
    }
    String key = name.toLowerCase(Locale.ROOT);
    List<String> values = derivedValues.getOrDefault(key, List.of());
    int index = accessesByName.getOrDefault(key, List.of()).size();
    String value = sessionValue;
    if (index < values.size()) {
      value = values.get(index);
    } else if (assigningBlock.groupingSets().isEmpty()
        && !assigningBlock.distinct()
        && assigningBlock.distinctOn().isEmpty()) {
      // In other blocks, this estimate could keep an item from matching its key.
      value = lastAssignedValues.getOrDefault(key, sessionValue);
    }
    addAccess(new SettingAccess(key, value, false, null));
    return value;
  }

  /** Applies {@code resolver} to the time zone. Literals keep the zone before the statement. */
  Expression resolveInZone(ZoneId sessionZone, Function<ZoneId, Expression> resolver) {
    Expression result = resolver.apply(sessionZone);
    List<String> zoneNames = derivedValues.get(TIME_ZONE);
    if (zoneNames == null) {
      return result;
    }
    Function<String, Expression> resolveByName =
        name ->
            Casts.parseLiteralsIn(
                Casts.getLiteralZone(sessionZone),
                () -> resolver.apply(session.parseTimeZone(name)));
    return zoneNames.stream().distinct().map(resolveByName).allMatch(result::equals)
        ? result
        : resolveByName.apply(readSetting(TIME_ZONE, getSessionValue(TIME_ZONE)));
  }

  private void addAccess(SettingAccess access) {
    accesses.addAccess(access);
    accessesByName.computeIfAbsent(access.name, _ -> new ArrayList<>()).add(access);
  }

  /** Evaluates the accesses stage by stage, for two rows. */
  private Map<String, List<String>> deriveValues() {
    Map<String, String> settings = new HashMap<>();
    lastAssignedValues.keySet().forEach(name -> settings.put(name, getSessionValue(name)));
    Map<SettingAccess, String> readValues = new HashMap<>();
    for (SettingAccess.Stage stage : SettingAccess.Stage.values()) {
      for (int rowIndex = 0; rowIndex < 2; rowIndex++) {
        for (SettingAccess access : accesses.getEvaluatedAccesses()) {
          TimeSlice.checkpoint();
          String value = settings.get(access.name);
          if (access.stage != stage || value == null || (rowIndex > 0 && access.isUncorrelated)) {
            continue;
          }
          if (access.isAssignment) {
            settings.put(access.name, access.value);
          } else if (!readValues.computeIfAbsent(access.origin, _ -> value).equals(value)) {
            // One group can have several rows.
            maxRowCount =
                Math.min(maxRowCount, stage == SettingAccess.Stage.GROUPING_KEY ? 0 : rowIndex);
          }
        }
      }
    }
    Map<String, List<String>> values = new HashMap<>();
    for (String name : settings.keySet()) {
      values.put(
          name,
          accessesByName.getOrDefault(name, List.of()).stream()
              .map(access -> readValues.getOrDefault(access, access.value))
              .toList());
    }
    return values;
  }

  private String getSessionValue(String name) {
    return session.findSetting(name).orElseThrow();
  }

  private static boolean hasAssignment(SelectBlock block) {
    return block.items().stream()
        .anyMatch(
            item ->
                item.expression() instanceof SqlExpression.FunctionCall call
                    && call.name().equals("set_config"));
  }
}
