-- The tests into which NOT IN and NOT BETWEEN expand can be the keys of a plain GROUP BY.
CREATE TABLE negated_keys AS SELECT * FROM (VALUES (1, 2), (3, 3), (3, 4), (NULL, 2), (5, NULL)) v (k, j);
SELECT 1 NOT IN (k, k, 1) FROM negated_keys GROUP BY 1 <> k;
--> f
--> f
--> f
SELECT 2 NOT IN (k, j), count(*) FROM negated_keys GROUP BY 2 <> k, 2 <> j;
--> NULL|1
--> f|1
--> f|1
--> t|2
SELECT k NOT BETWEEN 2 AND 4, count(*) FROM negated_keys GROUP BY k < 2, k > 4;
--> NULL|1
--> f|2
--> t|1
--> t|1
SELECT k NOT IN (1, 2, j), count(*) FROM negated_keys GROUP BY k NOT IN (1, 2), k <> j;
--> NULL|1
--> NULL|1
--> f|1
--> f|1
--> t|1
SELECT k NOT BETWEEN SYMMETRIC 4 AND 2, count(*) FROM negated_keys GROUP BY k < 4, k > 2, k < 2 OR k > 4;
--> NULL|1
--> f|2
--> t|1
--> t|1
SELECT (k, j) NOT IN ((1, 2), (3, 4)), count(*) FROM negated_keys GROUP BY k <> 1, j <> 2, (k, j) <> (3, 4);
--> NULL|1
--> f|1
--> f|1
--> t|1
--> t|1
DROP TABLE negated_keys;
