package dev.trivet.benchmark.differential;

import java.util.List;

/**
 * Generates statements that need a non-repeatable input twice. Each compares the two uses, and
 * returns or changes exactly {@link #KEY_COUNT} rows if they agree.
 */
final class NonRepeatableGenerator {
  static final int KEY_COUNT = 6;

  /** Each key has 500 facts, so that no sample is empty. Equal prices have different scales. */
  static final String SCHEMA =
      """
      CREATE TABLE keys AS SELECT k FROM generate_series(0, %1$d - 1) k;
      CREATE TABLE facts AS
        SELECT i AS id, i %% %1$d AS k, i %% 7 AS part, i %% 5 AS quantity,
          sqrt(i::float8) AS weight, round(1 + i %% 7, i %% 11) AS price
        FROM generate_series(1, 500 * %1$d) i
      """
          .formatted(KEY_COUNT);

  /** Each has a unique positive {@code id}, and a value {@code v} that is not NULL. */
  private static final List<String> INPUTS =
      List.of(
          "SELECT id, part AS v FROM {facts} AND random() < 0.5",
          "SELECT id, part AS v FROM {facts} AND random() * 100 < 50",
          "SELECT id, random() AS v FROM {facts}",
          "SELECT id, part AS v FROM {facts} ORDER BY random() LIMIT 9",
          "SELECT id, part AS v FROM {facts} ORDER BY part LIMIT 5",
          "SELECT id, part AS v FROM {facts} OFFSET 300",
          "SELECT DISTINCT ON (part) id, part AS v FROM {facts}",
          "SELECT id, row_number() OVER (PARTITION BY part) AS v FROM {facts}",
          "SELECT id, lag(id, 1, 0) OVER (ORDER BY part) AS v FROM {facts}",
          "SELECT 1 + part AS id, sum(weight) AS v FROM {facts} GROUP BY part",
          "SELECT 1 + part AS id, stddev(weight) AS v FROM {facts} GROUP BY part",
          "SELECT 1 + part AS id, md5(string_agg(id::text, '')) AS v FROM {facts} GROUP BY part",
          "SELECT 1 + part AS id, min(price) AS v FROM {facts} GROUP BY part",
          "SELECT min(id) AS id, price / 1e-20 AS v FROM {facts} GROUP BY 2",
          "SELECT min(id) AS id, round(sin(weight) / 3) AS v FROM {facts} GROUP BY 2, part");

  /** Each returns one value, which is 0 if both uses of its input have the same rows. */
  private static final List<String> COMPARISONS =
      List.of(
          """
          WITH s AS ({input}),
          t AS (SELECT count(*) AS n, sum(id * ascii(md5(v::text))) AS checksum FROM s)
          SELECT abs(count(*) - (SELECT n FROM t))
            + abs(sum(id * ascii(md5(v::text))) - (SELECT checksum FROM t)) FROM s""",
          """
          WITH s AS ({input}), t AS (SELECT sum(id * ascii(md5(v::text))) AS checksum FROM s)
          SELECT 2 * sum(g.checksum) - (SELECT checksum FROM t) - (SELECT max(checksum) FROM t)
          FROM (SELECT id % 3 AS r, sum(id * ascii(md5(v::text))) AS checksum FROM s GROUP BY 1) g
          JOIN keys x ON x.k::text = g.r::text JOIN keys y ON y.k + 1 = x.k + 1
          JOIN facts z ON z.id = y.k + 1""",
          """
          WITH s AS ({input})
          SELECT count(*) FROM (SELECT id, v::text FROM s EXCEPT ALL SELECT id, v::text FROM s) d""",
          """
          WITH s AS ({input})
          SELECT count(*) FROM s a FULL JOIN s b USING (id)
          WHERE a.v::text IS DISTINCT FROM b.v::text""",
          """
          WITH s AS ({input})
          SELECT count(*) FROM s
          WHERE concat(id, ' ', v) NOT IN (SELECT concat(id, ' ', v) FROM s)""",
          """
          WITH s AS ({input})
          SELECT count(*) FROM s a
          WHERE a.v::text IS DISTINCT FROM (SELECT max(b.v::text) FROM s b WHERE b.id = a.id)""",
          """
          WITH s AS ({input})
          SELECT count(*) FROM s a
          WHERE NOT EXISTS (SELECT FROM s b WHERE b.id + 1 = a.id + 1 AND b.v::text = a.v::text)""",
          """
          SELECT count(*) FROM ({input}) a WHERE concat(id, v) IS DISTINCT FROM
            (SELECT concat(id, v) FROM keys x WHERE x.k < id ORDER BY x.k LIMIT 1)""",
          """
          SELECT count(*) - count(x.k) FROM ({input}) a LEFT JOIN LATERAL
            (SELECT min(k) AS k FROM keys WHERE k < id + length(v::text)) x ON true""",
          """
          SELECT count(*) - count(a.id) FROM keys x LEFT JOIN ({input}) a
          ON (SELECT count(*) FROM keys y WHERE y.k < a.id + length(a.v::text)) > 0""");

  private static final List<String> STATEMENTS =
      List.of(
          "SELECT k FROM keys o WHERE ({comparison}) = 0",
          "SELECT k FROM keys o WHERE 1 NOT IN (SELECT sign(abs(n)) FROM ({comparison}) c (n))",
          "SELECT k FROM keys o WHERE CASE WHEN k >= 0 THEN ({comparison}) END = 0",
          "SELECT k FROM keys o, LATERAL ({comparison}) c (n) WHERE n = 0",
          "INSERT INTO keys SELECT k FROM keys o, LATERAL ({comparison}) c (n) WHERE n = 0",
          "UPDATE keys o SET k = -1 WHERE ({comparison}) = 0",
          "DELETE FROM keys o WHERE ({comparison}) = 0");

  private NonRepeatableGenerator() {}

  static String generateStatement(Choices choices) {
    String facts =
        "facts f WHERE "
            + choices.pickText("f.k = o.k", "f.k = 1")
            // The first plan divides by zero, so the statement runs again with guards.
            + choices.pickText("", "", " AND id / quantity >= 0 AND quantity <> 0");
    return choices
        .pick(STATEMENTS)
        .replace("{comparison}", choices.pick(COMPARISONS))
        .replace("{input}", choices.pick(INPUTS))
        .replace("{facts}", facts);
  }
}
