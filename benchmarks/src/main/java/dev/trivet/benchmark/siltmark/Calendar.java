package dev.trivet.benchmark.siltmark;

import java.time.LocalDate;

/** Three fiscal years of 52 weeks. */
public final class Calendar {
  public static final LocalDate FIRST_DATE = LocalDate.of(2024, 1, 1);
  public static final int DAYS_PER_WEEK = 7;
  public static final int WEEKS_PER_QUARTER = 13;
  public static final int DAYS_PER_QUARTER = WEEKS_PER_QUARTER * DAYS_PER_WEEK;
  public static final int DAYS_PER_YEAR = 4 * DAYS_PER_QUARTER;
  public static final int YEAR_COUNT = 3;
  public static final int DAY_COUNT = YEAR_COUNT * DAYS_PER_YEAR;
  public static final int WEEK_COUNT = DAY_COUNT / DAYS_PER_WEEK;

  private final RandomStream holidays;

  Calendar(RandomStream random) {
    holidays = random.createStream("is_holiday");
  }

  public static LocalDate getDate(int day) {
    return FIRST_DATE.plusDays(day);
  }

  public static int parseDay(String isoDate) {
    return Math.toIntExact(LocalDate.parse(isoDate).toEpochDay() - FIRST_DATE.toEpochDay());
  }

  public static int getFiscalYear(int day) {
    return FIRST_DATE.getYear() + day / DAYS_PER_YEAR;
  }

  public static int getFiscalQuarter(int day) {
    return 1 + day % DAYS_PER_YEAR / DAYS_PER_QUARTER;
  }

  public static int getFirstDay(int fiscalYear, int fiscalQuarter) {
    return (fiscalYear - FIRST_DATE.getYear()) * DAYS_PER_YEAR
        + (fiscalQuarter - 1) * DAYS_PER_QUARTER;
  }

  public boolean isHoliday(int day) {
    return holidays.drawInt(day, 36) == 0;
  }
}
