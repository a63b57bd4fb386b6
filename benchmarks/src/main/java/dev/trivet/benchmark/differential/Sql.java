package dev.trivet.benchmark.differential;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;

/**
 * SQL text as a tree, so that it can be shrunk.
 *
 * @param format the text, with {@code %s} for each child
 * @param reductions simpler texts that may take this one's place
 */
record Sql(String format, List<Sql> children, List<Sql> reductions) {
  static final Sql EMPTY = of("");

  static Sql of(String format, Sql... children) {
    return new Sql(format, List.of(children), List.of());
  }

  static Sql ofText(String text) {
    return of(text.replace("%", "%%"));
  }

  static Sql join(String separator, List<Sql> items) {
    return new Sql(
        String.join(separator, Collections.nCopies(items.size(), "%s")), items, List.of());
  }

  /** Joins one or more items, of which shrinking may drop any. */
  static Sql joinDroppable(String separator, List<Sql> items) {
    return items.stream()
        .reduce(
            (left, right) -> of("%s" + separator + "%s", left, right).withReductions(left, right))
        .orElseThrow();
  }

  Sql withReductions(Sql... more) {
    return new Sql(format, children, Stream.concat(reductions.stream(), Stream.of(more)).toList());
  }

  Sql makeOptional() {
    return withReductions(EMPTY);
  }

  /** Returns the trees that differ by one reduction, outermost first. */
  List<Sql> listVariants() {
    int length = toString().length();
    List<Sql> variants = new ArrayList<>(reductions);
    variants.removeIf(reduction -> reduction.toString().length() >= length);
    for (int index = 0; index < children.size(); index++) {
      for (Sql variant : children.get(index).listVariants()) {
        List<Sql> replaced = new ArrayList<>(children);
        replaced.set(index, variant);
        variants.add(new Sql(format, replaced, reductions));
      }
    }
    return variants;
  }

  @Override
  public String toString() {
    return format.formatted(children.toArray());
  }
}
