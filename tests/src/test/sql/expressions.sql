-- Scalar types, casts, operators and functions.
CREATE TABLE n (i int, b bigint, d decimal(9,2), w decimal(36,6), x numeric, r real, f double precision);
INSERT INTO n VALUES (7, 9223372036854775807, 12.35, 9223372036854.775808, 1.500, 0.1, 2.5),
  (-7, -2, -0.50, -123456789012345678901234567890.123456, 1e20, 1234567, -1e-7),
  (NULL, NULL, NULL, NULL, NULL, NULL, NULL);
CREATE TABLE s (t text, v varchar(5), c char(4));
INSERT INTO s VALUES ('Hello, wörld', 'ab ', 'ab'), ('a,b,,50%', '', 'abcd'), (NULL, NULL, NULL);
CREATE TABLE m (d date, t timestamp, z timestamptz, i interval);
INSERT INTO m VALUES ('2024-01-31', '2024-02-29 13:45:10.25', '2024-03-10 06:30:00+00', '1 mon -1 day 00:00:01'),
  ('1969-12-31', '1999-12-31 23:59:59.999999', '2024-11-03 01:30:00-05', '-1 year 100 hours');

SELECT i / 2, i % 3, d * i, d + w, w * d, b * d, b - 0.5, -d, x + d FROM n;
--> -3|-1|3.50|-123456789012345678901234567890.623456|61728394506172839450617283945.06172800|1.00|-2.5|0.50|99999999999999999999.50
--> 3|1|86.45|9223372036867.125808|113908644655156.48122880|113908644655156481216.45|9223372036854775806.5|-12.35|13.850
--> NULL|NULL|NULL|NULL|NULL|NULL|NULL|NULL|NULL
SELECT d / 3, w / d, 1 / x, b / 7.0, d % 0.4, div(w, 7), i / 2.0 FROM n;
--> -0.16666666666666666667|246913578024691357802469135780.246912|0.0000000000000000000100000000000000000000|-0.28571428571428571429|-0.10|-17636684144620811271604938270|-3.5000000000000000
--> 4.1166666666666667|746831743874.88063223|0.66666666666666666667|1317624576693539401.0|0.35|1317624576693|3.5000000000000000
--> NULL|NULL|NULL|NULL|NULL|NULL|NULL
SELECT round(d), round(d, 1), round(w, -3), trunc(d, 1), ceil(d), floor(d), round(f), abs(w), sign(d) FROM n;
--> -1|-0.5|-123456789012345678901234568000|-0.5|0|-1|-0|123456789012345678901234567890.123456|-1
--> 12|12.4|9223372037000|12.3|13|12|2|9223372036854.775808|1
--> NULL|NULL|NULL|NULL|NULL|NULL|NULL|NULL|NULL
SELECT sqrt(abs(d)), ln(abs(d)), log(x), exp(d), power(d, 3), power(x, 0.5), power(f, 2) FROM n;
--> 0.70710678118654752|-0.6931471805599453|20.000000000000000|0.6065306597126334|-0.1250000000000000|10000000000.000000|9.999999999999998e-15
--> 3.514256678161116|2.5136560630739862|0.1760912590556812|230960.04288077279|1883.6528750000000000|1.2247448713915890|6.25
--> NULL|NULL|NULL|NULL|NULL|NULL|NULL
SELECT r, r * 2, r + r, f / 3, r::numeric, f::int, d::int, d::real, w::float8, i::boolean, d::decimal(3,1) FROM n;
--> 0.1|0.20000000298023224|0.2|0.8333333333333334|0.1|2|12|12.35|9223372036854.775|t|12.4
--> 1.234567e+06|2469134|2.469134e+06|-3.3333333333333334e-08|1234570|0|-1|-0.5|-1.2345678901234568e+29|t|-0.5
--> NULL|NULL|NULL|NULL|NULL|NULL|NULL|NULL|NULL|NULL|NULL
SELECT i < 7.5, i = 7.0, d > 12.345, w > b, r = 0.1, r IN (0.1, 0.2), x = 1.5, i NOT IN (1, NULL) FROM n;
--> NULL|NULL|NULL|NULL|NULL|NULL|NULL|NULL
--> t|f|f|f|f|f|f|NULL
--> t|t|t|f|f|t|t|NULL
SELECT i & 3, i << 30, b >> 62, gcd(i, 21), width_bucket(d, 0, 20, 4), greatest(i, b, NULL), nullif(i, 7) FROM n;
--> 1|1073741824|-1|7|0|-2|-7
--> 3|-1073741824|1|7|3|9223372036854775807|NULL
--> NULL|NULL|NULL|NULL|NULL|NULL|NULL
SELECT upper(t), initcap(t), length(t), substring(t FROM 0 FOR 3), right(t, -2), split_part(t, ',', -1), strpos(t, ',') FROM s;
--> A,B,,50%|A,B,,50%|8|a,|b,,50%|50%|2
--> HELLO, WÖRLD|Hello, Wörld|12|He|llo, wörld| wörld|6
--> NULL|NULL|NULL|NULL|NULL|NULL|NULL
SELECT lpad(v, 6, 'xy'), translate(t, 'lö,', 'L0'), overlay(t PLACING '__' FROM 2), trim(BOTH 'Ha%' FROM t), md5(v) FROM s;
--> NULL|NULL|NULL|NULL|NULL
--> xyxab |HeLLo w0rLd|H__lo, wörld|ello, wörld|b41cc92f16ecc342798e240cc2396471
--> xyxyxy|ab50%|a__,,50%|,b,,50|d41d8cd98f00b204e9800998ecf8427e
SELECT c = v, c = v::text, c || '.', concat(c, 1, true), c LIKE 'ab', c LIKE 'ab__', t::varchar(3), format('%s %L', v, t) FROM s;
--> NULL|NULL|NULL|1t|NULL|NULL|NULL| NULL
--> f|f|abcd.|abcd1t|f|t|a,b| 'a,b,,50%'
--> t|f|ab.|ab  1t|f|t|Hel|ab  'Hello, wörld'
SELECT t LIKE '%w_rld', t ILIKE 'A%\%', t SIMILAR TO '(H|a)%d', t ~* '^h', substring(t FROM '([a-z]+),'), regexp_replace(t, '[,l]+', '<\&>', 'g') FROM s;
--> NULL|NULL|NULL|NULL|NULL|NULL
--> f|t|f|f|a|a<,>b<,,>50%
--> t|f|t|t|ello|He<ll>o<,> wör<l>d
SELECT d + 30, d + i, t - i, d - '1970-01-01', t - d, age(t, d), i * 1.5, i / 7, justify_interval(i), d < t FROM m;
--> 1970-01-30|1969-01-04 04:00:00|2000-12-27 19:59:59.999999|-1|10957 days 23:59:59.999999|30 years 23:59:59.999999|-1 years -6 mons +150:00:00|-1 mons -21 days +04:00:00.037029|-11 mons -25 days -20:00:00|t
--> 2024-03-01|2024-02-28 00:00:01|2024-01-30 13:45:09.25|19753|29 days 13:45:10.25|29 days 13:45:10.25|1 mon 14 days -11:59:58.5|4 days 03:25:42.975314|29 days 00:00:01|t
SELECT extract(year FROM d), extract(week FROM t), extract(second FROM t), extract(epoch FROM i), date_part('dow', d), date_trunc('quarter', t), date_trunc('hour', i) FROM m;
--> 1969|52|59.999999|-31197600.000000|3|1999-10-01 00:00:00|-1 years +100:00:00
--> 2024|9|10.250000|2505601.000000|3|2024-01-01 00:00:00|1 mon -1 days
SELECT z AT TIME ZONE 'America/New_York', (t AT TIME ZONE 'Asia/Kolkata') AT TIME ZONE 'UTC', date_bin('15 minutes', t, '2001-01-01') FROM m;
--> 2024-03-10 01:30:00|2024-02-29 08:15:10.25|2024-02-29 13:45:00
--> 2024-11-03 01:30:00|1999-12-31 18:29:59.999999|1999-12-31 23:45:00
SELECT to_char(t, 'FMDay, DDth Mon YYYY HH12:MI:SS.MS am'), to_char(d, 'IYYY-IW "Q"Q'), to_date(to_char(d, 'DD Month YYYY'), 'DD Month YYYY') FROM m;
--> Friday, 31st Dec 1999 11:59:59.999 pm|1970-01 Q4|1969-12-31
--> Thursday, 29th Feb 2024 01:45:10.250 pm|2024-05 Q1|2024-01-31
SELECT to_char(d, 'FM$9,990.00'), to_char(d, '999.9S'), to_char(i, '000'), to_char(b, '999'), to_number('1,234.50', '9,999.99') FROM n;
--> $-0.50|   .5-|-007|  -2|1234.50
--> $12.35| 12.4+| 007| ###|1234.50
--> NULL|NULL|NULL|NULL|1234.50
SELECT 'Jan 5, 2024'::date, '0044-03-15 BC'::date, '2024-01-05 24:00'::timestamp, '1.5 months'::interval, 'P1Y2DT3H'::interval, ' 1e2 '::numeric, 'of'::boolean;
--> 2024-01-05|0044-03-15 BC|2024-01-06 00:00:00|1 mon 15 days|1 year 2 days 03:00:00|100|f
SELECT b + 1 FROM n;
--> ERROR 22003: bigint out of range
SELECT d::decimal(3,2) FROM n;
--> ERROR 22003: numeric field overflow
SELECT f * 1e308 FROM n;
--> ERROR 22003: value out of range: overflow
SELECT sqrt(d) FROM n;
--> ERROR 2201F: cannot take square root of a negative number
SELECT t::date FROM s WHERE c = 'ab';
--> ERROR 22007: invalid input syntax for type date: "Hello, wörld"
SELECT substring(t, 1, -1) FROM s;
--> ERROR 22011: negative substring length not allowed
SELECT '2023-02-29'::date;
--> ERROR 22008: date/time field value out of range: "2023-02-29"
SELECT d + 2147483647 FROM m;
--> ERROR 22008: date out of range
SELECT extract(hour FROM d) FROM m;
--> ERROR 0A000: unit "hour" not supported for type date
SELECT t + 1 FROM s;
--> ERROR 42883: operator does not exist: text + integer
SELECT coalesce(d, 1) FROM m;
--> ERROR 42804: COALESCE types date and integer cannot be matched
INSERT INTO s (v) VALUES ('too long');
--> ERROR 22001: value too long for type character varying(5)
DROP TABLE n, s, m;

-- A dictionary of wide decimals has an unused empty entry for NULL, which is not a number.
CREATE TABLE wide (id int, amount decimal(24, 0));
INSERT INTO wide SELECT i, 9223372036854775807 - i % 4 FROM generate_series(1, 4000) i;
SELECT sum(-amount) FROM (SELECT NULL::int AS k, coalesce(amount, amount) AS amount FROM wide) w GROUP BY k;
--> -36893488147419103222000
DROP TABLE wide;
