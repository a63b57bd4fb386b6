-- An expression raises no error on a row or in a CASE branch that the result does not need.
CREATE TABLE stock (id int, quantity int, note text);
INSERT INTO stock VALUES (1, 0, 'none'), (2, 5, '7'), (3, 2, '8');
CREATE TABLE selected (id int);
INSERT INTO selected VALUES (2), (4);
CREATE VIEW ratios AS SELECT id, quantity, 10 / quantity AS ratio, note::int AS number FROM stock;
SELECT CASE WHEN quantity <> 0 THEN ratio END FROM (SELECT quantity, 10 / quantity ratio FROM stock) s;
--> 2
--> 5
--> NULL
WITH s AS (SELECT id, quantity, ratio + 1 AS ratio FROM ratios) SELECT sum(CASE WHEN quantity <> 0 THEN ratio END), sum(ratio) FILTER (WHERE id > 1) FROM s;
--> 9|9
SELECT id, quantity = 0 OR ratio > 2, coalesce(nullif(id, 2), number) FROM ratios ORDER BY id;
--> 1|t|1
--> 2|f|7
--> 3|t|3
SELECT id, ratio, number FROM ratios JOIN selected USING (id);
--> 2|2|7
SELECT id, ratio FROM selected LEFT JOIN ratios USING (id);
--> 2|2
--> 4|NULL
SELECT id, CASE WHEN quantity <> 0 THEN ratio END FROM selected FULL JOIN ratios USING (id);
--> 1|NULL
--> 2|2
--> 3|5
--> 4|NULL
SELECT ratio FROM ratios WHERE id IN (TABLE selected);
--> 2
SELECT 10 / quantity FROM (SELECT * FROM stock ORDER BY quantity DESC) s LIMIT 1;
--> 2
SELECT id FROM stock WHERE 10 / (id - 1) > 5 AND id - 1 <> 0;
--> 2
INSERT INTO selected SELECT CASE WHEN quantity <> 0 THEN ratio END FROM ratios;
TABLE selected;
--> 2
--> 2
--> 4
--> 5
--> NULL
SELECT CASE WHEN quantity < 3 THEN ratio END FROM ratios;
--> ERROR 22012: division by zero
SELECT count(*) FROM ratios WHERE number > 7;
--> ERROR 22P02: invalid input syntax for type integer: "none"

-- A window function evaluates an argument only on the rows whose value it needs.
SELECT id, lead(10 / quantity) OVER w, nth_value(note::int, 2) OVER w, lead(id, 1, 10 / quantity) OVER w FROM stock WINDOW w AS (ORDER BY id);
--> 1|2|NULL|2
--> 2|5|7|3
--> 3|NULL|7|5
SELECT id, lead(ratio + id, nullif(id, 3), -1) OVER (ORDER BY id), first_value(number) OVER (ORDER BY id DESC) FROM ratios;
--> 1|4|8
--> 2|-1|8
--> 3|NULL|8
SELECT id, sum(10 / quantity) OVER (ORDER BY id DESC ROWS BETWEEN 2 PRECEDING AND 1 PRECEDING), count(note::int) OVER (ORDER BY id GROUPS BETWEEN 1 FOLLOWING AND UNBOUNDED FOLLOWING) FROM stock;
--> 1|7|2
--> 2|5|1
--> 3|NULL|0
SELECT lag(10 / quantity) OVER (ORDER BY id) FROM stock;
--> ERROR 22012: division by zero
SELECT sum(10 / quantity) OVER (ORDER BY id ROWS BETWEEN 2 PRECEDING AND 1 PRECEDING) FROM stock;
--> ERROR 22012: division by zero
SELECT percentile_disc(1) WITHIN GROUP (ORDER BY ratio) FILTER (WHERE id > 1) FROM ratios;
--> 5

-- A join key raises no error if the other input is empty, or if another join removes its row.
CREATE TABLE no_rows (id int);
ANALYZE stock;
ANALYZE selected;
ANALYZE no_rows;
SELECT s.id FROM stock s JOIN no_rows e ON s.note::int = e.id;
SELECT s.id FROM stock s JOIN selected e ON s.note::int = e.id WHERE e.id % 100 = 77;
SELECT e.id, s.id FROM no_rows e LEFT JOIN stock s ON s.note::int = e.id;
SELECT s.id FROM stock s JOIN (SELECT max(id) AS id FROM no_rows) e ON s.note::int = e.id;
SELECT id FROM stock WHERE note::int IN (TABLE no_rows);
SELECT s.id, e.k FROM stock s LEFT JOIN (SELECT NULL::int AS k FROM selected) e ON s.note::int = e.k;
--> 1|NULL
--> 2|NULL
--> 3|NULL
SELECT s.id, t.id FROM stock s JOIN (SELECT max(id) - 3 AS id FROM selected) m USING (id) JOIN stock t ON s.note::int = t.id + 4;
--> 2|3
SELECT s.id FROM stock s JOIN selected e ON s.note::int = e.id;
--> ERROR 22P02: invalid input syntax for type integer: "none"
SELECT s.id, e.id FROM stock s FULL JOIN selected e ON s.note::int = e.id + 1;
--> ERROR 22P02: invalid input syntax for type integer: "none"
SELECT s.id FROM stock s JOIN selected e ON s.note::int = e.id JOIN selected f ON s.note::int + 1 = f.id;
--> ERROR 22P02: invalid input syntax for type integer: "none"
SELECT s.id FROM stock s FULL JOIN (SELECT NULL::int AS k FROM selected) e ON s.note::int = e.k;
--> ERROR 22P02: invalid input syntax for type integer: "none"
SELECT CASE WHEN 't'::boolean THEN id WHEN (SELECT false) THEN 0 END FROM stock UNION ALL SELECT note::int FROM stock;
--> ERROR 22P02: invalid input syntax for type integer: "none"

-- A RANGE frame that excludes the failing row, and one that includes it.
SELECT id, sum(10 / quantity) OVER w, string_agg((10 / quantity)::text, note::int::text) OVER w FROM stock WINDOW w AS (ORDER BY id::float8 RANGE BETWEEN 1 FOLLOWING AND 2 FOLLOWING);
--> 1|7|285
--> 2|5|5
--> 3|NULL|NULL
SELECT sum(10 / quantity) OVER (ORDER BY id RANGE BETWEEN 2 PRECEDING AND 1 PRECEDING) FROM stock;
--> ERROR 22012: division by zero
SELECT count(10 / quantity) OVER () FROM stock;
--> ERROR 22012: division by zero
SELECT id FROM (SELECT id, lag(10 / quantity) OVER (ORDER BY id) AS previous FROM stock) s WHERE previous IS NULL;
--> ERROR 22012: division by zero

-- A condition on one input of a join guards that input's key.
SELECT s.id, e.id FROM stock s LEFT JOIN (VALUES (2)) e (id) ON s.quantity > 0 AND e.id = s.note::int - 5;
--> 1|NULL
--> 2|2
--> 3|NULL
SELECT s.id, e.id FROM (VALUES (2)) e (id) RIGHT JOIN stock s ON s.quantity > 0 AND e.id = s.note::int - 5;
--> 1|NULL
--> 2|2
--> 3|NULL
SELECT id FROM stock s WHERE NOT EXISTS (SELECT FROM selected e WHERE s.quantity > 0 AND e.id = s.note::int - 5 OFFSET 0);
--> 1
--> 3
SELECT s.id, e.id FROM stock s LEFT JOIN selected e ON s.quantity >= 0 AND e.id = s.note::int - 5;
--> ERROR 22P02: invalid input syntax for type integer: "none"

-- CASE, OR, AND and FILTER guard subqueries and sort keys.
SELECT id, CASE WHEN quantity <> 0 THEN 10 / quantity > ALL (SELECT id FROM selected e WHERE e.id >= s.id) END FROM stock s;
--> 1|NULL
--> 2|f
--> 3|f
SELECT id, CASE WHEN quantity <> 0 THEN 10 / quantity IN (TABLE selected) END, CASE WHEN quantity <> 0 THEN (id, ratio) NOT IN (SELECT id, id FROM selected) END FROM ratios;
--> 1|NULL|NULL
--> 2|t|f
--> 3|t|NULL
SELECT id FROM stock s WHERE id > 1 OR id = (SELECT id FROM stock t WHERE t.id <= s.id);
--> 1
--> 2
--> 3
SELECT id FROM stock s WHERE id > 2 OR id = (SELECT id FROM stock t WHERE t.id <= s.id);
--> ERROR 21000: more than one row returned by a subquery used as an expression
SELECT id FROM stock s WHERE quantity = 0 OR EXISTS (SELECT FROM selected e WHERE e.id >= 10 / quantity);
--> 1
--> 2
--> 3
SELECT id, quantity <> 0 AND EXISTS (SELECT FROM selected e WHERE e.id >= 10 / quantity) FROM stock;
--> 1|f
--> 2|t
--> 3|t
SELECT id FROM stock s WHERE (SELECT count(*) FROM stock t WHERE t.id <= s.id) > 1 OR id = (SELECT id FROM stock t WHERE t.id <= s.id);
--> 1
--> 2
--> 3
SELECT string_agg(note, ',' ORDER BY 10 / quantity DESC) FILTER (WHERE quantity <> 0) FROM stock;
--> 8,7
SELECT sum(10 / quantity) FILTER (WHERE quantity <> 0 AND random() < 2) FROM stock;
--> 7
SELECT sum(10 / quantity) FILTER (WHERE quantity <> 0 AND random() < 2) OVER () FROM stock;
--> 7
--> 7
--> 7

-- FILTER does not apply to the fraction of a percentile.
SELECT fraction, percentile_cont(fraction) WITHIN GROUP (ORDER BY 10 / quantity) FILTER (WHERE id > 1) FROM stock, (VALUES (0.5), (0.75)) v (fraction) GROUP BY ROLLUP (fraction);
--> 0.5|3.5
--> 0.75|4.25
--> NULL|NULL
SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY id) FILTER (WHERE note <> '') FROM stock WHERE 10 / quantity > 1 AND quantity <> 0;
--> 2.5
-- A malformed template fails only where its value is needed.
SELECT lead(1, 0, to_number(n::text, 'FM9G999D9EEEE')) OVER (ORDER BY n) FROM generate_series(1, 2) n;
--> 1
--> 1
