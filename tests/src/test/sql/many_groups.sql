-- Aggregates and windows whose input is buffered by hash partition under the shapes with small batches.
CREATE TABLE grouped (id int, k int, name text, tag text, amount int, moment timestamp) DISTRIBUTED BY (id);
INSERT INTO grouped SELECT i, nullif(i * 37 % 211, 5), 'name ' || (i * 7 % 300), CASE WHEN i % 7 > 0 THEN 'tag ' || i % 3 END,
  nullif(i * 13 % 50, 0) - 20, TIMESTAMP '1969-11-20 00:00:30' + i * INTERVAL '173 minutes' FROM generate_series(1, 900) g(i);
DELETE FROM grouped WHERE id % 17 = 0;

SELECT count(*), sum(k * total), sum(row_count * row_count), count(last_tag) FROM
  (SELECT k * 1000 AS k, sum(amount) AS total, count(*) AS row_count, max(tag) AS last_tag FROM grouped GROUP BY 1) t;
--> 211|426055000|3484|211
SELECT count(*), sum(length(name) * total) FROM (SELECT name, tag, sum(amount) AS total FROM grouped GROUP BY 1, 2) t;
--> 421|31648
SELECT count(*), sum(total * total) FROM (SELECT k::float8 * (id % 2 * 2 - 1), sum(amount) AS total FROM grouped GROUP BY 1) t;
--> 420|163300
SELECT tag, count(DISTINCT name), count(DISTINCT k) FROM grouped GROUP BY tag ORDER BY tag;
--> tag 0|100|185
--> tag 1|100|186
--> tag 2|100|184
--> NULL|121|120
SELECT sum(k * median), sum(length(names)) FROM (SELECT k, percentile_disc(0.5) WITHIN GROUP (ORDER BY amount) AS median,
  string_agg(name, ',' ORDER BY id) AS names FROM grouped GROUP BY k) t;
--> 36506|7108
SELECT sum(id * ranking), sum(id * moving), count(moving), sum(id * value_count), sum(id * length(previous_tag)) FROM
  (SELECT id, rank() OVER (PARTITION BY k ORDER BY tag DESC NULLS FIRST, amount) AS ranking,
     sum(amount) OVER (w ROWS BETWEEN 1 FOLLOWING AND 2 FOLLOWING) AS moving, count(amount) OVER w AS value_count,
     lag(tag) OVER w AS previous_tag
   FROM grouped WINDOW w AS (PARTITION BY k ORDER BY id)) t;
--> 969242|1554593|633|1200729|1526430
SELECT count(*), sum(id) FROM (SELECT id, amount, max(amount) OVER (PARTITION BY name) AS peak FROM grouped) t WHERE amount = peak;
--> 831|374324
SELECT count(*), sum(id) FROM (SELECT id, row_number() OVER (PARTITION BY name ORDER BY tag, amount, id) AS ranking FROM grouped) t WHERE ranking <= 2;
--> 600|228000

-- Calendar functions are cached by the day, hour or minute, on both sides of the epoch.
SELECT sum(id * extract(hour FROM moment)), sum(id * extract(minute FROM moment)), sum(id * extract(doy FROM moment)),
  sum(id * (moment::date - DATE '1970-01-01')), sum(id * (date_trunc('week', moment)::date - DATE '1970-01-01')),
  count(*) FILTER (WHERE date_trunc('hour', moment) + INTERVAL '20 minutes' < moment) FROM grouped;
--> 4401782|11105840|32703093|11331744|10171038|567
SELECT sum(CASE WHEN amount > k THEN k ELSE amount END), count(CASE WHEN amount < 0 OR k <= 100 THEN k END),
  count(amount >= 0 AND k <> 7), count(*) FILTER (WHERE amount IS NOT DISTINCT FROM k) FROM grouped;
--> 3746|573|829|3
SELECT count(*), sum(row_count * (y + q + m + w + d + weekday + h + (year_start - DATE '1970-01-01'))) FROM
  (SELECT extract(year FROM moment) AS y, extract(quarter FROM moment::date) AS q, extract(month FROM moment) AS m,
     extract(week FROM moment) AS w, extract(day FROM moment) AS d, extract(dow FROM moment) AS weekday,
     extract(hour FROM moment) AS h, date_trunc('year', moment)::date AS year_start, count(*) AS row_count
   FROM grouped GROUP BY 1, 2, 3, 4, 5, 6, 7, 8) t;
--> 848|1600494
SELECT tag, sum(coalesce(total, -1) * id), sum(value_count) FROM (SELECT id, tag, sum(amount) FILTER (WHERE amount > 9) OVER w AS total,
  count(tag) OVER w AS value_count FROM grouped WINDOW w AS (PARTITION BY k, tag)) t GROUP BY tag;
--> NULL|371350|0
--> tag 0|1210659|357
--> tag 1|1201466|352
--> tag 2|1209015|356

-- Sums that fit a long stay longs through grouping sets and unions, unless a branch may not fit.
SELECT tag, sum(amount * 1.25 * k), count(DISTINCT name) FROM grouped WHERE tag IS NOT NULL GROUP BY ROLLUP (tag);
--> NULL|458972.50|300
--> tag 0|149636.25|100
--> tag 1|158902.50|100
--> tag 2|150433.75|100
SELECT tag, sum(total), max(total) FROM (SELECT tag, sum(amount * 1.25) AS total FROM grouped GROUP BY tag, k
  UNION ALL SELECT tag, sum(k * 0.01) FROM grouped GROUP BY tag UNION ALL SELECT 'none', NULL) t GROUP BY ROLLUP (tag);
--> NULL|6067.70|255.55
--> NULL|751.25|126.25
--> none|NULL|NULL
--> tag 0|1786.80|255.55
--> tag 1|1759.58|253.33
--> tag 2|1770.07|255.07
SELECT sum(total) FROM (SELECT sum(amount * 1.25) AS total FROM grouped UNION ALL SELECT 12345678901234567890123.45) t;
--> 12345678901234567895300.95
