package dev.trivet.plan;

import static dev.trivet.columnar.Interval.MICROSECONDS_PER_DAY;

import dev.trivet.columnar.DataType;
import dev.trivet.columnar.Domain;
import dev.trivet.plan.Expression.Call;
import dev.trivet.plan.Expression.Constant;
import java.time.LocalDate;
import java.util.Locale;

/** Bounds of calendar functions, which make grouping keys such as a month or an hour narrow. */
final class CalendarDomains {
  private static final long FIRST_DAY = LocalDate.of(2, 1, 1).toEpochDay();
  private static final long LAST_DAY = LocalDate.of(9999, 12, 31).toEpochDay();
  private static final int MAX_DAYS_PER_YEAR = 366;

  private CalendarDomains() {}

  /** Returns whether {@code call} extracts or truncates a constant field of a point in time. */
  static boolean isCalendarCall(Call call) {
    return (call.function().equals("extract") || call.function().equals("date_trunc"))
        && call.type().isOrderedLong()
        && call.arguments().getFirst() instanceof Constant
        && call.arguments().get(1).type().isOrderedLong();
  }

  /** Returns the domain of {@code call}, whose second argument lies in {@code input}. */
  static Domain inferCall(Call call, Domain input) {
    String field =
        String.valueOf(((Constant) call.arguments().getFirst()).bytesValue())
            .toLowerCase(Locale.ROOT);
    DataType source = call.arguments().get(1).type();
    Domain days = source.equals(DataType.TIMESTAMP) ? convertToDays(input) : input;
    boolean isBounded =
        (source.equals(DataType.TIMESTAMP) || source.equals(DataType.DATE))
            && days.minimum() >= FIRST_DAY
            && days.maximum() <= LAST_DAY;
    boolean nullable = input.nullable();
    Domain unbounded = Domains.getTypeDomain(call.type());
    if (call.function().equals("date_trunc")) {
      return switch (field) {
        case "year", "quarter", "month", "week", "day", "hour", "minute" ->
            isBounded && source.equals(call.type())
                ? Domain.ofRange(
                    nullable,
                    input.minimum() - MAX_DAYS_PER_YEAR * MICROSECONDS_PER_DAY,
                    input.maximum())
                : unbounded;
        default -> unbounded;
      };
    }
    return switch (field) {
      case "year" ->
          isBounded
              ? Domain.ofRange(nullable, getYear(days.minimum()), getYear(days.maximum()))
              : unbounded;
      case "quarter" -> Domain.ofRange(nullable, 1, 4);
      case "month" -> Domain.ofRange(nullable, 1, 12);
      case "week" -> Domain.ofRange(nullable, 1, 53);
      case "day" -> Domain.ofRange(nullable, 1, 31);
      case "doy" -> Domain.ofRange(nullable, 1, MAX_DAYS_PER_YEAR);
      case "dow", "isodow" -> Domain.ofRange(nullable, 0, 7);
      case "hour" -> Domain.ofRange(nullable, 0, 24);
      case "minute" -> Domain.ofRange(nullable, 0, 59);
      default -> unbounded;
    };
  }

  /** Returns the domain of the dates of {@code timestamps}. */
  static Domain convertToDays(Domain timestamps) {
    return Domain.ofRange(
        timestamps.nullable(),
        Math.floorDiv(timestamps.minimum(), MICROSECONDS_PER_DAY),
        Math.floorDiv(timestamps.maximum(), MICROSECONDS_PER_DAY));
  }

  private static int getYear(long day) {
    return LocalDate.ofEpochDay(day).getYear();
  }
}
