package dev.trivet.benchmark.oracle;

import dev.trivet.benchmark.Answer;
import dev.trivet.benchmark.siltmark.Calendar;
import dev.trivet.benchmark.siltmark.Products;
import dev.trivet.benchmark.siltmark.SaleLine;
import dev.trivet.benchmark.siltmark.Siltmark;
import dev.trivet.benchmark.siltmark.Stores;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Query q08. Each region and quarter has its own array of revenues by brand. */
final class TopBrands extends Variant {
  private static final int MAX_RANK = 5;

  private final int segment;

  TopBrands(Siltmark siltmark, String name, String segmentName) {
    super(siltmark, name, BasketFilter.ALL);
    segment = siltmark.customers.segment.getValues().indexOf(segmentName);
  }

  @Override
  Aggregator createAggregator(Scope scope, PartialResult result) {
    long[] revenues =
        getRevenues(result, Stores.REGIONS.get(scope.getRegion()), scope.getFirstDay());
    return basket -> {
      for (int index = 0; basket.segment == segment && index < basket.lineCount; index++) {
        SaleLine sale = basket.lines[index].sale;
        revenues[siltmark.products.getBrand(sale.product)] += sale.netCents;
      }
    };
  }

  @Override
  Answer createAnswer(PartialResult result, long firstRepeatedBasket) {
    List<List<@Nullable String>> rows = new ArrayList<>();
    for (String region : Stores.REGIONS.stream().sorted().toList()) {
      for (int day = 0; day < Calendar.DAY_COUNT; day += Calendar.DAYS_PER_QUARTER) {
        addRankedRows(getRevenues(result, region, day), region, day, rows);
      }
    }
    return collectRows(
        "region fiscal_year fiscal_quarter brand revenue revenue_rank", rows.stream());
  }

  /** Every sale has a positive amount, so a brand without revenue has no row. */
  private static void addRankedRows(
      long[] revenues, String region, int day, List<List<@Nullable String>> rows) {
    List<Integer> brands =
        IntStream.range(0, revenues.length)
            .filter(brand -> revenues[brand] > 0)
            .boxed()
            .sorted(Comparator.comparingLong(brand -> -revenues[brand]))
            .toList();
    int rank = 0;
    for (int index = 0; index < brands.size(); index++) {
      int brand = brands.get(index);
      if (index == 0 || revenues[brand] != revenues[brands.get(index - 1)]) {
        rank = index + 1;
      }
      if (rank <= MAX_RANK) {
        rows.add(
            Arrays.asList(
                region,
                Integer.toString(Calendar.getFiscalYear(day)),
                Integer.toString(Calendar.getFiscalQuarter(day)),
                Products.getBrandName(brand),
                formatCents(revenues[brand]),
                Integer.toString(rank)));
      }
    }
  }

  private long[] getRevenues(PartialResult result, String region, int day) {
    return result.getSums(
        name + "/" + region + "/" + day / Calendar.DAYS_PER_QUARTER, siltmark.products.brandCount);
  }
}
