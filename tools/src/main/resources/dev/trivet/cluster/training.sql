-- The statements behind the workers' ahead-of-time cache (AotTraining.java): web traffic with the
-- common column types and value distributions, and queries with the common operators.
SET trivet.result_cache = off;
CREATE TABLE numbers AS SELECT n::bigint FROM generate_series(0, 899999) n;
CREATE TABLE steps (step integer NOT NULL) DISTRIBUTED REPLICATED;
INSERT INTO steps SELECT n FROM numbers WHERE n < 14;
CREATE VIEW seeds AS SELECT n, (n * n % 1000003 * 48271 + n * 7919) % 2147483647 AS r FROM numbers;

CREATE TABLE days AS
SELECT DATE '2020-01-01' + n::integer AS day, n / 30 AS period, n % 7 < 2 AS is_weekend
FROM numbers WHERE n < 900;
CREATE TABLE sites AS SELECT n AS site_id, 'zone ' || n % 7 AS zone FROM numbers WHERE n < 40;
CREATE TABLE pages AS
SELECT n AS page_id, md5(n::text) AS title, 'topic ' || r % 23 AS topic, r % 3 = 0 AS is_video
FROM seeds WHERE n < 800;
CREATE TABLE accounts AS
SELECT n AS account_id, 'plan ' || r % 5 AS plan, left(md5(n::text), 9) AS login
FROM seeds WHERE n < 60000;
CREATE TABLE adverts AS
SELECT n AS advert_id, r % 800 AS page_id, (r % 5000 * 0.01)::numeric(9, 2) AS bid,
       DATE '2020-01-01' + (r % 900)::integer AS end_day, 'advert-' || r AS code
FROM seeds WHERE n < 500000;
CREATE TABLE tariffs (
  site_id bigint, page_id bigint, period bigint, rate numeric(9, 2), slot text, quota integer
) DISTRIBUTED BY (site_id, page_id, period);
INSERT INTO tariffs
SELECT n % 40, n / 40 % 800, n / 32000, r % 900 * 0.01, 'slot ' || r % 4, r % 19
FROM seeds WHERE r % 11 > 0;
CREATE TABLE visits AS
SELECT n AS visit_id, DATE '2020-01-01' + (n / 1000)::integer AS day, r % 40 AS site_id,
       CASE WHEN r % 7 > 1 THEN r / 7 % 60000 END AS account_id, 'device ' || r % 9 / 4 AS device,
       TIMESTAMP '2020-01-01' + (n * 86 + r % 600) * INTERVAL '1 second' AS start_time,
       'token-' || r AS token, r
FROM seeds;
CREATE TABLE clicks AS
SELECT visit_id, step, day, site_id, s % 800 * (s / 800 % 800) / 800 AS page_id,
       (visit_id / 2 + s % 50000) AS advert_id, CASE WHEN s % 13 < 3 THEN s % 800 END AS referrer_id,
       (1 + s % 5 * (s % 3) / 3)::integer AS view_count,
       (s % 97 * (s % 89) * 0.01)::numeric(11, 2) AS fee,
       start_time + s % 300 * INTERVAL '1 second' AS click_time
FROM (SELECT *, (r + step * 104729) * (r % 65521 + step) % 2147483629 AS s
      FROM visits, steps WHERE step <= r % 17) rows_with_seeds;

CREATE VIEW wide_clicks AS
SELECT c.*, d.period, d.is_weekend, s.zone, p.title, p.topic, p.is_video, v.device, v.token,
       v.start_time, v.account_id, a.plan, a.login
FROM clicks c JOIN days d USING (day) JOIN sites s USING (site_id) JOIN pages p USING (page_id)
JOIN visits v ON v.visit_id = c.visit_id LEFT JOIN accounts a ON a.account_id = v.account_id;
CREATE VIEW billed_clicks AS
SELECT c.*, a.bid, a.end_day, a.code, t.rate, t.slot, t.quota
FROM wide_clicks c JOIN tariffs t USING (site_id, page_id, period)
JOIN adverts a ON a.advert_id = c.advert_id;

SET trivet.buffer_cache = off;
SELECT zone, topic, period, count(*), sum(fee), avg(view_count) FROM wide_clicks GROUP BY 1, 2, 3;
SELECT device, plan, min(click_time), max(fee), count(referrer_id) FROM wide_clicks
WHERE zone = 'zone 2' AND topic IN ('topic 1', 'topic 8') AND period BETWEEN 4 AND 20 GROUP BY 1, 2;
SET trivet.buffer_cache = on;
SET trivet.forced_optimizations = table_copies;
SELECT plan, slot, sum(fee - view_count * bid), sum(CASE WHEN is_video THEN rate ELSE 0 END)
FROM billed_clicks GROUP BY 1, 2 ORDER BY 3 DESC;
SELECT zone, device, count(*), max(quota) FROM billed_clicks
WHERE end_day > day + 10 AND (fee < rate OR quota = 0) GROUP BY 1, 2;
SELECT token, code, title, login, click_time, fee * view_count + rate - bid AS profit
FROM billed_clicks WHERE click_time > start_time ORDER BY profit DESC, token LIMIT 300;
SELECT site_id, page_id, period, sum(view_count), sum(fee) FROM wide_clicks
GROUP BY 1, 2, 3 ORDER BY 5 DESC LIMIT 100;
SELECT topic, count(DISTINCT visit_id), count(DISTINCT account_id) FROM wide_clicks
WHERE is_weekend GROUP BY 1;
SELECT p.topic, count(*), sum(b.fee)
FROM clicks a JOIN clicks b ON a.visit_id = b.visit_id AND a.step <> b.step
JOIN pages p ON p.page_id = b.page_id WHERE a.referrer_id < 300 GROUP BY 1;
SELECT device, count(*) FROM visits v
WHERE EXISTS (SELECT FROM clicks c WHERE c.visit_id = v.visit_id AND c.fee > 30)
  AND NOT EXISTS (SELECT FROM clicks c WHERE c.visit_id = v.visit_id AND c.referrer_id > 600)
GROUP BY 1;
SELECT login, total, rank() OVER (PARTITION BY plan ORDER BY total DESC) AS position
FROM (SELECT login, plan, sum(fee) AS total FROM wide_clicks GROUP BY 1, 2) totals
ORDER BY position, login LIMIT 100;
SET trivet.exchange_compression = on;
SELECT token, title, login, day, fee FROM wide_clicks WHERE zone = 'zone 3' AND period < 3;
SET trivet.exchange_compression = auto;
SET trivet.join_distribution = repartition;
SELECT v.device, count(*), sum(coalesce(a.bid, 0))
FROM clicks c JOIN visits v USING (visit_id) LEFT JOIN adverts a USING (advert_id) GROUP BY 1;
