package dev.trivet.benchmark.oracle;

import dev.trivet.benchmark.siltmark.Calendar;
import dev.trivet.benchmark.siltmark.Stores;

/**
 * The baskets that one scan reads: those of one week in every {@code storeStep}th store. The step
 * is a multiple of the region count, so all these stores are in one region.
 *
 * @param isRepetition whether the baskets are new sales: copies of stored ones, without returns
 */
record Scope(int week, int firstStore, int storeStep, boolean isRepetition) {
  int getRegion() {
    return Stores.getRegion(firstStore);
  }

  int getFirstDay() {
    return week * Calendar.DAYS_PER_WEEK;
  }

  int getEndDay() {
    return getFirstDay() + Calendar.DAYS_PER_WEEK;
  }
}
