-- CREATE TABLE AS takes the modifiers of the branch that constants choose.
CREATE TABLE folded_types AS SELECT
  coalesce(CASE WHEN false THEN 1::decimal(18,9) ELSE 2::decimal(36,6) END, '0.149', 1::decimal(9,2)) AS b;
INSERT INTO folded_types VALUES (12.35);
SELECT * FROM folded_types;
--> 12.350000
--> 2.000000
DROP TABLE folded_types;
-- A coalesce that folds to another one changes no type.
CREATE TABLE folded_rates AS SELECT 1 AS id, 1.23456789::numeric AS rate;
CREATE TABLE copied_rates AS SELECT id, rate FROM folded_rates WHERE coalesce(NULL::numeric(8,2), coalesce(rate, 0)) > 0;
TABLE copied_rates;
--> 1|1.23456789
CREATE TABLE copied_ids AS SELECT coalesce(NULL, coalesce(id, 0)) AS id FROM folded_rates;
DROP TABLE folded_rates, copied_rates, copied_ids;
CREATE TABLE folded_source AS SELECT 1.25::numeric(5,2) AS d;
-- A subquery has the modifiers of its column, and its value is no constant.
CREATE TABLE folded_result AS SELECT CASE WHEN true THEN (SELECT 2::numeric(5,0)) ELSE 1 END AS a, (SELECT CASE WHEN true THEN d ELSE 1 END FROM folded_source) AS b,
  (SELECT d::numeric(4,1) FROM folded_source) AS c, CASE WHEN (SELECT true) THEN d ELSE 1 END AS e FROM folded_source;
INSERT INTO folded_result VALUES (2.555, 2.555, 2.555, 2.555);
TABLE folded_result;
--> 2|1.25|1.3|1.25
--> 3|2.56|2.6|2.555
DROP TABLE folded_result;
-- Grouping keeps the modifiers, and a written cast drops them.
CREATE TABLE folded_result AS SELECT CASE WHEN true THEN d ELSE 1 END AS a, CASE WHEN true THEN d::numeric ELSE 1 END AS b FROM folded_source GROUP BY d;
INSERT INTO folded_result VALUES (2.555, 2.555);
TABLE folded_result;
--> 1.25|1.25
--> 2.56|2.555
DROP TABLE folded_result;
CREATE TABLE folded_result AS SELECT CASE WHEN true THEN d ELSE 1 END AS v FROM folded_source GROUP BY ROLLUP (1);
INSERT INTO folded_result VALUES (2.555);
TABLE folded_result;
--> 1.25
--> 2.56
--> NULL
DROP TABLE folded_result;
-- A stable function is folded only beside a NULL.
CREATE TABLE folded_result AS SELECT CASE WHEN now() > '2020-01-01' THEN d ELSE 1 END AS a,
  CASE WHEN to_number('1', '9') = 1 THEN d ELSE 1 END AS b,
  CASE WHEN DATE '2024-01-05'::text <> '' THEN d ELSE 1 END AS c,
  CASE WHEN DATE '2024-01-05' NOT IN (TIMESTAMPTZ '2020-01-01', TIMESTAMPTZ '2021-01-01') THEN d ELSE 1 END AS e,
  CASE WHEN to_char(NULL::int, '9') IS NULL THEN d ELSE 1 END AS f FROM folded_source;
INSERT INTO folded_result VALUES (2.555, 2.555, 2.555, 2.555, 2.555);
TABLE folded_result;
--> 1.25|1.25|1.25|1.25|1.25
--> 2.555|2.555|2.555|2.555|2.56
DROP TABLE folded_result;
-- Folding crosses only the subqueries that PostgreSQL merges.
CREATE TABLE folded_result AS SELECT CASE WHEN merged THEN d ELSE 1 END AS a, CASE WHEN limited THEN d ELSE 1 END AS b, CASE WHEN nullable THEN d ELSE 1 END AS c, v
  FROM (SELECT true AS merged) m, (SELECT true AS limited, d, CASE WHEN true THEN d ELSE 1 END AS v FROM folded_source LIMIT 1) l
  LEFT JOIN (SELECT true AS nullable) n ON d > 0;
INSERT INTO folded_result VALUES (2.555, 2.555, 2.555, 2.555);
TABLE folded_result;
--> 1.25|1.25|1.25|1.25
--> 2.56|2.555|2.555|2.555
DROP TABLE folded_result;
CREATE TABLE folded_result AS WITH w AS (SELECT CASE WHEN true THEN d ELSE 1 END AS v FROM folded_source) SELECT a.v FROM w a, w b;
INSERT INTO folded_result VALUES (2.555);
TABLE folded_result;
--> 1.25
--> 2.555
DROP TABLE folded_result;
CREATE TABLE folded_result AS SELECT CASE WHEN true THEN d ELSE 1 END AS v FROM folded_source UNION ALL SELECT CASE WHEN true THEN d ELSE 1 END FROM folded_source;
INSERT INTO folded_result VALUES (2.555);
TABLE folded_result;
--> 1.25
--> 1.25
--> 2.555
DROP TABLE folded_result;
-- A query that only repeats a subquery's columns has their folded types, unless the subquery has a hidden key.
CREATE TABLE folded_result AS SELECT * FROM (SELECT CASE WHEN true THEN d ELSE 1 END AS v FROM folded_source LIMIT 1) s;
INSERT INTO folded_result VALUES (2.555);
TABLE folded_result;
--> 1.25
--> 2.56
DROP TABLE folded_result;
CREATE TABLE folded_result AS WITH w AS (SELECT CASE WHEN true THEN d ELSE 1 END AS v FROM folded_source ORDER BY 1) SELECT v FROM w;
INSERT INTO folded_result VALUES (2.555);
TABLE folded_result;
--> 1.25
--> 2.56
DROP TABLE folded_result;
CREATE TABLE folded_result AS SELECT * FROM (SELECT CASE WHEN true THEN d ELSE 1 END AS v FROM folded_source ORDER BY -d) s;
INSERT INTO folded_result VALUES (2.555);
TABLE folded_result;
--> 1.25
--> 2.555
DROP TABLE folded_result;
CREATE TABLE folded_result AS SELECT * FROM (SELECT CASE WHEN true THEN d ELSE 1 END AS v FROM folded_source LIMIT 1) s WHERE v > 0;
INSERT INTO folded_result VALUES (2.555);
TABLE folded_result;
--> 1.25
--> 2.555
DROP TABLE folded_result;
-- WITH NO DATA folds nothing.
CREATE TABLE folded_result AS SELECT CASE WHEN true THEN d ELSE 1 END AS v FROM folded_source WITH NO DATA;
INSERT INTO folded_result VALUES (2.555);
TABLE folded_result;
--> 2.555
DROP TABLE folded_result;
DROP TABLE folded_source;
