package dev.trivet.storage.statistics;

import java.util.Comparator;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;

/**
 * Bounds the total size of the row samples in one entry of the catalog. Below the budget no sample
 * is cut. Above it, each table's share follows the square root of its size, since a wrong estimate
 * for a larger table costs more.
 */
public final class SampleBudget {
  static final long MAX_BYTES = 8 << 20;

  /** Below {@link #MAX_BYTES}, so that not every later load cuts all samples again. */
  private static final long TARGET_BYTES = 6 << 20;

  private SampleBudget() {}

  /**
   * Calls {@code replacer} for each of {@code owners} whose sample must shrink. The result is
   * deterministic for a given order of {@code owners}.
   */
  public static <T> void limitSamples(
      List<T> owners,
      Function<T, TableStatistics> getter,
      BiConsumer<T, TableStatistics> replacer) {
    if (owners.stream().map(getter).mapToLong(SampleBudget::getSampleBytes).sum() <= MAX_BYTES) {
      return;
    }
    long remainingBytes = TARGET_BYTES;
    long remainingWeight = owners.stream().map(getter).mapToLong(SampleBudget::getWeight).sum();
    // Samples within their share come first, and leave the rest of it to the others.
    Comparator<TableStatistics> byDemand =
        Comparator.comparingDouble(table -> (double) getSampleBytes(table) / getWeight(table));
    for (T owner : owners.stream().sorted(Comparator.comparing(getter, byDemand)).toList()) {
      TableStatistics table = getter.apply(owner);
      long shareBytes = remainingBytes * getWeight(table) / remainingWeight;
      if (getSampleBytes(table) > shareBytes) {
        replacer.accept(owner, table.shrinkSample((double) shareBytes / getSampleBytes(table)));
      }
      remainingBytes -= Math.min(shareBytes, getSampleBytes(table));
      remainingWeight -= getWeight(table);
    }
  }

  private static long getSampleBytes(TableStatistics table) {
    return table.sample().data().length;
  }

  /** Returns the table's relative share of a budget. */
  public static long getWeight(TableStatistics table) {
    return 1 + (long) Math.sqrt((double) table.rowCount() * table.types().size());
  }
}
