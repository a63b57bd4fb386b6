package dev.trivet.benchmark;

import dev.trivet.benchmark.Workload.Query;
import dev.trivet.cluster.WorkloadDirectory;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;

/** The weighted query variants of {@code workload/variants.tsv}, and optional ad hoc queries. */
public final class QueryMix {
  /** Each variant as many times as its weight. */
  private final List<Query> draws = new ArrayList<>();

  private final Map<String, String> variantNamesBySql = new HashMap<>();
  private final List<Query> adHocQueries;

  public QueryMix(List<Query> queries) {
    this(queries, List.of());
  }

  /** Half of the draws come uniformly from {@code adHocQueries}, unless it is empty. */
  public QueryMix(List<Query> queries, List<Query> adHocQueries) {
    this.adHocQueries = adHocQueries;
    String table =
        WorkloadFiles.readText(WorkloadDirectory.findDirectory().resolve("variants.tsv"));
    for (Query query : queries) {
      table
          .lines()
          .map(line -> line.split("\t", -1))
          .filter(fields -> fields[0].equals(query.name()))
          .forEach(fields -> addVariant(query, fields));
    }
  }

  public List<Query> getVariants() {
    return draws.stream().distinct().toList();
  }

  /** Returns for each variant's text its query's name and, after a space, its replacement. */
  Map<String, String> getVariantNamesBySql() {
    return variantNamesBySql;
  }

  public Query draw(Random random) {
    List<Query> source = adHocQueries.isEmpty() || random.nextBoolean() ? draws : adHocQueries;
    return source.get(random.nextInt(source.size()));
  }

  private void addVariant(Query query, String[] fields) {
    String sql = query.sql();
    if (fields.length > 2) {
      if (!sql.contains(fields[2])) {
        throw new IllegalArgumentException(query.name() + " does not contain " + fields[2]);
      }
      sql = sql.replace(fields[2], fields[3]);
    }
    variantNamesBySql.put(sql, fields.length > 2 ? query.name() + " " + fields[3] : query.name());
    for (int i = Integer.parseInt(fields[1]); i > 0; i--) {
      draws.add(new Query(query.name(), sql));
    }
  }
}
