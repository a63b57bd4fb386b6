package dev.trivet.benchmark.oracle;

import dev.trivet.benchmark.Answer;
import dev.trivet.benchmark.siltmark.Siltmark;
import java.math.BigDecimal;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One query with its literals. It is immutable: its state is in a {@link PartialResult}. */
abstract class Variant {
  /** Adds the baskets of one {@link Scope} to a result. */
  interface Aggregator {
    void addBasket(JoinedBasket basket);

    default void finishScope() {}
  }

  final Siltmark siltmark;

  /** Unique among the variants. It names the variant's aggregates. */
  final String name;

  /** The scan passes only these baskets to the variant's aggregators. */
  final BasketFilter filter;

  Variant(Siltmark siltmark, String name, BasketFilter filter) {
    this.siltmark = siltmark;
    this.name = name;
    this.filter = filter;
  }

  /** Returns null if the variant reads nothing from the common scan. */
  abstract @Nullable Aggregator createAggregator(Scope scope, PartialResult result);

  /** Returns the steps of the variant's own scan of the stored rows. */
  List<Consumer<PartialResult>> listOwnTasks() {
    return List.of();
  }

  /**
   * Returns the answer from the result of all parts, and of the common scan of the new sales. Those
   * repeat the baskets from {@code firstRepeatedBasket} on.
   */
  abstract Answer createAnswer(PartialResult result, long firstRepeatedBasket);

  /** {@code columnNames} are separated by spaces. */
  static Answer collectRows(String columnNames, Stream<List<@Nullable String>> rows) {
    return Answer.ofExactRows(List.of(columnNames.split(" ", -1)), rows.toList());
  }

  static String formatCents(long cents) {
    return BigDecimal.valueOf(cents, 2).stripTrailingZeros().toPlainString();
  }

  static String formatCode(long code) {
    return Long.toHexString(code).toUpperCase(Locale.ROOT);
  }
}
