-- Rows are packed by the range of each column, so these cases sit at the edges of ranges.

-- Ranges that span a whole type.
CREATE TABLE edges (b bigint, i int, s smallint, f double precision, t text) DISTRIBUTED BY (f);
INSERT INTO edges VALUES (-9223372036854775808, -2147483648, -32768, '-Infinity', ''), (9223372036854775807, 2147483647, 32767, 'NaN', 'z'), (0, 0, 0, '-0', ' '), (-1, -1, -1, 0, 'é'), (NULL, NULL, NULL, NULL, NULL);

SELECT x.b, y.i, y.s FROM edges x FULL JOIN edges y ON x.b = y.b;
--> -1|-1|-1
--> -9223372036854775808|-2147483648|-32768
--> 0|0|0
--> 9223372036854775807|2147483647|32767
--> NULL|NULL|NULL
--> NULL|NULL|NULL
SELECT x.i, y.i FROM edges x JOIN edges y ON x.f = y.f;
--> -1|-1
--> -1|0
--> -2147483648|-2147483648
--> 0|-1
--> 0|0
--> 2147483647|2147483647
SELECT x.i, y.i FROM edges x JOIN edges y ON x.b IS NOT DISTINCT FROM y.s;
--> -1|-1
--> 0|0
--> NULL|NULL
SELECT count(*), count(DISTINCT f), sum(b), sum(i), min(f), max(f) FROM edges;
--> 5|3|-2|-2|-Infinity|NaN
SELECT count(*) FROM edges GROUP BY f;
--> 1
--> 1
--> 1
--> 2
SELECT i FROM edges WHERE f > 'Infinity' OR b < -9223372036854775807;
--> -2147483648
--> 2147483647
SELECT i FROM edges WHERE f = 0;
--> -1
--> 0
SELECT i / 2, i % 7, s % -3, b / -3, count(*) FROM edges GROUP BY 1, 2, 3, 4;
--> -1073741824|-2|-2|3074457345618258602|1
--> 0|-1|-1|0|1
--> 0|0|0|0|1
--> 1073741823|1|1|-3074457345618258602|1
--> NULL|NULL|NULL|NULL|1
SELECT abs(s::int), -(i::bigint), i::bigint * s, count(*) FROM edges GROUP BY 1, 2, 3;
--> 0|0|0|1
--> 1|1|1|1
--> 32767|-2147483647|70366596661249|1
--> 32768|2147483648|70368744177664|1
--> NULL|NULL|NULL|1
SELECT least(i, 5), greatest(s, NULL), nullif(b, 0), coalesce(s, 100000), count(*) FROM edges GROUP BY 1, 2, 3, 4;
--> -1|-1|-1|-1|1
--> -2147483648|-32768|-9223372036854775808|-32768|1
--> 0|0|NULL|0|1
--> 5|32767|9223372036854775807|32767|1
--> 5|NULL|NULL|100000|1
SELECT b FROM edges ORDER BY b DESC NULLS LAST LIMIT 2;
--> 9223372036854775807
--> 0
SELECT i FROM edges WHERE s IN (40000, 32767) OR i > 2147483646.5;
--> 2147483647

-- Columns that hold one value, or only NULL, until a later load widens their range.
CREATE TABLE growing (k int NOT NULL, v int, label text) DISTRIBUTED BY (k);
CREATE TABLE fixed (k int NOT NULL, v int NOT NULL, label text NOT NULL) DISTRIBUTED BY (k);
INSERT INTO growing VALUES (7, NULL, 'a'), (7, NULL, 'a');
INSERT INTO fixed VALUES (8, 3, 'b');

SELECT * FROM growing g FULL JOIN fixed f ON g.k = f.k;
--> 7|NULL|a|NULL|NULL|NULL
--> 7|NULL|a|NULL|NULL|NULL
--> NULL|NULL|NULL|8|3|b
SELECT * FROM growing g JOIN fixed f ON g.label = f.label OR g.k + 1 = f.k;
--> 7|NULL|a|8|3|b
--> 7|NULL|a|8|3|b
SELECT f.v IS NULL, coalesce(f.label, 'none'), count(f.v), count(*) FROM growing g LEFT JOIN fixed f USING (k) GROUP BY 1, 2;
--> t|none|0|2
SELECT k FROM fixed WHERE v NOT IN (SELECT v FROM growing);
SELECT k, label, count(*) FROM fixed GROUP BY ROLLUP (k, label);
--> 8|NULL|1
--> 8|b|1
--> NULL|NULL|1
SELECT max(k), min(label), count(*) FROM fixed WHERE k > 8;
--> NULL|NULL|0
SELECT DISTINCT lag(v, 1, -100) OVER (ORDER BY k), lead(label, 1, 'other') OVER (ORDER BY k) FROM fixed;
--> -100|other
SELECT DISTINCT lag(v) OVER (ORDER BY k), min(v) OVER (ORDER BY k ROWS BETWEEN 2 PRECEDING AND 1 PRECEDING) FROM fixed;
--> NULL|NULL
SELECT DISTINCT (SELECT f.v FROM fixed f WHERE f.k = g.k), (SELECT count(*) FROM fixed f WHERE f.k = g.k) FROM growing g;
--> NULL|0
SELECT k, v, label FROM growing UNION SELECT k, v, label FROM fixed UNION SELECT -1, NULL, NULL;
--> -1|NULL|NULL
--> 7|NULL|a
--> 8|3|b

INSERT INTO growing SELECT i, -i, 'label ' || i FROM generate_series(1, 300) i;
INSERT INTO growing VALUES (8, 3, 'b'), (-2000000000, 2000000000, NULL);

SELECT * FROM growing g JOIN fixed f USING (label);
--> b|8|3|8|3
SELECT count(DISTINCT label), count(DISTINCT v), min(k), max(v) FROM growing;
--> 302|302|-2000000000|2000000000
SELECT k, v, label FROM growing INTERSECT SELECT k, v, label FROM fixed;
--> 8|3|b
SELECT count(*) FROM growing a JOIN growing b ON a.k = -b.v;
--> 304
SELECT total, count(*) FROM (SELECT sum(k) AS total FROM growing WHERE k BETWEEN 6 AND 8 GROUP BY k) s GROUP BY total;
--> 16|1
--> 21|1
--> 6|1

TRUNCATE growing;
INSERT INTO growing VALUES (1000, 1, 'c');

SELECT * FROM growing g FULL JOIN fixed f ON g.v + 2 = f.v;
--> 1000|1|c|8|3|b

DROP TABLE edges, growing, fixed;
