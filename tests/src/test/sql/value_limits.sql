-- Values at the limits of their types.
CREATE TABLE limits (id int, amount numeric, wide numeric(38,10), label text, clock time, x float8, r real);
INSERT INTO limits VALUES (-1, 0.99999999999999999999, 1e26, 'abc', '00:00', 1.5e308, 3e38), (0, 100000000000000010000000000000000, 1e26, 'ébc', '12:00', -1.5e308, -3e38), (1, 2, NULL, '', '24:00', NULL, NULL);

SELECT 1::numeric(38,38);
--> ERROR 22003: numeric field overflow
SELECT id::numeric(38,38) FROM limits WHERE id = 1;
--> ERROR 22003: numeric field overflow
SELECT (id::numeric(20,0))::numeric(38,38) FROM limits WHERE id = -1;
--> ERROR 22003: numeric field overflow
SELECT id::numeric(38,38), id::numeric(38,37) FROM limits WHERE id = 0;
--> 0.00000000000000000000000000000000000000|0.0000000000000000000000000000000000000

SELECT id, sqrt(amount) FROM limits;
--> -1|0.99999999999999999999
--> 0|10000000000000000
--> 1|1.414213562373095
SELECT id, scale(round(amount, 255)), scale(trunc(amount, id + 254)) FROM limits;
--> -1|255|253
--> 0|255|254
--> 1|255|255

SELECT id, count(*) OVER (ORDER BY clock RANGE BETWEEN '25 hours' FOLLOWING AND '26 hours' FOLLOWING) FROM limits;
--> -1|0
--> 0|0
--> 1|0
SELECT id, count(*) OVER (ORDER BY clock RANGE BETWEEN '30 hours' PRECEDING AND '24:00:00.000001' PRECEDING) FROM limits;
--> -1|0
--> 0|0
--> 1|0
SELECT id, count(*) OVER (ORDER BY clock DESC RANGE BETWEEN '24 hours' FOLLOWING AND '99 hours' FOLLOWING) FROM limits;
--> -1|0
--> 0|0
--> 1|1
SELECT id, count(*) OVER (ORDER BY x RANGE BETWEEN 1e308 PRECEDING AND 1e308 FOLLOWING) FROM limits;
--> -1|1
--> 0|1
--> 1|1
SELECT id, count(*) OVER (ORDER BY x DESC RANGE BETWEEN 1e308 FOLLOWING AND 1.7e308 FOLLOWING) FROM limits;
--> -1|0
--> 0|0
--> 1|1
SELECT id, count(*) OVER (ORDER BY r RANGE BETWEEN CURRENT ROW AND 1e308 FOLLOWING) FROM limits;
--> -1|1
--> 0|2
--> 1|1

SELECT g, ntile(CASE WHEN g % 8 > 2 THEN 3 END) OVER (PARTITION BY g / 8 ORDER BY g) FROM generate_series(0, 13) g;
--> 0|NULL
--> 10|NULL
--> 11|1
--> 12|1
--> 13|2
--> 1|NULL
--> 2|NULL
--> 3|1
--> 4|1
--> 5|1
--> 6|2
--> 7|2
--> 8|NULL
--> 9|NULL

SELECT min(g), max(g), count(*) FROM generate_series(-9000000000000000000, 9000000000000000000, 1000000000000000000) g;
--> -9000000000000000000|9000000000000000000|19
SELECT * FROM generate_series(9223372036854775807, -9223372036854775807, -9223372036854775807);
--> -9223372036854775807
--> 0
--> 9223372036854775807

SELECT id, label::"char"::text, octet_length(repeat(label, 30)::name::text), id::oid::text FROM limits;
--> -1|a|63|4294967295
--> 0|\303|63|0
--> 1||0|1
SELECT '\101'::"char"::text, '\303'::"char"::text, '-2'::oid::text, 4294967295::oid::text, NULL::oid::text;
--> A|\303|4294967294|4294967295|NULL
SELECT id, (id * 65)::"char"::text FROM limits;
--> -1|\277
--> 0|
--> 1|A
SELECT (id * 128)::"char" FROM limits;
--> ERROR 22003: "char" out of range
SELECT id::bigint::oid FROM limits WHERE id = -1;
--> ERROR 22003: OID out of range

CREATE TABLE shares AS SELECT g AS id, (CASE WHEN g = 1 THEN 0.5 ELSE 0.500000000000000000 END)::numeric AS ratio, 1e26::numeric(38,10) AS wide FROM generate_series(1, 1000) g;
SELECT sum(ratio * ratio), avg(ratio * ratio), avg(coalesce(wide, 0)) FROM shares;
--> 250.000000000000000000000000000000000000|0.250000000000000000000000000000000000|100000000000000000000000000.0000000000
SELECT id < 2, sum(ratio * ratio), sum(CASE WHEN id < 2 THEN 0 ELSE wide END) FROM shares GROUP BY 1;
--> f|249.750000000000000000000000000000000000|99900000000000000000000000000.0000000000
--> t|0.25|0
SELECT max(total), min(total) FROM (SELECT sum(ratio * ratio) OVER (ORDER BY id) AS total FROM shares) s;
--> 250.000000000000000000000000000000000000|0.25

SELECT '-30 days +04:05:06.7'::time;
--> ERROR 22009: time zone displacement out of range: "-30 days +04:05:06.7"
SELECT '+16:00 x'::timestamp;
--> ERROR 22009: time zone displacement out of range: "+16:00 x"
SELECT '-3 days'::date;
--> ERROR 22007: invalid input syntax for type date: "-3 days"
SELECT 'marc 29, 2023'::date;
--> ERROR 22007: invalid input syntax for type date: "marc 29, 2023"
SELECT 'sept 29, 2023'::date, '1 may 2023'::date, 'march 2 2023'::date, '2023-jun-03'::date;
--> 2023-09-29|2023-05-01|2023-03-02|2023-06-03
SELECT '1.5 us'::interval, '2.5 us'::interval, '-1.5 us'::interval, '1.51 us'::interval, '0.0015 ms'::interval, '0:0:0.0000015'::interval, '0:0:0.0000025'::interval;
--> 00:00:00.000001|00:00:00.000002|-00:00:00.000001|00:00:00.000002|00:00:00.000001|00:00:00.000002|00:00:00.000002
SELECT avg(x * 0), sum(x * 0) FROM limits WHERE id = 0;
--> 0|-0
DROP TABLE limits, shares;

-- A date after the last timestamp is greater than every timestamp.
CREATE TABLE late_dates (id int, day date, stamp timestamp, instant timestamptz);
INSERT INTO late_dates VALUES (1, '999999-12-31', '2024-01-01', '2024-01-01 00:00+00'), (2, '2024-01-01', '294246-12-31 23:59:59.999999', '294246-12-31 23:59:59.999999+00'), (3, '888888-01-01', NULL, NULL), (4, NULL, '2024-01-01 12:00', '2023-12-31 12:00+00');
SELECT a.id, b.id, a.day > b.stamp, a.day = b.instant, b.instant <= a.day FROM late_dates a, late_dates b;
--> 1|1|t|f|t
--> 1|2|t|f|t
--> 1|3|NULL|NULL|NULL
--> 1|4|t|f|t
--> 2|1|f|t|t
--> 2|2|f|f|f
--> 2|3|NULL|NULL|NULL
--> 2|4|f|f|t
--> 3|1|t|f|t
--> 3|2|t|f|t
--> 3|3|NULL|NULL|NULL
--> 3|4|t|f|t
--> 4|1|NULL|NULL|NULL
--> 4|2|NULL|NULL|NULL
--> 4|3|NULL|NULL|NULL
--> 4|4|NULL|NULL|NULL
SELECT a.id, b.id FROM late_dates a JOIN late_dates b ON a.day = b.stamp;
--> 2|1
SELECT a.id, b.id FROM late_dates a JOIN late_dates b ON a.day > b.stamp;
--> 1|1
--> 1|2
--> 1|4
--> 3|1
--> 3|2
--> 3|4
SELECT id FROM late_dates WHERE day NOT IN (SELECT stamp FROM late_dates WHERE stamp IS NOT NULL);
--> 1
--> 3
SELECT id, stamp < date '999999-12-31', instant >= date '999999-12-31', nullif(day, stamp) FROM late_dates;
--> 1|t|f|999999-12-31
--> 2|t|f|2024-01-01
--> 3|NULL|NULL|888888-01-01
--> 4|t|f|NULL
SELECT id FROM late_dates WHERE stamp < date '999999-12-31';
--> 1
--> 2
--> 4
SELECT day > stamp, count(*) FROM late_dates GROUP BY day > stamp;
--> NULL|2
--> f|1
--> t|1
SET TIME ZONE 'Etc/GMT-12';
SELECT a.id, b.id, a.day > b.instant, a.day = b.instant FROM late_dates a, late_dates b;
--> 1|1|t|f
--> 1|2|t|f
--> 1|3|NULL|NULL
--> 1|4|t|f
--> 2|1|f|f
--> 2|2|f|f
--> 2|3|NULL|NULL
--> 2|4|f|t
--> 3|1|t|f
--> 3|2|t|f
--> 3|3|NULL|NULL
--> 3|4|t|f
--> 4|1|NULL|NULL
--> 4|2|NULL|NULL
--> 4|3|NULL|NULL
--> 4|4|NULL|NULL
SET TIME ZONE 'UTC';
DROP TABLE late_dates;
