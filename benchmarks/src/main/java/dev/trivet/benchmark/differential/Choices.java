package dev.trivet.benchmark.differential;

import dev.trivet.columnar.KeyHasher;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Seeded random choices. */
final class Choices {
  private final Random random;

  Choices(long seed) {
    // Consecutive seeds give Random similar first values.
    random = new Random(KeyHasher.mix(seed));
  }

  boolean decide(double probability) {
    return random.nextDouble() < probability;
  }

  /** Both bounds are inclusive. */
  int pickBetween(int minimum, int maximum) {
    return random.nextInt(minimum, maximum + 1);
  }

  <T> T pick(List<T> options) {
    return options.get(random.nextInt(options.size()));
  }

  String pickText(String... options) {
    return pick(List.of(options));
  }

  <T> List<T> repeat(int minimum, int maximum, Supplier<T> supplier) {
    return new ArrayList<>(Stream.generate(supplier).limit(pickBetween(minimum, maximum)).toList());
  }

  <T> List<T> shuffle(List<T> items) {
    List<T> shuffled = new ArrayList<>(items);
    Collections.shuffle(shuffled, random);
    return shuffled;
  }
}
