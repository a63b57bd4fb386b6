-- Every join type and form of condition.
CREATE TABLE l (k int, a text) DISTRIBUTED BY (k);
CREATE TABLE r (k bigint, b text) DISTRIBUTED RANDOMLY;
CREATE TABLE s (k smallint, c text) DISTRIBUTED REPLICATED;
CREATE TABLE empty (k int, d text);
INSERT INTO l VALUES (1, 'l1'), (2, 'l2'), (2, 'l2b'), (3, 'l3'), (NULL, 'ln');
INSERT INTO r VALUES (2, 'r2'), (3, 'r3'), (3, 'r3b'), (4, 'r4'), (NULL, 'rn');
INSERT INTO s VALUES (1, 's1'), (3, 's3'), (5, 's5'), (NULL, 'sn');

SELECT * FROM l JOIN r USING (k);
SELECT * FROM l NATURAL LEFT JOIN r;
SELECT k, l.k, r.k FROM l RIGHT JOIN r USING (k);
SELECT * FROM l FULL JOIN r USING (k) FULL JOIN s USING (k);
SELECT count(*) FROM l CROSS JOIN r, s;
SELECT j.* FROM (l JOIN r USING (k)) j (key) WHERE key > 2;
SELECT a, b, c FROM l LEFT JOIN r JOIN s ON s.k = r.k ON r.k = l.k;
SELECT a, b, c FROM l LEFT JOIN r ON r.k = l.k LEFT JOIN s ON s.k = coalesce(r.k, 5);

-- A condition in ON keeps the unmatched rows that the same condition in WHERE removes.
SELECT a, b FROM l LEFT JOIN r ON r.k = l.k AND a = 'l2' AND b <> 'r3';
SELECT a, b FROM l LEFT JOIN r ON r.k = l.k WHERE b <> 'r3';
SELECT a FROM l LEFT JOIN r ON r.k = l.k WHERE r.k IS NULL;
SELECT a, b FROM l FULL JOIN r ON r.k = l.k AND b > 'r3' WHERE a IS DISTINCT FROM 'l1';
SELECT a, b FROM l LEFT JOIN r ON false;
SELECT a, one FROM l LEFT JOIN (SELECT k, 1 AS one FROM s) x USING (k);

-- Non-equality conditions and a cyclic join graph
SELECT a, b FROM l JOIN r ON l.k > r.k OR l.k + 3 = r.k;
SELECT a, b FROM l RIGHT JOIN r ON r.k BETWEEN l.k - 1 AND l.k;
SELECT a, b, c FROM l, r, s WHERE l.k = r.k AND r.k = s.k AND s.k + length(b) = l.k + 2;

-- A runtime filter must pass the NULL keys of IS NOT DISTINCT FROM.
SELECT a, b FROM l JOIN r ON l.k IS NOT DISTINCT FROM r.k;
SELECT a, c FROM l JOIN s ON l.k IS NOT DISTINCT FROM s.k WHERE c = 'sn';

-- The unmatched rows of a replicated table appear once, and not once per node.
SELECT a, c FROM l RIGHT JOIN s ON l.k = s.k;
SELECT a, c FROM l FULL JOIN s ON l.k = s.k;
SELECT c FROM s WHERE NOT EXISTS (SELECT 1 FROM r WHERE r.k = s.k);
SELECT c FROM s WHERE k IN (SELECT k FROM r);

-- An empty side skips no barrier.
SELECT count(*), count(d) FROM l JOIN empty USING (k);
SELECT count(*), count(d) FROM l LEFT JOIN empty USING (k);
SELECT count(*), count(a) FROM l RIGHT JOIN empty USING (k);
SELECT count(*), count(a) FROM empty FULL JOIN l USING (k);
SELECT count(*) FROM empty x FULL JOIN empty y USING (k);
SELECT count(*) FROM empty WHERE NOT EXISTS (SELECT 1 FROM l WHERE l.k = empty.k);
SELECT count(*) FROM l, empty;

SELECT k FROM l, r;
SELECT 1 FROM l, l;
SELECT 1 FROM l JOIN r USING (a);
SELECT 1 FROM l JOIN r ON l.k;
SELECT 1 FROM l JOIN r ON a = r.k;
DROP TABLE l, r, s, empty;
