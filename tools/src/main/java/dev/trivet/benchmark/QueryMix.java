package dev.trivet.benchmark;

import dev.trivet.benchmark.Workload.Query;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/** The weighted query variants of {@code workload/variants.tsv}. */
public final class QueryMix {
  /** Each variant as many times as its weight. */
  private final List<Query> draws = new ArrayList<>();

  public QueryMix(List<Query> queries) {
    String table = WorkloadFiles.readText(WorkloadFiles.findDirectory().resolve("variants.tsv"));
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

  public Query draw(Random random) {
    return draws.get(random.nextInt(draws.size()));
  }

  private void addVariant(Query query, String[] fields) {
    String sql = query.sql();
    if (fields.length > 2) {
      if (!sql.contains(fields[2])) {
        throw new IllegalArgumentException(query.name() + " does not contain " + fields[2]);
      }
      sql = sql.replace(fields[2], fields[3]);
    }
    for (int i = Integer.parseInt(fields[1]); i > 0; i--) {
      draws.add(new Query(query.name(), sql));
    }
  }
}
