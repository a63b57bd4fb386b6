CREATE TABLE compared_items AS SELECT n AS id, (n / 10.0)::real AS rate, DATE '2024-01-01' + n AS day FROM generate_series(1, 3) n;
-- Grouping keys differ although their constants round to one value of the column's type.
SELECT id > 1.5, id > 1.7, id >= 1.5, 1.5 < id, grouping(id > 1.7) FROM compared_items GROUP BY GROUPING SETS (id > 1.5, id > 1.7, id >= 1.5, 1.5 < id);
--> NULL|NULL|NULL|f|1
--> NULL|NULL|NULL|t|1
--> NULL|NULL|f|NULL|1
--> NULL|NULL|t|NULL|1
--> NULL|f|NULL|NULL|0
--> NULL|t|NULL|NULL|0
--> f|NULL|NULL|NULL|1
--> t|NULL|NULL|NULL|1
SELECT id BETWEEN 1.5 AND 9, id BETWEEN 1.7 AND 9 FROM compared_items GROUP BY id, ROLLUP (id >= 1.5);
--> NULL|f
--> NULL|t
--> NULL|t
--> f|f
--> t|t
--> t|t
SELECT day > TIMESTAMP '2024-01-02 10:00', day > TIMESTAMP '2024-01-02 12:00' FROM compared_items GROUP BY ROLLUP (1, 2);
--> NULL|NULL
--> f|NULL
--> f|f
--> t|NULL
--> t|t
-- The values of IN that read no column of their own block get a common type.
SELECT id FROM compared_items WHERE rate NOT IN ((SELECT max(rate) FROM compared_items), 0.1);
--> 2
SELECT id FROM compared_items o WHERE EXISTS (SELECT FROM compared_items WHERE id = 1 AND rate IN (o.rate, 0.1));
--> 1
--> 2
--> 3
SELECT id, rate IN ((SELECT -rate), 0.1), rate IN (-rate, 0.1) FROM compared_items;
--> 1|f|f
--> 2|f|f
--> 3|f|f
SELECT id, a.rate IN (-b.id, 0.1) FROM compared_items a FULL JOIN compared_items b USING (id);
--> 1|f
--> 2|f
--> 3|f
SELECT rate, rate IN (count(*), 0.1), rate IN (max(id), 0.1) FROM compared_items GROUP BY ROLLUP (rate);
--> 0.1|t|f
--> 0.2|f|f
--> 0.3|f|f
--> NULL|NULL|NULL
DROP TABLE compared_items;
-- A star reads columns, and the keys of a window do not.
SELECT rate IN (row_number() OVER (ORDER BY id), 0.1), rate IN ((SELECT o.*), 0.1), rate IN (sum(id) OVER (), 0.1)
FROM (SELECT 1 AS id, 0.1::real AS rate) d, (SELECT 5 AS z) o;
--> t|f|f
