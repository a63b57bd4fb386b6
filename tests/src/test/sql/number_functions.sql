-- Floating-point functions have the C library's last bit.
CREATE TABLE inputs (id int, x double precision);
INSERT INTO inputs VALUES (1, 1), (2, 3), (3, NULL);
SELECT id, exp(x), ln(x), sin(x * -2.5), pow(2, x * -2.5), atan2(x * 2, 100) FROM inputs;
--> 1|2.718281828459045|0|-0.5984721441039565|0.1767766952966369|0.01999733397315053
--> 2|20.085536923187668|1.0986122886681098|-0.9379999767747389|0.005524271728019903|0.05992815512120789
--> 3|NULL|NULL|NULL|NULL|NULL
SELECT exp(x), count(*) FROM inputs WHERE exp(x) = exp(1) GROUP BY exp(x);
--> 2.718281828459045|1
SELECT power(1::float8, 'NaN'), power(-1::float8, 'Infinity'), sinh(1000), cot(0);
--> 1|1|Infinity|Infinity
SELECT exp(1000);
--> ERROR 22003: value out of range: overflow
SELECT exp(-1000);
--> ERROR 22003: value out of range: underflow
SELECT acos(2);
--> ERROR 22003: input is out of range
SELECT width_bucket('Infinity'::float8, 0, 1, 3), width_bucket(0.3::float8, 0.1, 0.5, 2), width_bucket(0.3::float8, 0.5, 0.1, 2);
--> 4|2|2
SELECT |/ 16, ||/ 8, 'ab' ^@ 'a';
--> 4|2|t
SELECT gcd(0.10, 2.5), lcm(0.4, -0.60), lcm(0, 0.0), gcd(12, 1e20);
--> 0.10|1.20|0.0|4
SELECT var_pop('2');
--> 0
SELECT '99999999999.5'::integer;
--> ERROR 22003: value "99999999999.5" is out of range for type integer
SELECT * FROM generate_series(INTERVAL '1 day', INTERVAL '2 days', INTERVAL '1 day');
--> ERROR 42883: function generate_series(interval, interval, interval) does not exist
SELECT lcm('-9223372036854775808'::bigint, 0);
--> 0
SELECT width_bucket(-2.5, 0, 1e3000, 2), width_bucket(2.5, 0, -1e3000, 2), width_bucket(0.0, 0, 1e3000, 2);
--> 0|0|1
SELECT pow(b, e) FROM (VALUES (1e40, 0.2), (100, 0.5), (1e6, 1.5), (1e-8, 0.25), (1e20, 0.1), (0.0001, 0.5), (1e12, -0.5), (1, 0.5)) v(b, e);
--> 0.0000010000000000000000
--> 0.010000000000000000
--> 0.010000000000000000
--> 1.0000000000000000
--> 10.000000000000000
--> 100.00000000000000
--> 100000000.000000000
--> 1000000000.0000000
