package dev.trivet.benchmark.differential;

/**
 * A column that a query can name.
 *
 * @param fanOut about how many rows share the most frequent value
 */
record Attribute(String name, ValueType type, double fanOut) {
  Attribute qualify(String alias) {
    return new Attribute(alias + "." + name, type, fanOut);
  }

  Sql toSql() {
    return Sql.of(name);
  }
}
