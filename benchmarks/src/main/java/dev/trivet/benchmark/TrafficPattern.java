package dev.trivet.benchmark;

import dev.trivet.benchmark.Workload.Query;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;

/** A seeded schedule of query arrivals. */
public sealed interface TrafficPattern {
  /** A query, and its arrival in projected hours from the start. */
  record Arrival(double hours, Query query) {}

  /** Returns the arrivals in time order. */
  List<Arrival> drawArrivals(QueryMix mix);

  String getDescription();

  /** Exponentially distributed gaps. A seed draws the same queries at every rate. */
  record Poisson(double queriesPerHour, int arrivalCount, long seed) implements TrafficPattern {
    @Override
    public List<Arrival> drawArrivals(QueryMix mix) {
      Random random = new Random(seed);
      List<Arrival> arrivals = new ArrayList<>();
      double hours = 0;
      for (int i = 0; i < arrivalCount; i++) {
        hours += random.nextExponential() / queriesPerHour;
        arrivals.add(new Arrival(hours, mix.draw(random)));
      }
      return arrivals;
    }

    @Override
    public String getDescription() {
      return "%.0f queries an hour".formatted(queriesPerHour);
    }
  }

  /** All queries at time 0. */
  record Burst(int queryCount, long seed) implements TrafficPattern {
    @Override
    public List<Arrival> drawArrivals(QueryMix mix) {
      Random random = new Random(seed);
      return Stream.generate(() -> new Arrival(0, mix.draw(random))).limit(queryCount).toList();
    }

    @Override
    public String getDescription() {
      return "%d queries at once, seed %d".formatted(queryCount, seed);
    }
  }
}
