-- Conversions keep PostgreSQL's rounding, padding and type modifiers.
SELECT to_timestamp(152.5225094223024);
--> 1970-01-01 00:02:32.52251+00
SET TIME ZONE 'America/New_York';
SELECT to_char(TIMESTAMPTZ '2024-06-30', 'FMOF'), to_char(TIMESTAMPTZ '1800-01-01', 'OF');
--> -4|-04:56
SELECT percentile_cont(0) WITHIN GROUP (ORDER BY '1');
--> 1
CREATE TABLE padded (v bpchar);
INSERT INTO padded VALUES ('a'::char(3));
SELECT concat(v, '.') FROM padded;
--> a  .
CREATE TABLE prices (price decimal(9,2));
CREATE TABLE remaining AS SELECT price FROM prices EXCEPT SELECT abs(price) FROM prices;
INSERT INTO remaining VALUES (0.149);
TABLE remaining;
--> 0.149
SET TIME ZONE 'UTC';
SELECT name, sum(extract(epoch FROM (t AT TIME ZONE name) - t) * extract(year FROM t)) FROM generate_series(TIMESTAMPTZ '1880-01-01 01:30', '2040-01-01', INTERVAL '29 days') t, unnest('{CET,MET,EET,WET,EST5EDT,CST6CDT,MST7MDT,PST8PDT}'::text[]) u (abbreviation), concat(':', abbreviation) name GROUP BY name;
--> :CET|17856698400.000000
--> :CST6CDT|-80954139600.000000
--> :EET|31617856800.000000
--> :EST5EDT|-66732897600.000000
--> :MET|17856698400.000000
--> :MST7MDT|-95175381600.000000
--> :PST8PDT|-109396623600.000000
--> :WET|3175372800.000000
SELECT 1e23::float8, 31525197391593472::float8, 33554448::real, 9007199254740992::float8, 1e100::float8;
--> 9.999999999999999e+22|3.1525197391593472e+16|3.3554448e+07|9.007199254740992e+15|1e+100
SELECT '0.1' IN (1, 0.149), to_char(INTERVAL '-1 microsecond', 'US'), width_bucket(5, 1e40, 3, 3);
--> f|-00001|4
SELECT k FROM (SELECT INTERVAL '1' MONTH AS k) a JOIN (SELECT INTERVAL '30 days' AS k) b USING (k);
--> 30 days
SELECT justify_interval(INTERVAL '120000000 months -1 hour');
--> 9999999 years 11 mons 29 days 23:00:00
SELECT ln(1.1051709180756476);
--> 0.09999999999999998
CREATE TABLE nested AS SELECT coalesce(coalesce(1::decimal(9,2), price, 0.149), price, 1) AS v FROM prices;
INSERT INTO nested VALUES (3);
TABLE nested;
--> 3.00
SELECT to_char(interval '-84 hours', 'HH HH12 FMHH'), to_char(interval '-13 hours', 'HH');
--> 012 012 12|-01
-- Punctuation separates the fields of an interval.
SELECT '###.##'::interval, '(1 day; 2 hours)'::interval, '@ 1 day, 2 min ago!'::interval;
--> 00:00:00|1 day 02:00:00|-1 days -00:02:00
SELECT '###'::interval;
--> ERROR 22007: invalid input syntax for type interval: "###"
SELECT '1,5'::interval;
--> ERROR 22007: invalid input syntax for type interval: "1,5"
-- A literal beyond the scale of a numeric can still be a floating-point value.
CREATE TABLE tiny_floats (p float8);
INSERT INTO tiny_floats VALUES (1e-300), (-2.5e-310);
SELECT p, p < 1e-305, 1e-300::float8 * 2, coalesce(p, 1e-290) FROM tiny_floats;
--> -2.5e-310|t|2e-300|-2.5e-310
--> 1e-300|f|2e-300|1e-300
SELECT date '01/02/44 BC', date 'Jan 2 44 AD';
--> 0044-01-02 BC|2044-01-02
