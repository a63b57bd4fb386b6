-- Every join type and form of condition.
CREATE TABLE l (k int, a text) DISTRIBUTED BY (k);
CREATE TABLE r (k bigint, b text) DISTRIBUTED RANDOMLY;
CREATE TABLE s (k smallint, c text) DISTRIBUTED REPLICATED;
CREATE TABLE empty (k int, d text);
INSERT INTO l VALUES (1, 'l1'), (2, 'l2'), (2, 'l2b'), (3, 'l3'), (NULL, 'ln');
INSERT INTO r VALUES (2, 'r2'), (3, 'r3'), (3, 'r3b'), (4, 'r4'), (NULL, 'rn');
INSERT INTO s VALUES (1, 's1'), (3, 's3'), (5, 's5'), (NULL, 'sn');

SELECT * FROM l JOIN r USING (k);
--> 2|l2b|r2
--> 2|l2|r2
--> 3|l3|r3
--> 3|l3|r3b
SELECT * FROM l NATURAL LEFT JOIN r;
--> 1|l1|NULL
--> 2|l2b|r2
--> 2|l2|r2
--> 3|l3|r3
--> 3|l3|r3b
--> NULL|ln|NULL
SELECT k, l.k, r.k FROM l RIGHT JOIN r USING (k);
--> 2|2|2
--> 2|2|2
--> 3|3|3
--> 3|3|3
--> 4|NULL|4
--> NULL|NULL|NULL
SELECT * FROM l FULL JOIN r USING (k) FULL JOIN s USING (k);
--> 1|l1|NULL|s1
--> 2|l2b|r2|NULL
--> 2|l2|r2|NULL
--> 3|l3|r3b|s3
--> 3|l3|r3|s3
--> 4|NULL|r4|NULL
--> 5|NULL|NULL|s5
--> NULL|NULL|NULL|sn
--> NULL|NULL|rn|NULL
--> NULL|ln|NULL|NULL
SELECT count(*) FROM l CROSS JOIN r, s;
--> 100
SELECT j.* FROM (l JOIN r USING (k)) j (key) WHERE key > 2;
--> 3|l3|r3
--> 3|l3|r3b
SELECT a, b, c FROM l LEFT JOIN r JOIN s ON s.k = r.k ON r.k = l.k;
--> l1|NULL|NULL
--> l2b|NULL|NULL
--> l2|NULL|NULL
--> l3|r3b|s3
--> l3|r3|s3
--> ln|NULL|NULL
SELECT a, b, c FROM l LEFT JOIN r ON r.k = l.k LEFT JOIN s ON s.k = coalesce(r.k, 5);
--> l1|NULL|s5
--> l2b|r2|NULL
--> l2|r2|NULL
--> l3|r3b|s3
--> l3|r3|s3
--> ln|NULL|s5

-- A condition in ON keeps the unmatched rows that the same condition in WHERE removes.
SELECT a, b FROM l LEFT JOIN r ON r.k = l.k AND a = 'l2' AND b <> 'r3';
--> l1|NULL
--> l2b|NULL
--> l2|r2
--> l3|NULL
--> ln|NULL
SELECT a, b FROM l LEFT JOIN r ON r.k = l.k WHERE b <> 'r3';
--> l2b|r2
--> l2|r2
--> l3|r3b
SELECT a FROM l LEFT JOIN r ON r.k = l.k WHERE r.k IS NULL;
--> l1
--> ln
SELECT a, b FROM l FULL JOIN r ON r.k = l.k AND b > 'r3' WHERE a IS DISTINCT FROM 'l1';
--> NULL|r2
--> NULL|r3
--> NULL|r4
--> NULL|rn
--> l2b|NULL
--> l2|NULL
--> l3|r3b
--> ln|NULL
SELECT a, b FROM l LEFT JOIN r ON false;
--> l1|NULL
--> l2b|NULL
--> l2|NULL
--> l3|NULL
--> ln|NULL
SELECT a, one FROM l LEFT JOIN (SELECT k, 1 AS one FROM s) x USING (k);
--> l1|1
--> l2b|NULL
--> l2|NULL
--> l3|1
--> ln|NULL

-- Non-equality conditions and a cyclic join graph
SELECT a, b FROM l JOIN r ON l.k > r.k OR l.k + 3 = r.k;
--> l1|r4
--> l3|r2
SELECT a, b FROM l RIGHT JOIN r ON r.k BETWEEN l.k - 1 AND l.k;
--> NULL|r4
--> NULL|rn
--> l2b|r2
--> l2|r2
--> l3|r2
--> l3|r3
--> l3|r3b
SELECT a, b, c FROM l, r, s WHERE l.k = r.k AND r.k = s.k AND s.k + length(b) = l.k + 2;
--> l3|r3|s3

-- A runtime filter must pass the NULL keys of IS NOT DISTINCT FROM.
SELECT a, b FROM l JOIN r ON l.k IS NOT DISTINCT FROM r.k;
--> l2b|r2
--> l2|r2
--> l3|r3
--> l3|r3b
--> ln|rn
SELECT a, c FROM l JOIN s ON l.k IS NOT DISTINCT FROM s.k WHERE c = 'sn';
--> ln|sn

-- The unmatched rows of a replicated table appear once, and not once per node.
SELECT a, c FROM l RIGHT JOIN s ON l.k = s.k;
--> NULL|s5
--> NULL|sn
--> l1|s1
--> l3|s3
SELECT a, c FROM l FULL JOIN s ON l.k = s.k;
--> NULL|s5
--> NULL|sn
--> l1|s1
--> l2b|NULL
--> l2|NULL
--> l3|s3
--> ln|NULL
SELECT c FROM s WHERE NOT EXISTS (SELECT 1 FROM r WHERE r.k = s.k);
--> s1
--> s5
--> sn
SELECT c FROM s WHERE k IN (SELECT k FROM r);
--> s3

-- An empty side skips no barrier.
SELECT count(*), count(d) FROM l JOIN empty USING (k);
--> 0|0
SELECT count(*), count(d) FROM l LEFT JOIN empty USING (k);
--> 5|0
SELECT count(*), count(a) FROM l RIGHT JOIN empty USING (k);
--> 0|0
SELECT count(*), count(a) FROM empty FULL JOIN l USING (k);
--> 5|5
SELECT count(*) FROM empty x FULL JOIN empty y USING (k);
--> 0
SELECT count(*) FROM empty WHERE NOT EXISTS (SELECT 1 FROM l WHERE l.k = empty.k);
--> 0
SELECT count(*) FROM l, empty;
--> 0

SELECT k FROM l, r;
--> ERROR 42702: column reference "k" is ambiguous
SELECT 1 FROM l, l;
--> ERROR 42712: table name "l" specified more than once
-- The alias of a join hides the names in it.
SELECT x.a, j.b, j.c FROM (SELECT 1 a) x, ((SELECT 2 b) x JOIN (SELECT 3 c) y ON x.b < y.c) j;
--> 1|2|3
SELECT 1 FROM l x, (l x CROSS JOIN r);
--> ERROR 42712: table name "x" specified more than once
SELECT 1 FROM l x, (l x CROSS JOIN LATERAL (SELECT x.k) y) j;
--> ERROR 42P09: table reference "x" is ambiguous
SELECT 1 FROM l JOIN r USING (a);
--> ERROR 42703: column "a" specified in USING clause does not exist in right table
SELECT 1 FROM l JOIN r ON l.k;
--> ERROR 42804: argument of JOIN/ON must be type boolean, not type integer
SELECT 1 FROM l JOIN r ON a = r.k;
--> ERROR 42883: operator does not exist: text = bigint
DROP TABLE l, r, s, empty;
