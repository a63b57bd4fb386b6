package dev.trivet.benchmark.memory;

import java.util.SplittableRandom;

/**
 * Generates a statement within the documented limits from a seed. Small sizes are the most
 * frequent, so most statements are quick, and some need more than a default node's heap.
 */
public final class LargeStatementGenerator {
  private static final int MAX_TOTAL_BYTES = 1_000_000_000;
  private static final int MAX_VALUE_COUNT = 30_000_000;
  private static final int MAX_SESSION_COUNT = 40;

  /** One in this many statements runs in many sessions. */
  private static final int BURST_INTERVAL = 16;

  private final SplittableRandom random;
  private final int sessionCount;

  private LargeStatementGenerator(long seed) {
    random = new SplittableRandom(seed);
    sessionCount = random.nextInt(BURST_INTERVAL) == 0 ? pickSize(2, MAX_SESSION_COUNT) : 1;
  }

  public static LargeStatement generateStatement(long seed) {
    LargeStatementGenerator generator = new LargeStatementGenerator(seed);
    return generator.pickStatement().withSessionCount(generator.sessionCount);
  }

  private LargeStatement pickStatement() {
    int totalBytes = pickSize(1 << 20, MAX_TOTAL_BYTES / sessionCount);
    return switch (random.nextInt(9)) {
      case 0, 1, 2, 3 ->
          LongStringQueries.create(
              pickValue(LongStringQueries.Source.values()),
              pickValue(LongStringQueries.Operator.values()),
              pickSize(1 << 10, LongStringQueries.MAX_LENGTH - 1024),
              totalBytes);
      case 4, 5, 6, 7 -> pickLargePlan(pickValue(LargePlanQueries.Kind.values()));
      default -> {
        int length = pickSize(100_000, SessionObjects.MAX_TEXT_LENGTH);
        int count = Math.clamp(totalBytes / length, 1, 100);
        yield SessionObjects.create(pickValue(SessionObjects.Kind.values()), count, length);
      }
    };
  }

  private LargeStatement pickLargePlan(LargePlanQueries.Kind kind) {
    int count = pickSize(Math.max(2, kind.maxCount / 100), kind.maxCount);
    // Each distinct aggregate adds a column and a copy of every row.
    long rowValueCount =
        kind == LargePlanQueries.Kind.DISTINCT_AGGREGATES ? (long) count * count : count;
    int valueCount = pickSize(100_000, MAX_VALUE_COUNT / sessionCount);
    return LargePlanQueries.create(
        kind, count, Math.clamp(valueCount / rowValueCount, 100, LargeTables.NUMBER_COUNT));
  }

  private int pickSize(int minimum, int maximum) {
    double exponent = Math.pow(random.nextDouble(), 2.5);
    return (int) (minimum * Math.pow((maximum + 1.0) / minimum, exponent));
  }

  private <T> T pickValue(T[] values) {
    return values[random.nextInt(values.length)];
  }
}
