-- A window reads peers in the order of a sorted subquery, and they remain peers.
CREATE TABLE peer_sales AS SELECT n AS id, n % 2 AS store, n % 3 AS day, n * 7 % 13 / 3.0 AS amount FROM generate_series(1, 12) n;
CREATE VIEW sorted_peers AS SELECT * FROM peer_sales ORDER BY day, amount DESC;
SELECT DISTINCT day, last_value(id) OVER w, nth_value(id, 6) OVER w, string_agg(id::text, ',') OVER w, count(*) OVER w, rank() OVER w
FROM sorted_peers WINDOW w AS (ORDER BY day);
--> 0|6|NULL|9,3,12,6|4|1
--> 1|4|1|9,3,12,6,7,1,10,4|8|5
--> 2|2|1|9,3,12,6,7,1,10,4,11,5,8,2|12|9
SELECT DISTINCT day, first_value(id) OVER w, string_agg(id::text, ',') FILTER (WHERE id > 3) OVER w
FROM sorted_peers WINDOW w AS (ORDER BY day RANGE BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING);
--> 0|9|9,12,6,7,10,4,11,5,8
--> 1|7|7,10,4,11,5,8
--> 2|11|11,5,8
SELECT DISTINCT day, first_value(id) OVER w, last_value(id) OVER w
FROM sorted_peers WINDOW w AS (ORDER BY day GROUPS BETWEEN 1 PRECEDING AND 1 PRECEDING);
--> 0|NULL|NULL
--> 1|9|6
--> 2|7|4
SELECT DISTINCT day, string_agg(id::text, ',') OVER (ORDER BY day RANGE BETWEEN 0 PRECEDING AND 1 FOLLOWING) FROM sorted_peers;
--> 0|9,3,12,6,7,1,10,4
--> 1|7,1,10,4,11,5,8,2
--> 2|11,5,8,2
SELECT id, last_value(id) OVER w, row_number() OVER w
FROM (SELECT * FROM peer_sales ORDER BY store, day, id DESC) s WINDOW w AS (PARTITION BY store ORDER BY day);
--> 10|4|3
--> 11|5|5
--> 12|6|1
--> 1|1|4
--> 2|2|6
--> 3|3|2
--> 4|4|4
--> 5|5|6
--> 6|6|2
--> 7|1|3
--> 8|2|5
--> 9|3|1
SELECT DISTINCT o.store, l.* FROM peer_sales o,
LATERAL (SELECT day, last_value(id) OVER (ORDER BY day) FROM (SELECT * FROM peer_sales WHERE store <> o.store ORDER BY day, id DESC) s) l;
--> 0|0|3
--> 0|1|1
--> 0|2|5
--> 1|0|6
--> 1|1|4
--> 1|2|2
-- The calls of one window see the same order of the ties that the subquery's order leaves.
SELECT count(*) FROM (
  SELECT id, row_number() OVER w AS position, string_agg(id::text, ',') OVER w AS ids
  FROM (SELECT a.id * 100 + b.id AS id, a.day, b.day AS region FROM peer_sales a, peer_sales b ORDER BY a.store) s WINDOW w AS (PARTITION BY region ORDER BY day)) t
WHERE split_part(ids, ',', position::int) <> id::text;
--> 0
SELECT count(*) FROM (
  SELECT id, string_agg(id::text, ',') OVER w AS ids, row_number() OVER w AS position
  FROM (SELECT a.id * 100 + b.id AS id, a.day FROM peer_sales a, peer_sales b ORDER BY a.store) s WINDOW w AS (ORDER BY day)) t
WHERE split_part(ids, ',', position::int) <> id::text;
--> 0
SELECT count(*), max(reverse_position) FROM (
  SELECT id, string_agg(id::text, ',') OVER w AS ids, rank() OVER (ORDER BY id DESC) AS reverse_position, row_number() OVER w AS position
  FROM (SELECT * FROM peer_sales ORDER BY store) s WINDOW w AS (ORDER BY day)) t
WHERE split_part(ids, ',', position::int) <> id::text;
--> 0|NULL
