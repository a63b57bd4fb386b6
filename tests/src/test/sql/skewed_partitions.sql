-- Windows and percentiles whose partitions some plan shapes split. Long results are compared by their hashes.
CREATE TABLE skewed AS
SELECT i AS id, CASE WHEN i % 4 = 0 THEN NULL WHEN i % 4 = 1 THEN 7 ELSE i % 37 END AS hot, 'p' || i % 3 AS part,
       nullif(i * 7919 % 61 - 30, 5) AS key, CASE WHEN i % 9 > 0 THEN (i * 31 % 97 / 4.0 - 8)::decimal(9,2) END AS amount,
       CASE i % 23 WHEN 0 THEN 'NaN'::float8 WHEN 1 THEN '-Infinity' WHEN 2 THEN NULL WHEN 3 THEN 0 ELSE (i * 53 % 41 - 20) * 2.5 ^ (i % 5) END AS measure,
       DATE '2026-01-01' + i * 13 % 50 AS day, 'code-000' || i * 17 % 29 AS code
FROM generate_series(1, 240) i;

-- Ranks.
SELECT count(*), left(md5(string_agg(coalesce(a::text, '-'), ',' ORDER BY id)), 8), left(md5(string_agg(coalesce(b::text, '-'), ',' ORDER BY id)), 8), left(md5(string_agg(coalesce(c::text, '-'), ',' ORDER BY id)), 8), left(md5(string_agg(coalesce(d::text, '-'), ',' ORDER BY id)), 8)
FROM (SELECT id, rank() OVER w AS a, dense_rank() OVER w AS b, percent_rank() OVER w AS c, cume_dist() OVER w AS d
      FROM skewed WINDOW w AS (PARTITION BY hot ORDER BY key NULLS FIRST)) t;
--> 240|4042dacc|e0caec9f|2d0dade4|20921144
SELECT count(*), left(md5(string_agg(coalesce(a::text, '-'), ',' ORDER BY id)), 8), left(md5(string_agg(coalesce(b::text, '-'), ',' ORDER BY id)), 8), left(md5(string_agg(coalesce(c::text, '-'), ',' ORDER BY id)), 8)
FROM (SELECT id, row_number() OVER w AS a, ntile(7) OVER w AS b, ntile(500) OVER w AS c
      FROM skewed WINDOW w AS (PARTITION BY part ORDER BY measure DESC, id)) t;
--> 240|c9ba9c30|3b93cef1|c9ba9c30
SELECT count(*), left(md5(string_agg(coalesce(a::text, '-'), ',' ORDER BY id)), 8), left(md5(string_agg(coalesce(b::text, '-'), ',' ORDER BY id)), 8)
FROM (SELECT id, rank() OVER w AS a, count(*) OVER w AS b
      FROM skewed WINDOW w AS (ORDER BY key * 1e200 * 1e200 + amount / 3 DESC NULLS LAST)) t;
--> 240|4a271788|5797cf10
-- Running and whole-partition aggregates.
SELECT count(*), left(md5(string_agg(coalesce(a::text, '-'), ',' ORDER BY id)), 8), left(md5(string_agg(coalesce(b::text, '-'), ',' ORDER BY id)), 8), left(md5(string_agg(coalesce(c::text, '-'), ',' ORDER BY id)), 8), left(md5(string_agg(coalesce(d::text, '-'), ',' ORDER BY id)), 8), left(md5(string_agg(coalesce(e::text, '-'), ',' ORDER BY id)), 8)
FROM (SELECT id, sum(amount) OVER w AS a, count(key) FILTER (WHERE id % 3 = 0) OVER w AS b, min(day) OVER w AS c, max(key) OVER w AS d, avg(amount) OVER w AS e
      FROM skewed WINDOW w AS (PARTITION BY hot, part ORDER BY amount DESC)) t;
--> 240|1cc32bad|3568d71d|b5232c4d|f65fd69e|25b58b16
SELECT count(*), left(md5(string_agg(coalesce(a::text, '-'), ',' ORDER BY id)), 8), left(md5(string_agg(coalesce(b::text, '-'), ',' ORDER BY id)), 8)
FROM (SELECT id, sum(amount / 3) OVER (w ROWS UNBOUNDED PRECEDING) AS a, sum(key) OVER (w ROWS BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING) AS b
      FROM skewed WINDOW w AS (ORDER BY day, id)) t;
--> 240|b881d059|0be107f6
SELECT count(*), left(md5(string_agg(coalesce(a::text, '-'), ',' ORDER BY id)), 8), left(md5(string_agg(coalesce(b::text, '-'), ',' ORDER BY id)), 8), left(md5(string_agg(coalesce(c::text, '-'), ',' ORDER BY id)), 8), left(md5(string_agg(coalesce(d::text, '-'), ',' ORDER BY id)), 8)
FROM (SELECT id, count(*) OVER w AS a, max(code) OVER w AS b, avg(amount) OVER w AS c, stddev(key) OVER w AS d
      FROM skewed WINDOW w AS (PARTITION BY hot)) t;
--> 240|bcf65734|5b47702a|372c8924|ad4511f5
SELECT count(*), left(md5(string_agg(coalesce(a::text, '-'), ',' ORDER BY id)), 8), left(md5(string_agg(coalesce(b::text, '-'), ',' ORDER BY id)), 8)
FROM (SELECT id, sum(amount) OVER w AS a, sum(amount) OVER () AS b
      FROM skewed WINDOW w AS (PARTITION BY part, measure)) t;
--> 240|0f6adfdc|34f55b89
-- Calls that read a bounded number of rows.
SELECT count(*), left(md5(string_agg(coalesce(a::text, '-'), ',' ORDER BY id)), 8), left(md5(string_agg(coalesce(b::text, '-'), ',' ORDER BY id)), 8), left(md5(string_agg(coalesce(c::text, '-'), ',' ORDER BY id)), 8), left(md5(string_agg(coalesce(d::text, '-'), ',' ORDER BY id)), 8)
FROM (SELECT id, lag(code) OVER w AS a, lead(amount, 3, 0.5) OVER w AS b, lag(id, -2) OVER w AS c, row_number() OVER w AS d
      FROM skewed WINDOW w AS (PARTITION BY hot ORDER BY key DESC, id)) t;
--> 240|cb748824|d7740934|aae4e11d|8b9620a4
SELECT count(*), left(md5(string_agg(coalesce(a::text, '-'), ',' ORDER BY id)), 8), left(md5(string_agg(coalesce(b::text, '-'), ',' ORDER BY id)), 8), left(md5(string_agg(coalesce(c::text, '-'), ',' ORDER BY id)), 8)
FROM (SELECT id, sum(amount) OVER (w ROWS BETWEEN 4 PRECEDING AND 1 FOLLOWING) AS a, min(code) OVER (w ROWS BETWEEN 2 FOLLOWING AND 3 FOLLOWING) AS b, first_value(id) OVER (w ROWS 2 PRECEDING) AS c
      FROM skewed WINDOW w AS (ORDER BY measure, id)) t;
--> 240|a3b0b04a|5add4ac3|147052ea
SELECT count(*), left(md5(string_agg(coalesce(a::text, '-'), ',' ORDER BY id)), 8)
FROM (SELECT id, lag(id, id % 3) OVER w AS a
      FROM skewed WINDOW w AS (PARTITION BY part ORDER BY day, id)) t;
--> 240|05eb3171
-- Peers may come in any order, but each row precedes at most one other.
SELECT count(previous), count(DISTINCT previous) FROM (SELECT lag(id) OVER (PARTITION BY part ORDER BY day) AS previous FROM skewed) t;
--> 237|237

-- Percentiles and modes.
SELECT part, percentile_disc(0) WITHIN GROUP (ORDER BY amount), percentile_disc(0.5) WITHIN GROUP (ORDER BY amount),
       percentile_disc(1) WITHIN GROUP (ORDER BY amount), count(*), avg(key) FROM skewed GROUP BY part;
--> p0|-6.75|5.75|16.00|80|0.60759493670886075949
--> p1|-8.00|2.50|16.00|80|-0.34615384615384615385
--> p2|-8.00|4.00|16.00|80|0.16455696202531645570
SELECT hot, percentile_cont(0.37) WITHIN GROUP (ORDER BY amount DESC), percentile_disc(0.9) WITHIN GROUP (ORDER BY code) FILTER (WHERE key > 0)
FROM skewed WHERE hot IS NULL OR hot < 9 GROUP BY hot;
--> 0|9.635|code-0004
--> 1|2.2825000000000006|code-00021
--> 2|10.17|code-0005
--> 3|5.8149999999999995|code-00015
--> 4|11.355|code-00021
--> 5|4.92|code-0009
--> 6|8.597500000000002|code-00028
--> 7|6.6625|code-0006
--> 8|-1.1150000000000002|code-00024
--> NULL|7.7925|code-0008
SELECT part, mode() WITHIN GROUP (ORDER BY key DESC), mode() WITHIN GROUP (ORDER BY day) FILTER (WHERE id < 2) FROM skewed GROUP BY part;
--> p0|29|NULL
--> p1|28|2026-01-14
--> p2|30|NULL
SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY measure), percentile_cont(0.01) WITHIN GROUP (ORDER BY measure), count(DISTINCT hot) FROM skewed;
--> 0|NaN|37
SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY (id - 1.5)::float8 * 1.7e308 * 2) FROM skewed WHERE id < 3;
--> Infinity
SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY key), mode() WITHIN GROUP (ORDER BY key), count(*) FROM skewed WHERE id % 300 = 0;
--> NULL|NULL|0
SELECT part, percentile_disc(0.25) WITHIN GROUP (ORDER BY day) FROM skewed GROUP BY ROLLUP (part);
--> NULL|2026-01-13
--> p0|2026-01-13
--> p1|2026-01-13
--> p2|2026-01-12

-- Distinct counts of longs share one column, in which equal values of different arguments meet.
SELECT part, count(DISTINCT hot), count(DISTINCT key), count(DISTINCT key) FILTER (WHERE amount > 9), sum(DISTINCT amount),
       count(DISTINCT day), count(DISTINCT code), count(DISTINCT measure), count(*), max(id) FILTER (WHERE key > 0) FROM skewed GROUP BY ROLLUP (part);
--> NULL|37|60|37|388.00|50|29|150|240|240
--> p0|30|60|20|291.00|50|29|64|80|240
--> p1|29|60|21|263.50|50|29|66|80|235
--> p2|30|60|21|325.75|50|29|63|80|239
