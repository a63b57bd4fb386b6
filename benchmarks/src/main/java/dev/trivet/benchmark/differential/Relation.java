package dev.trivet.benchmark.differential;

import java.util.List;

/** A table, join or query, with a rough row count that keeps generated joins small. */
record Relation(Sql sql, List<Attribute> attributes, double rowCount) {
  Relation withAlias(String alias) {
    return new Relation(
        Sql.of("%s AS " + alias, sql),
        attributes.stream().map(attribute -> attribute.qualify(alias)).toList(),
        rowCount);
  }

  Relation withSql(Sql newSql) {
    return new Relation(newSql, attributes, rowCount);
  }
}
