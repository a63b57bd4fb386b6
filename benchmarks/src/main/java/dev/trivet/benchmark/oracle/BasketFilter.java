package dev.trivet.benchmark.oracle;

import dev.trivet.benchmark.siltmark.Calendar;
import dev.trivet.benchmark.siltmark.Stores;
import java.util.List;

/** Selects the baskets from {@code firstDay} to before {@code endDay} in some regions. */
record BasketFilter(int firstDay, int endDay, List<String> regions) {
  static final BasketFilter ALL = new BasketFilter(0, Calendar.DAY_COUNT, Stores.REGIONS);

  static BasketFilter ofDays(int firstDay, int endDay) {
    return new BasketFilter(firstDay, endDay, Stores.REGIONS);
  }

  static BasketFilter ofDaysFrom(String isoDate) {
    return ofDays(Calendar.parseDay(isoDate), Calendar.DAY_COUNT);
  }

  static BasketFilter ofYear(int fiscalYear) {
    return ofDays(Calendar.getFirstDay(fiscalYear, 1), Calendar.getFirstDay(fiscalYear + 1, 1));
  }

  static BasketFilter ofQuarter(int fiscalYear, int fiscalQuarter) {
    int firstDay = Calendar.getFirstDay(fiscalYear, fiscalQuarter);
    return ofDays(firstDay, firstDay + Calendar.DAYS_PER_QUARTER);
  }

  BasketFilter withRegion(String region) {
    return new BasketFilter(firstDay, endDay, List.of(region));
  }

  boolean hasDay(int day) {
    return firstDay <= day && day < endDay;
  }

  boolean hasRegion(int region) {
    return regions.contains(Stores.REGIONS.get(region));
  }

  boolean overlapsScope(Scope scope) {
    return hasRegion(scope.getRegion())
        && firstDay < scope.getEndDay()
        && scope.getFirstDay() < endDay;
  }
}
