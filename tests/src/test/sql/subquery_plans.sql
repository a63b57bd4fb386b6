-- The rewrites that compete by cost, and partitioning across unions and windows.
CREATE TABLE trips (id int NOT NULL, rider int, city int, fare int, note text) DISTRIBUTED BY (id);
CREATE TABLE tips (id int, rider int, amount int) DISTRIBUTED BY (id);
CREATE TABLE riders (rider int, code text NOT NULL, city int, name text) DISTRIBUTED BY (rider);
CREATE TABLE towns (city int, size int) DISTRIBUTED RANDOMLY;
INSERT INTO trips SELECT i, nullif(i * 7 % 320, 3), nullif(i % 23, 4), i * 37 % 101, 'note ' || i FROM generate_series(1, 900) i;
INSERT INTO tips SELECT nullif(i * 5 % 700, 10), nullif(i % 40, 3), i % 9 FROM generate_series(1, 300) i;
INSERT INTO riders SELECT nullif(i % 300, 5), 'code ' || i % 305, nullif(i % 23, 5), 'rider ' || i FROM generate_series(0, 309) i;
INSERT INTO towns SELECT i, i % 11 FROM generate_series(0, 21) i;
SELECT r.name, t.total FROM riders r LEFT JOIN (SELECT rider, sum(fare) AS total FROM trips GROUP BY 1) t USING (rider) WHERE code IN ('code 3', 'code 5', 'code 8') ORDER BY 1;
--> rider 3|NULL
--> rider 308|192
--> rider 5|NULL
--> rider 8|192
SELECT r.name, t.n FROM riders r JOIN (SELECT rider, count(*) AS n FROM trips GROUP BY 1) t ON r.rider IS NOT DISTINCT FROM t.rider WHERE code IN ('code 5', 'code 8') ORDER BY 1;
--> rider 5|3
--> rider 8|3
SELECT count(*), sum(n) FROM riders r JOIN towns USING (city) JOIN (SELECT rider, rank() OVER (PARTITION BY rider ORDER BY fare) AS n FROM trips) t USING (rider) WHERE size = 2;
--> 76|147
-- The key is no partition key, or lies below a limit, so the subquery needs all of its rows.
SELECT r.name, n FROM riders r JOIN (SELECT rider, rank() OVER (PARTITION BY city ORDER BY fare) AS n FROM trips) t USING (rider) WHERE code = 'code 8' ORDER BY 1, 2;
--> rider 8|16
--> rider 8|25
--> rider 8|34
SELECT count(*) FROM riders JOIN (SELECT rider FROM trips GROUP BY 1 ORDER BY 1 LIMIT 9) t USING (rider) WHERE code IN ('code 8', 'code 80');
--> 1
SELECT t.id, p.id FROM trips t LEFT JOIN LATERAL (SELECT id FROM trips e WHERE e.rider = t.rider AND e.id < t.id ORDER BY 1 DESC LIMIT 1) p ON true WHERE note IN ('note 1', 'note 229', 'note 700') ORDER BY 1;
--> 1|NULL
--> 229|NULL
--> 700|380
SELECT t.id, (SELECT count(*) FROM trips e WHERE e.fare < t.fare OR t.city IS NULL) FROM trips t WHERE note IN ('note 4', 'note 101', 'note 7') ORDER BY 1;
--> 4|900
--> 7|507
--> 101|0
SELECT name FROM riders r WHERE city = 3 AND NOT EXISTS (SELECT 1 FROM (SELECT rider FROM trips GROUP BY 1 HAVING sum(fare) > 90) t WHERE t.rider = r.rider) ORDER BY 1;
--> rider 187
--> rider 3
SELECT r.name, t.n FROM riders r JOIN (SELECT city, count(*) AS n FROM trips GROUP BY ROLLUP (city)) t ON r.city IS NOT DISTINCT FROM t.city WHERE code = 'code 5' ORDER BY 2;
--> rider 5|39
--> rider 5|900
SELECT rider, n FROM (SELECT rider FROM tips GROUP BY 1 ORDER BY sum(amount) DESC, 1 LIMIT 2) best LEFT JOIN (SELECT rider, count(*) AS n FROM trips GROUP BY 1 UNION ALL SELECT rider, sum(amount) FROM tips GROUP BY 1) t USING (rider) ORDER BY 1, 2;
--> 4|3
--> 4|36
--> 13|3
--> 13|36
SELECT count(*), count(name), sum(n) FROM (SELECT * FROM riders WHERE city = 3) r FULL JOIN (SELECT rider, count(*) AS n FROM trips GROUP BY 1) t USING (rider);
--> 321|14|900
SELECT note, name, size FROM trips t JOIN riders r USING (rider) LEFT JOIN towns w ON w.city = t.city ORDER BY code DESC, id LIMIT 3 OFFSET 2;
--> note 837|rider 99|9
--> note 14|rider 98|3
--> note 334|rider 98|1
SELECT note, name FROM trips t LEFT JOIN riders r USING (rider) ORDER BY code NULLS FIRST, id LIMIT 3;
--> note 43|NULL
--> note 44|NULL
--> note 45|NULL
SELECT count(*), sum(u.amount), count(t.id) FROM (SELECT id, fare AS amount FROM trips UNION ALL SELECT id, amount FROM tips) u LEFT JOIN trips t USING (id);
--> 1200|46259|1195
-- Only some inputs are distributed by the key, and one by another output.
SELECT count(*), sum(n * n) FROM (SELECT a, count(b) AS n FROM (SELECT id AS a, rider AS b FROM trips UNION ALL SELECT rider, id FROM tips UNION ALL SELECT 7, 7 UNION ALL SELECT NULL, 1) u GROUP BY 1) t;
--> 902|3716
SELECT count(*), sum(n * fare) FROM (SELECT id, count(*) OVER (PARTITION BY id) AS n FROM (SELECT id FROM tips UNION ALL SELECT id FROM trips JOIN towns USING (city)) u) w LEFT JOIN trips USING (id);
--> 1122|103153
SELECT sum(a * b) FROM (SELECT sum(count(*)) OVER (PARTITION BY rider, city) AS a, max(fare) OVER (PARTITION BY rider) AS b FROM trips GROUP BY rider, city, fare) t;
--> 70764
SELECT label, count(*) FROM (SELECT CASE WHEN city < 9 THEN 'a' WHEN city > 9 THEN 'aé' END || CASE WHEN fare < 50 THEN 'é' ELSE '' END AS label FROM trips) t GROUP BY 1 ORDER BY 2;
--> NULL|78
--> a|159
--> aéé|251
--> aé|412
-- A left row without a match counts as one row of NULLs.
SELECT size % 3, count(*), count(t.id), count(w.city), sum(fare), sum(coalesce(fare, 1000)), round(avg(fare), 4), max(size), min(note), count(*) FILTER (WHERE fare IS NULL), bool_or(fare IS NULL) FROM towns w LEFT JOIN trips t USING (city) GROUP BY 1 ORDER BY 1;
--> 0|313|313|313|15562|15562|49.7188|9|note 101|0|f
--> 1|275|274|275|13879|14879|50.6533|10|note 1|1|t
--> 2|235|235|235|11744|11744|49.9745|8|note 100|0|f
SELECT coalesce(fare > 50, true), count(*), count(DISTINCT rider), sum(fare * 2) FILTER (WHERE id > 9) FROM towns LEFT JOIN trips USING (city) GROUP BY 1 ORDER BY 2;
--> t|409|279|61004
--> f|414|281|20554
SELECT count(*), sum(fare), sum(size) FROM towns LEFT JOIN trips USING (city);
--> 823|41185|4144
SELECT count(*), sum(fare) FROM towns LEFT JOIN trips USING (city) WHERE size < 0;
--> 0|NULL
SELECT sum(100 / (t.city - 22)), sum(t.city * 100000000) FROM towns LEFT JOIN trips t USING (city);
--> -13937|885900000000
SELECT size % 2, count(*), sum(amount) FROM towns LEFT JOIN trips t USING (city) LEFT JOIN tips USING (id) WHERE amount IS NULL OR amount < fare GROUP BY 1 ORDER BY 1;
--> 0|498|516
--> 1|459|502
-- The second join matches the first one's NULLs, so it must stay above it.
SELECT count(*), sum(amount) FROM towns LEFT JOIN trips t USING (city) LEFT JOIN tips p ON p.id IS NOT DISTINCT FROM t.id;
--> 968|1083
SELECT count(*), sum(amount) FROM towns LEFT JOIN trips t USING (city) LEFT JOIN tips p ON p.id = coalesce(t.id, 5);
--> 968|1080
SELECT w.city, t.note FROM towns w LEFT JOIN trips t USING (city) WHERE t.city IS NULL;
--> 4|NULL
SELECT count(*), count(t.id) FROM towns LEFT JOIN trips t USING (city) WHERE t.rider IS NULL;
--> 3|2
SELECT count(*), sum(id) FROM trips t WHERE NOT EXISTS (SELECT 1 FROM trips e WHERE e.rider = t.rider AND t.city > e.city);
--> 361|227097
SELECT count(*) FILTER (WHERE EXISTS (SELECT 1 FROM tips e WHERE e.id = t.id AND e.amount <> t.amount)) FROM tips t;
--> 297
SELECT count(*) FROM trips t WHERE EXISTS (SELECT 1 FROM trips e WHERE e.rider = t.rider AND e.city < t.city AND e.city >= t.city - 2);
--> 476
SELECT count(*), count(size), count(id) FROM towns FULL JOIN trips USING (city) WHERE city IS NULL OR city IN (3, 4, 22);
--> 119|41|118
WITH e AS (SELECT * FROM trips JOIN towns USING (city)) SELECT (SELECT sum(fare) FROM e WHERE size = 1), (SELECT max(note) FROM e WHERE id < 50);
--> 3904|note 9
