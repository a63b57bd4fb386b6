package dev.trivet.benchmark.faults;

import java.util.List;
import java.util.random.RandomGenerator;

/** Seeded choices. */
final class Choices {
  private Choices() {}

  static <T> T choose(List<T> options, RandomGenerator random) {
    return options.get(random.nextInt(options.size()));
  }
}
