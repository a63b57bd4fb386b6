-- A join key raises its error only on a row that no other key rejects.
CREATE TABLE coded_items AS SELECT * FROM (VALUES (1, '1'), (2, 'x')) v (id, code);
ANALYZE coded_items;
SELECT a.id, CASE WHEN a.id < 0 THEN (SELECT max(code::int) FROM coded_items) END
FROM coded_items a JOIN generate_series(1, 1000) b (id) ON a.code::int = b.id JOIN coded_items c ON a.id = c.id - 1;
--> 1|NULL
-- Two keys fail on the same row.
SELECT a.id FROM coded_items a JOIN coded_items b ON a.code::int = b.id JOIN coded_items c ON a.code::bigint = c.id;
--> ERROR 22P02: invalid input syntax for type integer: "x"
SELECT a.id FROM coded_items a JOIN coded_items b ON a.code::int = b.id JOIN coded_items c ON a.id = c.id + 1;
--> ERROR 22P02: invalid input syntax for type integer: "x"
-- A later filter that the row passes does not hide its error.
SELECT id FROM (SELECT a.id FROM coded_items a JOIN coded_items b ON a.code::int = b.id GROUP BY a.id) s WHERE id > 0;
--> ERROR 22P02: invalid input syntax for type integer: "x"
-- An inequality with a further input removes the row.
SELECT a.id, CASE WHEN a.id < 0 THEN (SELECT max(code::int) FROM coded_items) END
FROM coded_items a JOIN coded_items b ON a.code::int = b.id WHERE a.id < (SELECT max(id) FROM coded_items);
--> 1|NULL
-- Each subquery of an OR guards the later ones.
SELECT count(*) FROM coded_items a WHERE
  a.id IN (SELECT id FROM coded_items WHERE id = 8) OR
  a.id IN (SELECT id FROM coded_items WHERE id = 7) OR
  a.id IN (SELECT id FROM coded_items WHERE id = 6) OR
  a.id IN (SELECT id FROM coded_items WHERE id = 5) OR
  a.id IN (SELECT id FROM coded_items WHERE id = 4) OR
  a.id IN (SELECT id FROM coded_items WHERE id = 3) OR
  a.id IN (SELECT id FROM coded_items WHERE id = 2) OR
  a.id IN (SELECT id FROM coded_items WHERE id = 1) OR
  EXISTS (SELECT FROM coded_items b WHERE b.id = 1 / (a.id - 1));
--> 2
SELECT count(*) FROM coded_items a WHERE
  EXISTS (SELECT FROM coded_items b WHERE b.id + 7 = a.id) OR
  EXISTS (SELECT FROM coded_items b WHERE b.id + 5 = a.id) OR
  EXISTS (SELECT FROM coded_items b WHERE b.id + 0 = a.id) OR
  EXISTS (SELECT FROM coded_items b WHERE b.id = 1 / (a.id - 1));
--> 2
-- A subquery above DISTINCT, and a scalar subquery without an aggregate, remove the row.
SELECT * FROM (SELECT DISTINCT a.id FROM coded_items a JOIN coded_items b ON a.code::int = b.id) s
WHERE id < (SELECT max(id) FROM coded_items);
--> 1
SELECT a.id, CASE WHEN a.id < 0 THEN (SELECT max(code::int) FROM coded_items) END
FROM coded_items a JOIN coded_items b ON a.code::int = b.id WHERE a.id < (SELECT id FROM coded_items WHERE code = 'x');
--> 1|NULL
-- A failed key is neither a match nor the absence of one.
SELECT a.id FROM coded_items a LEFT JOIN coded_items b ON a.id = b.code::int WHERE b.id IS NULL;
--> ERROR 22P02: invalid input syntax for type integer: "x"
SELECT id FROM coded_items a WHERE NOT EXISTS (SELECT FROM coded_items b WHERE b.code::int = a.id);
--> ERROR 22P02: invalid input syntax for type integer: "x"
SELECT id, (SELECT count(*) FROM coded_items b WHERE b.code::int = a.id) FROM coded_items a WHERE id = 1;
--> ERROR 22P02: invalid input syntax for type integer: "x"
DROP TABLE coded_items;
