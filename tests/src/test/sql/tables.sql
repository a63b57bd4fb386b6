-- INSERT, CREATE TABLE AS, TRUNCATE and views.
CREATE TABLE items (id int NOT NULL, name varchar(5), code char(3), price numeric(6,2), added date) DISTRIBUTED BY (name) SORTED BY (id);
INSERT INTO items VALUES (1, 'tea', 'a', 1.005, '2026-01-01'), ('2', 42, DEFAULT, '7', NULL);
INSERT INTO items (price, id) VALUES (3, 2.5), ((SELECT max(price) FROM items), 4);
INSERT INTO items VALUES (5);
INSERT INTO items (id, added) SELECT id + 10, '2026-02-02' FROM items WHERE id < 3;
INSERT INTO items (SELECT id + 20, name FROM items ORDER BY id LIMIT 1);
INSERT INTO items (id, name) VALUES (6, 'too long');
--> ERROR 22001: value too long for type character varying(5)
INSERT INTO items (id, price) VALUES (6, 10000);
--> ERROR 22003: numeric field overflow
INSERT INTO items (id, added) VALUES (6, 1);
--> ERROR 42804: column "added" is of type date but expression is of type integer
INSERT INTO items (id, id) VALUES (6, 6);
--> ERROR 42701: column "id" specified more than once
INSERT INTO items (id, missing) VALUES (6, 6);
--> ERROR 42703: column "missing" of relation "items" does not exist
INSERT INTO items (id) VALUES (6, 6);
--> ERROR 42601: INSERT has more expressions than target columns
INSERT INTO items (id, name) SELECT 6;
--> ERROR 42601: INSERT has more target columns than expressions
INSERT INTO items SELECT 100 / (id - 5) FROM items;
--> ERROR 22012: division by zero
SELECT * FROM items;
--> 11|NULL|NULL|NULL|2026-02-02
--> 12|NULL|NULL|NULL|2026-02-02
--> 1|tea|a  |1.01|2026-01-01
--> 21|tea|NULL|NULL|NULL
--> 2|42|NULL|7.00|NULL
--> 3|NULL|NULL|3.00|NULL
--> 4|NULL|NULL|7.00|NULL
--> 5|NULL|NULL|NULL|NULL

CREATE TABLE totals (has_price) AS SELECT price > 0, count(*), sum(price), avg(id), 'all' AS label FROM items GROUP BY 1 DISTRIBUTED RANDOMLY;
SELECT has_price, count, sum, avg, label FROM totals;
--> NULL|4|NULL|12.2500000000000000|all
--> t|4|18.01|2.5000000000000000|all
CREATE TABLE nothing AS SELECT * FROM items WITH NO DATA;
SELECT count(*) FROM nothing;
--> 0
CREATE TABLE twice AS SELECT id, id FROM items;
--> ERROR 42701: column "id" specified more than once
CREATE TABLE items (id int);
--> ERROR 42P07: relation "items" already exists
CREATE TABLE IF NOT EXISTS items (id int);

CREATE VIEW priced (item) AS SELECT id, price FROM items WHERE price IS NOT NULL ORDER BY price DESC, id;
CREATE VIEW cheap AS WITH low AS (SELECT min(price) FROM priced) SELECT item FROM priced WHERE price IN (TABLE low);
SELECT * FROM priced LIMIT 1;
--> 2|7.00
WITH items AS (SELECT 1) SELECT a.item, b.price FROM cheap a JOIN priced b USING (item);
--> 1|1.01
CREATE OR REPLACE VIEW cheap AS SELECT item FROM priced WHERE price < 5;
SELECT * FROM cheap;
--> 1
--> 3
TRUNCATE items;
SELECT count(*) FROM cheap;
--> 0
DROP TABLE IF EXISTS items, totals, nothing, missing CASCADE;
SELECT * FROM cheap;
--> ERROR 42P01: relation "cheap" does not exist
