-- In PostgreSQL the test defines approx_count_distinct as the exact count.
CREATE TABLE clicks AS SELECT n, n % 3 AS site, n % 1300 AS page, nullif(n % 400, 0) AS visitor, 'user' || n % 2500 AS login,
  round(n % 900 / 4.0, 2 + n % 2) AS price, (n % 2000)::numeric(30,2) AS wide, md5((n % 1700)::text)::uuid AS device
  FROM generate_series(1, 4000) n;
CREATE TABLE click_sites AS SELECT site, 'region' || site % 2 AS region FROM generate_series(0, 3) site, generate_series(1, 2) copies;

-- Small counts are exact. Equal values count once, and NULL does not count.
SELECT approx_count_distinct(visitor), approx_count_distinct(site), approx_count_distinct(NULL::int), approx_count_distinct(n) FILTER (WHERE n <= 512), pg_typeof(approx_count_distinct(n)) FROM clicks;
--> 399|3|0|512|bigint
SELECT approx_count_distinct(a), approx_count_distinct(b), approx_count_distinct(c), approx_count_distinct(d), approx_count_distinct(e), approx_count_distinct(DISTINCT a)
  FROM (VALUES (1.0::numeric, 0.0::float8, INTERVAL '1 day', 'a'::bpchar, true), (1.00, '-0', '24 hours', 'a ', true), (2, 'NaN', '1 hour', '', false)) t (a, b, c, d, e);
--> 2|2|2|2|2|2
SELECT approx_count_distinct(n) FROM clicks WHERE n < 0;
--> 0
SELECT site, (SELECT approx_count_distinct(visitor) FROM clicks c WHERE c.site = s.site) FROM click_sites s;
--> 0|399
--> 0|399
--> 1|399
--> 1|399
--> 2|399
--> 2|399
--> 3|0
--> 3|0
SELECT s.site, approx_count_distinct(visitor), count(DISTINCT page) FROM click_sites s LEFT JOIN clicks USING (site) GROUP BY 1;
--> 0|399|1300
--> 1|399|1300
--> 2|399|1300
--> 3|0|0
SELECT total, count(*) FROM (SELECT approx_count_distinct(login) AS total FROM clicks GROUP BY page) pages GROUP BY 1;
--> 3|1200
--> 4|100
SELECT n, approx_count_distinct(n / 3) OVER (ORDER BY n ROWS BETWEEN 4 PRECEDING AND 1 PRECEDING), approx_count_distinct(login) OVER (PARTITION BY site) FROM clicks WHERE n < 9;
--> 1|0|3
--> 2|1|3
--> 3|1|2
--> 4|2|3
--> 5|2|3
--> 6|2|2
--> 7|2|3
--> 8|2|3
SELECT approx_count_distinct(n, site) FROM clicks;
--> ERROR 42883: function approx_count_distinct(integer, integer) does not exist

-- Larger counts are estimates, and every plan gives those that one plan has stored.
CREATE VIEW click_estimates AS SELECT site, approx_count_distinct(n) AS clicks, approx_count_distinct(login) AS logins, approx_count_distinct(price) AS prices,
  approx_count_distinct(wide) AS wides, approx_count_distinct(device) AS devices FROM clicks GROUP BY ROLLUP (site);
CREATE TABLE stored_click_estimates AS TABLE click_estimates;
SELECT abs(clicks - 4000) < 160, abs(logins - 2500) < 100, abs(prices - 900) < 36, abs(wides - 2000) < 80, abs(devices - 1700) < 68 FROM stored_click_estimates WHERE site IS NULL;
--> t|t|t|t|t
SELECT count(*) FROM (TABLE click_estimates INTERSECT TABLE stored_click_estimates) equal_rows;
--> 4
SELECT count(*) FROM (SELECT site, approx_count_distinct(login), approx_count_distinct(price), approx_count_distinct(wide) FROM clicks JOIN click_sites USING (site) GROUP BY site
  INTERSECT SELECT site, logins, prices, wides FROM stored_click_estimates) equal_rows;
--> 3
SELECT count(*) FROM (SELECT site, approx_count_distinct(price) OVER (PARTITION BY site), approx_count_distinct(device) OVER (PARTITION BY site) FROM clicks
  INTERSECT SELECT site, prices, devices FROM stored_click_estimates) equal_rows;
--> 3
SELECT approx_count_distinct(DISTINCT price) = (SELECT prices FROM stored_click_estimates WHERE site IS NULL), count(DISTINCT login) FROM clicks;
--> t|2500
SELECT (SELECT approx_count_distinct(login) FROM clicks WHERE n BETWEEN 101 AND 700) = total
  FROM (SELECT n, approx_count_distinct(login) OVER (ORDER BY n ROWS 599 PRECEDING) AS total FROM clicks WHERE n <= 700) frames WHERE n = 700;
--> t
DELETE FROM clicks WHERE site <> 1;
SELECT approx_count_distinct(price) = (SELECT prices FROM stored_click_estimates WHERE site = 1) FROM clicks;
--> t
