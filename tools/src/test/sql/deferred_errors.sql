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
