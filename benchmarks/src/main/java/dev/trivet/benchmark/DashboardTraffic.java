package dev.trivet.benchmark;

import dev.trivet.benchmark.TrafficPattern.Arrival;
import dev.trivet.benchmark.Workload.Query;
import dev.trivet.cluster.WorkloadDirectory;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * Poisson arrivals of the tiles in {@code workload/dashboards.sql}. Each arrival is first chosen to
 * repeat an earlier text or to have a new one, and then draws tiles and filters until one fits.
 */
public record DashboardTraffic(double tilesPerHour, long seed) {
  private static final double REPEAT_FRACTION = 0.8;
  private static final Pattern TILE = Pattern.compile("^-- (\\w+)\\R([^;]+);", Pattern.MULTILINE);

  /** In a long run on a small dataset, no unused combination of filters may be left. */
  private static final int MAX_DRAW_COUNT = 10_000;

  /** The share of draws for the week that receives the new sales. */
  private static final double CURRENT_WEEK_FRACTION = 0.5;

  /** The values that a user can pick. The index in {@code mondays} is the week id. */
  private record Filters(
      List<String> stores, List<String> regions, List<String> departments, List<String> mondays) {
    /** Stores follow Zipf's law, and so do past weeks by their age. */
    Query drawQuery(Query tile, Random random) {
      int lastWeekId = mondays.size() - 1;
      int weekId =
          random.nextDouble() < CURRENT_WEEK_FRACTION
              ? lastWeekId
              : lastWeekId - 1 - drawZipfRank(lastWeekId, random);
      LocalDate monday = LocalDate.parse(mondays.get(weekId));
      return new Query(
          tile.name(),
          tile.sql()
              .replace("{week}", Integer.toString(weekId))
              .replace("{monday}", "DATE " + Jdbc.quoteLiteral(monday))
              .replace("{sunday}", "DATE " + Jdbc.quoteLiteral(monday.plusDays(6)))
              .replace("{store}", stores.get(drawZipfRank(stores.size(), random)))
              .replace("{region}", Jdbc.quoteLiteral(regions.get(random.nextInt(regions.size()))))
              .replace(
                  "{department}",
                  Jdbc.quoteLiteral(departments.get(random.nextInt(departments.size())))));
    }
  }

  static List<Query> readTiles() {
    return TILE.matcher(
            WorkloadFiles.readText(WorkloadDirectory.findDirectory().resolve("dashboards.sql")))
        .results()
        .map(match -> new Query(match.group(1), match.group(2)))
        .toList();
  }

  /** Returns each tile once, with filters that are independent of {@link #drawArrivals}. */
  List<Query> drawWarmupQueries(Dataset dataset) throws SQLException {
    Filters filters = readFilters(dataset);
    Random random = new Random(seed);
    return readTiles().stream().map(tile -> filters.drawQuery(tile, random)).toList();
  }

  List<Arrival> drawArrivals(Dataset dataset, double durationHours) throws SQLException {
    Filters filters = readFilters(dataset);
    List<Query> tiles = readTiles();
    // The ad hoc queries' gaps come from seed itself.
    Random random = new Random(~seed);
    Set<Query> drawn = new HashSet<>();
    List<Arrival> arrivals = new ArrayList<>();
    for (double hours = 0;
        hours <= durationHours;
        hours += random.nextExponential() / tilesPerHour) {
      boolean isRepeat = !drawn.isEmpty() && random.nextDouble() < REPEAT_FRACTION;
      Query query;
      int drawCount = 0;
      do {
        query = filters.drawQuery(tiles.get(random.nextInt(tiles.size())), random);
      } while (drawn.contains(query) != isRepeat && ++drawCount < MAX_DRAW_COUNT);
      drawn.add(query);
      arrivals.add(new Arrival(hours, query));
    }
    return arrivals;
  }

  private static int drawZipfRank(int valueCount, Random random) {
    return (int) Math.pow(valueCount + 1, random.nextDouble()) - 1;
  }

  private static Filters readFilters(Dataset dataset) throws SQLException {
    try (Connection duckDb = dataset.openDuckDb()) {
      return new Filters(
          Jdbc.queryStrings(duckDb, "SELECT store_id FROM stores ORDER BY 1"),
          Jdbc.queryStrings(duckDb, "SELECT DISTINCT region FROM stores ORDER BY 1"),
          Jdbc.queryStrings(duckDb, "SELECT DISTINCT department FROM categories ORDER BY 1"),
          Jdbc.queryStrings(
              duckDb, "SELECT min(calendar_date) FROM calendar GROUP BY week_id ORDER BY 1"));
    }
  }
}
