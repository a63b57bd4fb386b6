package dev.trivet.coordinator.transaction;

import dev.trivet.catalog.AppendLog.Append;
import dev.trivet.catalog.AppendLog.ColumnRange;
import dev.trivet.catalog.Constraint;
import dev.trivet.catalog.Table;
import dev.trivet.catalog.TableWatermark;
import dev.trivet.columnar.Domain;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Proves from the catalog's exact bounds that staged rows share no key with committed ones, as for
 * ascending keys. It knows the staged bounds only if the transaction has just appended rows.
 *
 * @param staged {@code committed} with the transaction's changes
 * @param committed null if the transaction creates the table
 */
record KeyRanges(Constraint key, Table staged, @Nullable Table committed) {
  boolean mayOverlapCommittedRows() {
    return committed != null
        && mayOverlap(
            own -> {
              Domain domain = committed.statistics().columns().get(own.columnIndex()).domain();
              return isDisjoint(own, domain.minimum(), domain.maximum());
            });
  }

  boolean mayOverlapRowsSince(@Nullable TableWatermark watermark) {
    return committed == null
        || watermark == null
        || committed
            .findAppendsSince(watermark)
            .map(appends -> appends.stream().anyMatch(this::mayOverlapAppend))
            .orElse(true);
  }

  private boolean mayOverlapAppend(Append other) {
    return mayOverlap(
        own ->
            other.ranges().stream()
                .anyMatch(
                    range ->
                        range.columnIndex() == own.columnIndex()
                            && isDisjoint(own, range.minimum(), range.maximum())));
  }

  /** Returns false if each staged load has a key column whose range {@code isDisjoint}. */
  private boolean mayOverlap(Predicate<ColumnRange> isDisjoint) {
    List<String> names = staged.getColumnNames();
    Predicate<Append> isSeparate =
        append ->
            append.ranges().stream()
                .filter(range -> key.columnNames().contains(names.get(range.columnIndex())))
                .anyMatch(isDisjoint);
    return Optional.ofNullable(committed)
        .flatMap(table -> staged.findAppendsSince(TableWatermark.of(table)))
        .filter(appends -> appends.stream().allMatch(isSeparate))
        .isEmpty();
  }

  private static boolean isDisjoint(ColumnRange range, long minimum, long maximum) {
    return range.maximum() < minimum || range.minimum() > maximum;
  }
}
