package dev.trivet.benchmark.oracle;

import dev.trivet.benchmark.siltmark.Calendar;
import dev.trivet.benchmark.siltmark.Siltmark;
import java.util.List;
import java.util.function.Predicate;

/**
 * The variants that the oracle knows. Each has the name of its query and, after a space, its
 * replacement text from {@code workload/variants.tsv}.
 */
final class Variants {
  private Variants() {}

  static List<Variant> createVariants(Siltmark data) {
    BasketFilter all = BasketFilter.ALL;
    BasketFilter from2026 = BasketFilter.ofDaysFrom("2026-01-01");
    List<String> online = List.of("Pickup", "Delivery");
    Predicate<String> isForeign = country -> !country.equals("US");
    return List.of(
        new PromotionRevenue(data, "q01", all),
        new PromotionRevenue(
            data, "q01 WHERE s.sale_date >= DATE '2026-01-01' GROUP BY st.region", from2026),
        new PromotionRevenue(
            data, "q01 WHERE st.region = 'North' GROUP BY st.region", all.withRegion("North")),
        new SegmentMargin(data, "q02", all),
        new SegmentMargin(
            data, "q02 WHERE cal.fiscal_year = 2026 GROUP BY c.", BasketFilter.ofYear(2026)),
        new SegmentMargin(
            data,
            "q02 WHERE s.sale_date < DATE '2024-07-01' GROUP BY c.",
            BasketFilter.ofDays(0, Calendar.parseDay("2024-07-01"))),
        new RecallTrace(data, "q03", "2026-01-01"),
        new RecallTrace(data, "q03 2026-07-01", "2026-07-01"),
        new RecallTrace(data, "q03 2024-06-01", "2024-06-01"),
        new BasketAffinity(data, "q04", "Dairy", "2025-07-01"),
        new BasketAffinity(data, "q04 'Produce'", "Produce", "2025-07-01"),
        new BasketAffinity(data, "q04 2024-03-01", "Dairy", "2024-03-01"),
        new SupplierScorecard(data, "q05", all, true),
        new SupplierScorecard(
            data, "q05 WHERE st.region = 'West' AND cat.", all.withRegion("West"), true),
        new SupplierScorecard(data, "q05 WHERE NOT cat.", all, false),
        new PromotionReach(data, "q06", 2026),
        new PromotionReach(data, "q06 = 2025", 2025),
        new PromotionReach(data, "q06 = 2024", 2024),
        new NearExpirySales(data, "q07", 30),
        new NearExpirySales(data, "q07 '7'", 7),
        new NearExpirySales(data, "q07 '90'", 90),
        new TopBrands(data, "q08", "Premium"),
        new TopBrands(data, "q08 'Budget'", "Budget"),
        new TopBrands(data, "q08 'Mainstream'", "Mainstream"),
        new OnlineBaskets(data, "q09", online, isForeign),
        new OnlineBaskets(data, "q09 = 'MX'", online, "MX"::equals),
        new OnlineBaskets(data, "q09 'Self checkout'", List.of("Self checkout"), isForeign),
        new SupplierRebates(data, "q10", BasketFilter.ofQuarter(2026, 3).withRegion("West")),
        new SupplierRebates(
            data, "q10 'Coast'", BasketFilter.ofQuarter(2026, 3).withRegion("Coast")),
        new SupplierRebates(
            data, "q10 fiscal_quarter = 1", BasketFilter.ofQuarter(2026, 1).withRegion("West")),
        new LossAudit(data, "q11", all),
        new LossAudit(data, "q11 WHERE s.sale_date >= DATE '2026-01-01' AND s.scan", from2026),
        new LossAudit(
            data,
            "q11 WHERE cal.fiscal_year = 2024 AND cal.fiscal_quarter = 4 AND s.scan",
            BasketFilter.ofQuarter(2024, 4)),
        new WeeklyStock(data, "q12", all),
        new WeeklyStock(
            data, "q12 WHERE st.region = 'South' GROUP BY st.region", all.withRegion("South")),
        new WeeklyStock(
            data,
            "q12 WHERE i.week_id >= 104 GROUP BY st.region",
            BasketFilter.ofDays(104 * Calendar.DAYS_PER_WEEK, Calendar.DAY_COUNT)));
  }
}
