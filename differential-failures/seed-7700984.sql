-- WRONG_ANSWER: sorted row 1: expected [0, null], got [1, null]
CREATE TABLE s77009_t1 (id bigint NOT NULL, k1 bigint, k2 decimal(20,4), boolean_value boolean, date_value date, integer_value integer, float_value double precision) DISTRIBUTED BY (k1, k2);
CREATE TABLE s77009_t2 (id bigint NOT NULL, k1 bigint, k2 double precision, boolean_value boolean, integer_value integer, decimal_value numeric, text_value varchar) DISTRIBUTED RANDOMLY;
INSERT INTO s77009_t2 VALUES
  (11, (1), NULL, FALSE, (1), (3.0), 'a b25');
CREATE TABLE s77009_t3 (id integer NOT NULL, k1 integer, k2 integer, integer_value smallint, large_value bigint, boolean_value boolean, timestamp_value timestamp) DISTRIBUTED BY (k2, k1);
CREATE VIEW s77009_view AS SELECT * FROM s77009_t1 WHERE id % 7 <> 3;
SELECT count(*) AS c1, CAST(NULL AS integer) AS c2
FROM s77009_t2 AS r0
LEFT JOIN LATERAL (SELECT (6) AS c1, CAST(NULL AS integer) AS c2, CAST(NULL AS integer) AS c3
FROM s77009_t3 AS r2
GROUP BY r2.k1) AS r6 ON TRUE
WHERE (length(r0.text_value) NOT IN (SELECT grouping(r8.c2, r8.c2) AS c1
FROM (SELECT CAST(NULL AS integer) AS c1, (7) AS c2
FROM s77009_view AS r7) AS r8
WHERE r6.c1 = r8.c1
GROUP BY GROUPING SETS (r8.c2, ())));
