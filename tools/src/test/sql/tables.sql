-- INSERT, CREATE TABLE AS, TRUNCATE and views.
CREATE TABLE items (id int NOT NULL, name varchar(5), code char(3), price numeric(6,2), added date) DISTRIBUTED BY (name) SORTED BY (id);
INSERT INTO items VALUES (1, 'tea', 'a', 1.005, '2026-01-01'), ('2', 42, DEFAULT, '7', NULL);
INSERT INTO items (price, id) VALUES (3, 2.5), ((SELECT max(price) FROM items), 4);
INSERT INTO items VALUES (5);
INSERT INTO items (id, added) SELECT id + 10, '2026-02-02' FROM items WHERE id < 3;
INSERT INTO items (SELECT id + 20, name FROM items ORDER BY id LIMIT 1);
INSERT INTO items (id, name) VALUES (6, 'too long');
INSERT INTO items (id, price) VALUES (6, 10000);
INSERT INTO items (id, added) VALUES (6, 1);
INSERT INTO items (id, id) VALUES (6, 6);
INSERT INTO items (id, missing) VALUES (6, 6);
INSERT INTO items (id) VALUES (6, 6);
INSERT INTO items (id, name) SELECT 6;
INSERT INTO items SELECT 100 / (id - 5) FROM items;
SELECT * FROM items;

CREATE TABLE totals (has_price) AS SELECT price > 0, count(*), sum(price), avg(id), 'all' AS label FROM items GROUP BY 1 DISTRIBUTED RANDOMLY;
SELECT has_price, count, sum, avg, label FROM totals;
CREATE TABLE nothing AS SELECT * FROM items WITH NO DATA;
SELECT count(*) FROM nothing;
CREATE TABLE twice AS SELECT id, id FROM items;
CREATE TABLE items (id int);
CREATE TABLE IF NOT EXISTS items (id int);

CREATE VIEW priced (item) AS SELECT id, price FROM items WHERE price IS NOT NULL ORDER BY price DESC, id;
CREATE VIEW cheap AS WITH low AS (SELECT min(price) FROM priced) SELECT item FROM priced WHERE price IN (TABLE low);
SELECT * FROM priced LIMIT 1;
WITH items AS (SELECT 1) SELECT a.item, b.price FROM cheap a JOIN priced b USING (item);
CREATE OR REPLACE VIEW cheap AS SELECT item FROM priced WHERE price < 5;
SELECT * FROM cheap;
TRUNCATE items;
SELECT count(*) FROM cheap;
DROP TABLE IF EXISTS items, totals, nothing, missing CASCADE;
SELECT * FROM cheap;
