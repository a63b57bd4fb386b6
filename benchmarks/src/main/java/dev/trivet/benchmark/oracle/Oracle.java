package dev.trivet.benchmark.oracle;

import dev.trivet.benchmark.Answer;
import dev.trivet.benchmark.siltmark.Baskets;
import dev.trivet.benchmark.siltmark.Calendar;
import dev.trivet.benchmark.siltmark.Siltmark;
import dev.trivet.benchmark.siltmark.Stores;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;

/** Divides the work for all variants into parts, and turns their merged result into answers. */
public final class Oracle {
  /** Part of every cache key. Raise it whenever the parts or their results change. */
  public static final int VERSION = 1;

  /** A scope's shelves then have about 1 MB of bits at full size, and a quarter has 24 parts. */
  private static final int MAX_STORES_PER_SCOPE = 125;

  private static final int OWN_TASKS_PER_PART = 8;

  private final Siltmark siltmark;
  private final int storeStep;
  private final Map<String, Variant> variants = new LinkedHashMap<>();

  public Oracle(Siltmark siltmark) {
    this(siltmark, MAX_STORES_PER_SCOPE);
  }

  Oracle(Siltmark siltmark, int maxStoresPerScope) {
    this.siltmark = siltmark;
    int regionCount = Stores.REGIONS.size();
    storeStep = regionCount * Math.ceilDiv(siltmark.stores.count, regionCount * maxStoresPerScope);
    Variants.createVariants(siltmark).forEach(variant -> variants.put(variant.name, variant));
  }

  public boolean hasVariant(String name) {
    return variants.containsKey(name);
  }

  /** Returns whether the variant's answer is an {@link Answer#ofChecksum checksum}. */
  public boolean hasChecksumAnswer(String name) {
    return variants.get(name) instanceof RecallTrace;
  }

  /** Returns the parts that together cover the stored rows: the variants' own scans come first. */
  public List<OraclePart> listParts() {
    int quarterCount = Calendar.WEEK_COUNT / Calendar.WEEKS_PER_QUARTER;
    long rowCount =
        Math.round(siltmark.baskets.count * Baskets.MEAN_LINE_COUNT / quarterCount / storeStep);
    List<OraclePart> parts = new ArrayList<>();
    for (Variant variant : variants.values()) {
      variant.listOwnTasks().stream()
          .gather(Gatherers.windowFixed(OWN_TASKS_PER_PART))
          .forEach(
              tasks -> parts.add(new OraclePart(variant.name.split(" ", -1)[0], rowCount, tasks)));
    }
    for (int week = 0; week < Calendar.WEEK_COUNT; week += Calendar.WEEKS_PER_QUARTER) {
      for (int store = 0; store < storeStep; store++) {
        int firstStore = store;
        parts.add(
            new OraclePart(
                OraclePart.COMMON_SCAN,
                rowCount,
                IntStream.range(week, week + Calendar.WEEKS_PER_QUARTER)
                    .mapToObj(
                        scopeWeek ->
                            createScan(
                                new Scope(scopeWeek, firstStore, storeStep, false),
                                0,
                                siltmark.baskets.count))
                    .toList()));
      }
    }
    return parts;
  }

  /** Returns the part for new sales that repeat the baskets from start to before end. */
  public OraclePart createRepetitionPart(long startBasket, long endBasket) {
    List<Consumer<PartialResult>> tasks = new ArrayList<>();
    int lastWeek = siltmark.baskets.getDay(endBasket - 1) / Calendar.DAYS_PER_WEEK;
    for (int week = siltmark.baskets.getDay(startBasket) / Calendar.DAYS_PER_WEEK;
        week <= lastWeek;
        week++) {
      for (int store = 0; store < storeStep; store++) {
        tasks.add(createScan(new Scope(week, store, storeStep, true), startBasket, endBasket));
      }
    }
    return new OraclePart(
        OraclePart.COMMON_SCAN,
        Math.round((endBasket - startBasket) * Baskets.MEAN_LINE_COUNT),
        tasks);
  }

  /**
   * Returns a variant's answer.
   *
   * @param result of all {@link #listParts parts}, and of the repetition of every basket from
   *     {@code firstRepeatedBasket} on, which is the basket count if there are no new sales
   */
  public Answer createAnswer(String name, PartialResult result, long firstRepeatedBasket) {
    return Objects.requireNonNull(variants.get(name), name)
        .createAnswer(result, firstRepeatedBasket);
  }

  private Consumer<PartialResult> createScan(Scope scope, long startBasket, long endBasket) {
    return result -> {
      Map<Variant, Variant.Aggregator> aggregators = new LinkedHashMap<>();
      for (Variant variant : variants.values()) {
        if (variant.filter.overlapsScope(scope)) {
          aggregators.computeIfAbsent(variant, _ -> variant.createAggregator(scope, result));
        }
      }
      for (int day = scope.getFirstDay(); day < scope.getEndDay(); day++) {
        int basketDay = day;
        scanBaskets(
            scope,
            Math.max(startBasket, siltmark.baskets.getFirstId(day)),
            Math.min(endBasket, siltmark.baskets.getFirstId(day + 1)),
            aggregators.entrySet().stream()
                .filter(entry -> entry.getKey().filter.hasDay(basketDay))
                .map(Map.Entry::getValue)
                .toArray(Variant.Aggregator[]::new));
      }
      aggregators.values().forEach(Variant.Aggregator::finishScope);
    };
  }

  private void scanBaskets(Scope scope, long start, long end, Variant.Aggregator[] aggregators) {
    JoinedBasket basket = new JoinedBasket(siltmark, scope);
    for (long id = start; id < end; id++) {
      int store = siltmark.baskets.getStore(id);
      if (store % storeStep == scope.firstStore()) {
        basket.computeValues(id, store);
        for (Variant.Aggregator aggregator : aggregators) {
          aggregator.addBasket(basket);
        }
      }
    }
  }
}
