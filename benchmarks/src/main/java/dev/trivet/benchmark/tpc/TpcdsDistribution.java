package dev.trivet.benchmark.tpc;

import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ConcurrentHashMap;

/** One of the data generator's value lists. Rows and fields count from 1, as in the templates. */
record TpcdsDistribution(List<String[]> rows) {
  /** The lists whose file name differs from their name in the templates. */
  private static final Map<String, String> FILE_NAMES =
      Map.of(
          "fips_county",
          "fips",
          "gender",
          "genders",
          "marital_status",
          "marital_statuses",
          "i_manager_id",
          "item_manager_id",
          "stores",
          "syllables");

  private static final Map<String, TpcdsDistribution> CACHE = new ConcurrentHashMap<>();

  static TpcdsDistribution read(String name) {
    return CACHE.computeIfAbsent(FILE_NAMES.getOrDefault(name, name), TpcdsDistribution::readFile);
  }

  String getValue(int row, int field) {
    return rows.get(row - 1)[field - 1].strip();
  }

  /** Draws uniformly. The lists' weights only skew the generated data. */
  String drawValue(int field, Random random) {
    return getValue(1 + random.nextInt(rows.size()), field);
  }

  private static TpcdsDistribution readFile(String fileName) {
    String text =
        TpcFiles.removeComments(
            TpcFiles.readResource("/io/trino/tpcds/distribution/" + fileName + ".dst"));
    // A line is "field, field: weight, weight".
    return new TpcdsDistribution(
        text.lines()
            .filter(line -> line.contains(":"))
            .map(line -> line.substring(0, line.indexOf(':')).split(",", -1))
            .toList());
  }
}
