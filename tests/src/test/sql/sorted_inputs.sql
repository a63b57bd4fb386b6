-- Every order-sensitive consumer sees the rows of a sorted subquery in its order.
CREATE TABLE scores AS SELECT n AS id, n % 3 AS team, n * 7 % 13 AS score FROM generate_series(1, 12) n;
CREATE VIEW ranked AS SELECT * FROM scores ORDER BY team, score DESC;
SELECT DISTINCT ON (team) * FROM (SELECT * FROM scores ORDER BY team, score DESC) s;
--> 11|2|12
--> 7|1|10
--> 9|0|11
SELECT DISTINCT ON (team) id FROM ranked ORDER BY team;
--> 9
--> 7
--> 11
SELECT DISTINCT ON (team) id FROM ranked LIMIT 2;
--> 7
--> 9
SELECT DISTINCT team FROM ranked LIMIT 1;
--> 0
SELECT string_agg(id::text, ',') FROM ranked;
--> 9,3,12,6,7,1,10,4,11,5,8,2
SELECT team, string_agg(id::text, ',') FILTER (WHERE id > 1), count(DISTINCT score) FROM ranked GROUP BY team;
--> 0|9,3,12,6|4
--> 1|7,10,4|4
--> 2|11,5,8,2|4
SELECT team, string_agg(id::text, ',') FROM ranked GROUP BY ROLLUP (team);
--> 0|9,3,12,6
--> 1|7,1,10,4
--> 2|11,5,8,2
--> NULL|9,3,12,6,7,1,10,4,11,5,8,2
SELECT string_agg(DISTINCT score::text, ',') FROM scores;
--> 1,10,11,12,2,3,4,5,6,7,8,9
SELECT team, count(*) FROM ranked GROUP BY team LIMIT 1;
--> 0|4
WITH sorted AS (SELECT id FROM scores ORDER BY score) SELECT string_agg(id::text, ','), (SELECT string_agg(id::text, '') FROM sorted) FROM sorted;
--> 2,4,6,8,10,12,1,3,5,7,9,11|246810121357911
SELECT id, (SELECT string_agg(id::text, ',') FROM (SELECT id FROM scores b WHERE b.team = a.team ORDER BY score) s) FROM scores a WHERE id < 4;
--> 1|4,10,1,7
--> 2|2,8,5,11
--> 3|6,12,3,9
SELECT id, row_number() OVER (), lag(id) OVER (), ntile(3) OVER (), rank() OVER (), sum(id) OVER (), sum(id) OVER (ROWS 1 PRECEDING) FROM ranked;
--> 10|7|1|2|1|78|11
--> 11|9|4|3|1|78|15
--> 12|3|3|1|1|78|15
--> 1|6|7|2|1|78|8
--> 2|12|8|3|1|78|10
--> 3|2|9|1|1|78|12
--> 4|8|10|2|1|78|14
--> 5|10|11|3|1|78|16
--> 6|4|12|1|1|78|18
--> 7|5|6|2|1|78|13
--> 8|11|5|3|1|78|13
--> 9|1|NULL|1|1|78|9
SELECT DISTINCT first_value(id) OVER w, last_value(id) OVER w, nth_value(id, 2) OVER w, string_agg(id::text, ',') OVER w FROM ranked WINDOW w AS (PARTITION BY team);
--> 11|2|5|11,5,8,2
--> 7|4|1|7,1,10,4
--> 9|6|3|9,3,12,6
SELECT id, row_number() OVER w, rank() OVER w, first_value(id) OVER w, count(*) OVER w FROM ranked WINDOW w AS (ORDER BY team);
--> 10|7|5|9|8
--> 11|9|9|9|12
--> 12|3|1|9|4
--> 1|6|5|9|8
--> 2|12|9|9|12
--> 3|2|1|9|4
--> 4|8|5|9|8
--> 5|10|9|9|12
--> 6|4|1|9|4
--> 7|5|5|9|8
--> 8|11|9|9|12
--> 9|1|1|9|4
SELECT id, count(*) OVER () FROM ranked LIMIT 2 OFFSET 3;
--> 6|12
--> 7|12
SELECT id FROM ranked ORDER BY team LIMIT 5;
--> 9
--> 3
--> 12
--> 6
--> 7
SELECT count(*) FROM (SELECT id FROM ranked ORDER BY team FETCH FIRST ROW WITH TIES) s;
--> 4
SELECT id, doubled FROM ranked, LATERAL (SELECT score * 2 AS doubled) s LIMIT 3;
--> 12|12
--> 3|16
--> 9|22
SELECT string_agg(id::text, ',') FROM ((SELECT id FROM scores ORDER BY score LIMIT 3) UNION ALL SELECT 0 UNION ALL (SELECT id FROM scores ORDER BY score DESC)) s;
--> 2,4,6,0,11,9,7,5,3,1,12,10,8,6,4,2
-- PostgreSQL runs each of these joins as a nested loop, which keeps the order.
SELECT id, total FROM ranked, (SELECT sum(score) AS total FROM scores) t LIMIT 3;
--> 12|78
--> 3|78
--> 9|78
SELECT string_agg(id::text, ',') FROM (SELECT avg(score) AS mean FROM scores) t JOIN ranked ON score > mean;
--> 9,3,7,1,11,5
SELECT string_agg(r.id || ':' || coalesce(t.id, 0), ',') FROM ranked r LEFT JOIN (SELECT * FROM scores ORDER BY score DESC LIMIT 2) t ON t.score > r.score;
--> 9:11,3:11,3:9,12:11,12:9,6:11,6:9,7:11,7:9,1:11,1:9,10:11,10:9,4:11,4:9,11:0,5:11,5:9,8:11,8:9,2:11,2:9
SELECT string_agg(r.id::text, ',') FROM scores t RIGHT JOIN ranked r ON t.score > r.score + 8;
--> 9,3,12,6,7,1,10,4,4,11,5,8,2,2,2
SELECT string_agg(id::text, ',') FROM ranked r LEFT JOIN LATERAL (SELECT team FROM scores WHERE score > r.score AND team = r.team LIMIT 1) t USING (team);
--> 9,3,12,6,7,1,10,4,11,5,8,2
-- Frames that end at a group of peers see those peers in the subquery's order.
SELECT DISTINCT team, last_value(id) OVER w, nth_value(id, 6) OVER w, string_agg(id::text, ',') OVER w, count(*) OVER w FROM ranked WINDOW w AS (ORDER BY team);
--> 0|6|NULL|9,3,12,6|4
--> 1|4|1|9,3,12,6,7,1,10,4|8
--> 2|2|1|9,3,12,6,7,1,10,4,11,5,8,2|12
SELECT DISTINCT team, first_value(id) OVER w, last_value(id) OVER w FROM ranked WINDOW w AS (ORDER BY team RANGE BETWEEN CURRENT ROW AND 1 FOLLOWING);
--> 0|9|4
--> 1|7|2
--> 2|11|2
SELECT DISTINCT team, string_agg(id::text, ',') OVER (ORDER BY team GROUPS 1 PRECEDING) FROM ranked;
--> 0|9,3,12,6
--> 1|9,3,12,6,7,1,10,4
--> 2|7,1,10,4,11,5,8,2
