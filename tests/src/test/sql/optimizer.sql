-- Rewrites that only large inputs trigger: eager aggregation, late lookups and shared filters.
CREATE TABLE purchases (id int NOT NULL, item_id int, shop_id int, amount numeric(9,2)) DISTRIBUTED BY (id);
CREATE TABLE articles (item_id int NOT NULL, name text, kind int) DISTRIBUTED BY (item_id);
CREATE TABLE shops (shop_id int NOT NULL, name text) DISTRIBUTED RANDOMLY;
INSERT INTO purchases SELECT i, nullif(i % 310, 7), i * 7 % 400, i * 37 % 1009 / 4.0 FROM generate_series(1, 4000) i;
INSERT INTO articles SELECT i, 'item with a long name ' || i, i % 3 FROM generate_series(0, 299) i;
INSERT INTO shops SELECT i, 'shop with a long name ' || i FROM generate_series(0, 389) i;
-- One duplicate key, which the statistics cannot reveal.
INSERT INTO articles VALUES (5, 'second item 5', 2);

SELECT kind, count(*), sum(amount), avg(amount) FROM purchases JOIN articles USING (item_id) GROUP BY kind;
--> 0|1293|162942.50|126.0189481825212684
--> 1|1281|161538.50|126.1034348165495706
--> 2|1306|164518.75|125.9714777947932619
SELECT name, count(*), max(amount) FROM purchases LEFT JOIN articles USING (item_id) GROUP BY name ORDER BY 2 DESC, 1 LIMIT 4;
--> NULL|133|250.50
--> item with a long name 1|13|246.75
--> item with a long name 10|13|237.25
--> item with a long name 100|13|246.25
SELECT count(*), sum(amount) FROM purchases JOIN articles USING (item_id) WHERE kind = 9;
--> 0|NULL
SELECT f.id, amount, i.name, s.name FROM purchases f JOIN articles i USING (item_id) LEFT JOIN shops s USING (shop_id)
ORDER BY amount DESC, s.name, f.id LIMIT 6;
--> 3736|252.00|item with a long name 16|shop with a long name 152
--> 709|252.00|item with a long name 89|shop with a long name 163
--> 1718|252.00|item with a long name 168|shop with a long name 26
--> 2727|252.00|item with a long name 247|shop with a long name 289
--> 2427|251.75|item with a long name 257|shop with a long name 189
--> 1418|251.75|item with a long name 178|shop with a long name 326
SELECT f.id, f.item_id, i.name, s.name FROM purchases f JOIN articles i USING (item_id) LEFT JOIN shops s USING (shop_id)
WHERE f.item_id >= 5 ORDER BY f.item_id, i.name DESC, f.id LIMIT 3 OFFSET 12;
--> 3725|5|second item 5|shop with a long name 75
--> 5|5|item with a long name 5|shop with a long name 35
--> 315|5|item with a long name 5|shop with a long name 205
SELECT f.id, f.item_id, s.name FROM purchases f LEFT JOIN shops s USING (shop_id) ORDER BY f.item_id DESC, s.name DESC, f.id LIMIT 3;
--> 1557|NULL|shop with a long name 99
--> 3727|NULL|shop with a long name 89
--> 7|NULL|shop with a long name 49
SELECT f.id, i.name, s.name FROM purchases f JOIN articles i USING (item_id) LEFT JOIN shops s ON s.shop_id = i.kind + 388
ORDER BY f.id DESC, i.name LIMIT 3;
--> 4000|item with a long name 280|shop with a long name 389
--> 3999|item with a long name 279|shop with a long name 388
--> 3998|item with a long name 278|NULL
WITH totals AS (SELECT shop_id % 5 AS g, item_id % 2 AS parity, sum(amount) AS total FROM purchases GROUP BY 1, 2)
SELECT a.g, a.total, b.total FROM totals a JOIN totals b USING (g) WHERE a.parity = 0 AND b.parity = 1 AND a.g < 2;
--> 0|49520.75|50948.50
--> 1|50192.75|50359.25
SELECT kind, item_id % 2, count(*), min(name) FROM articles WHERE item_id < 7 GROUP BY ROLLUP (1, 2);
--> 0|0|2|item with a long name 0
--> 0|1|1|item with a long name 3
--> 0|NULL|3|item with a long name 0
--> 1|0|1|item with a long name 4
--> 1|1|1|item with a long name 1
--> 1|NULL|2|item with a long name 1
--> 2|0|1|item with a long name 2
--> 2|1|2|item with a long name 5
--> 2|NULL|3|item with a long name 2
--> NULL|NULL|8|item with a long name 0
-- Products beyond 38 declared digits keep their scale, whether or not the values fit a long.
SELECT sum(a * (1 - a) * (a + 2.5)), max(a * a * a + 1), avg(a * a * a), sum(b * b * b) FROM (SELECT amount::numeric(15,2) AS a, (amount * 1000000)::numeric(15,2) AS b FROM purchases) p;
--> -16107347832.421875|16003009.000000|3995440.726566406250|15981762906265625000000000000.000000
DROP TABLE purchases, articles, shops;
