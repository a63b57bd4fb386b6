package dev.trivet.optimizer.rewrite;

import dev.trivet.columnar.DataType;
import dev.trivet.expression.datetime.DateField;
import dev.trivet.expression.datetime.TimeZones;
import dev.trivet.expression.text.DateTemplate;
import dev.trivet.plan.Column;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expression.Call;
import dev.trivet.plan.Expression.Cast;
import dev.trivet.plan.Expression.Constant;
import dev.trivet.plan.Expressions;
import java.time.ZoneOffset;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Recognizes the expressions that read only the calendar day of a timestamp. */
final class CalendarFunctions {
  private static final Constant UTC = TimeZones.toConstant(ZoneOffset.UTC);

  /** The keywords of {@code to_char} that print a part of the date. Literal text has none. */
  private static final Pattern DATE_KEYWORD =
      Pattern.compile("|Y{1,4}|IY{0,3}|IW|ID|IDDD|MONTH|MON|MM|DAY|DY|D{1,3}|WW?|CC|J|Q|RM");

  private CalendarFunctions() {}

  /**
   * Returns the time zone in which the day of the timestamp {@code column} decides the value of
   * {@code expression}, or null if there is none. It is UTC for a timestamp without a time zone.
   */
  static @Nullable Expression findDayZone(Expression expression, Column column) {
    Set<Expression> zones = new HashSet<>();
    return collectZones(expression, column, zones) && zones.size() == 1
        ? zones.iterator().next()
        : null;
  }

  /** Returns false if {@code expression} may depend on the time of day. */
  private static boolean collectZones(Expression expression, Column column, Set<Expression> zones) {
    Expression zone =
        switch (expression) {
          case Cast(Expression operand, DataType type) when type.equals(DataType.DATE) ->
              findZone(operand, UTC, column);
          case Call call -> findCallZone(call, column);
          default -> null;
        };
    if (zone != null) {
      zones.add(zone);
      return true;
    }
    return !expression.equals(column)
        && Expressions.getChildren(expression).stream()
            .allMatch(child -> collectZones(child, column, zones));
  }

  private static @Nullable Expression findCallZone(Call call, Column column) {
    List<Expression> arguments = call.arguments();
    Expression operand =
        switch (call.function()) {
          case "extract", "date_part", "date_trunc" ->
              isDateField(arguments.getFirst()) ? arguments.get(1) : null;
          case "to_char" -> isDateTemplate(arguments.get(1)) ? arguments.getFirst() : null;
          default -> null;
        };
    return operand != null
            && arguments.stream()
                .allMatch(argument -> argument instanceof Constant || argument.equals(operand))
        ? findZone(operand, arguments.getLast(), column)
        : null;
  }

  /**
   * Returns the zone in which {@code operand} is the local time of {@code column}, or null.
   *
   * @param zone the one in which its reader takes an operand that has a time zone
   */
  private static @Nullable Expression findZone(Expression operand, Expression zone, Column column) {
    boolean hasZone = column.type().equals(DataType.TIMESTAMPTZ);
    if (operand.equals(column)) {
      return hasZone ? zone : UTC;
    }
    if (!hasZone) {
      return null;
    }
    return switch (operand) {
      case Cast cast when cast.equals(new Cast(column, DataType.TIMESTAMP)) -> UTC;
      case Call call
          when call.function().equals("timezone")
              && call.arguments().getFirst() instanceof Constant named
              && call.arguments().get(1).equals(column) ->
          named;
      default -> null;
    };
  }

  private static boolean isDateField(Expression name) {
    DateField field =
        name instanceof Constant constant
            ? DateField.find(String.valueOf(constant.bytesValue()))
            : null;
    return field != null && !field.isTimeOfDay() && field.compareTo(DateField.EPOCH) < 0;
  }

  private static boolean isDateTemplate(Expression template) {
    return template instanceof Constant constant
        && !constant.isNull()
        && DateTemplate.parse(String.valueOf(constant.bytesValue())).items().stream()
            .allMatch(item -> DATE_KEYWORD.matcher(item.keyword()).matches());
  }
}
