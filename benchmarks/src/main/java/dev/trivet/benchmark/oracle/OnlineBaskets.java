package dev.trivet.benchmark.oracle;

import dev.trivet.benchmark.Answer;
import dev.trivet.benchmark.siltmark.Customers;
import dev.trivet.benchmark.siltmark.Siltmark;
import dev.trivet.benchmark.siltmark.Stores;
import dev.trivet.benchmark.siltmark.Suppliers;
import java.util.BitSet;
import java.util.List;
import java.util.function.Predicate;

/** Query q09. */
final class OnlineBaskets extends Variant {
  private final BitSet channels;
  private final BitSet countries;
  private final Grouping grouping =
      new Grouping(2, List.of(Stores.REGIONS, Grouping.prependNull(Customers.AGE_BANDS)));

  OnlineBaskets(
      Siltmark siltmark, String name, List<String> channelNames, Predicate<String> countryFilter) {
    super(siltmark, name, BasketFilter.ALL);
    channels = selectCodes(siltmark.baskets.channel.getValues(), channelNames::contains);
    countries = selectCodes(Suppliers.COUNTRIES, countryFilter);
  }

  @Override
  Aggregator createAggregator(Scope scope, PartialResult result) {
    long[] sums = result.getSums(name, grouping.getLength());
    return basket -> {
      if (channels.get(basket.channel) && hasImportAndNoReturn(basket)) {
        int ageBand =
            basket.customer == Siltmark.NULL
                ? Siltmark.NULL
                : siltmark.customers.getAgeBand(basket.customer);
        int offset = grouping.getOffset(scope.getRegion(), Grouping.getNullableCode(ageBand));
        sums[offset]++;
        sums[offset + 1] += basket.lineCount;
      }
    };
  }

  private boolean hasImportAndNoReturn(JoinedBasket basket) {
    boolean hasImport = false;
    for (int index = 0; index < basket.lineCount; index++) {
      JoinedBasket.Line line = basket.lines[index];
      if (line.isReturned) {
        return false;
      }
      hasImport |= line.hasLot && countries.get(Suppliers.getCountry(line.lotSupplier));
    }
    return hasImport;
  }

  @Override
  Answer createAnswer(PartialResult result, long firstRepeatedBasket) {
    return collectRows(
        "region age_band basket_count line_count",
        grouping
            .streamDescending(result.getSums(name, grouping.getLength()), 0)
            .map(group -> group.createRow(group.formatCount(0), group.formatCount(1))));
  }

  private static BitSet selectCodes(List<String> values, Predicate<String> predicate) {
    BitSet codes = new BitSet();
    for (int code = 0; code < values.size(); code++) {
      codes.set(code, predicate.test(values.get(code)));
    }
    return codes;
  }
}
