-- Exact logarithms, roots and powers are computed once for each value, and their sums in longs while they fit.
CREATE TABLE cached_amounts AS SELECT i AS id, nullif(i * 31 % 97 / 4.0, 5)::decimal(9,2) AS amount FROM generate_series(1, 3000) i;

SELECT sum(sqrt(amount)), sum(power(amount, 1.5)), sum(exp(coalesce(amount, 1))), count(sqrt(amount)), sum(id * sqrt(amount)) FROM cached_amounts;
--> 9706.29498081133967627|141241.9745657417815987|3712267797653.8996098873995308|2969|14559407.34388260462967079
SELECT id % 3, sum(ln(amount)), avg(log(amount)), sum(ln(id::numeric)) FROM cached_amounts WHERE amount > 0 GROUP BY 1;
--> 0|2176.2135304753128494|0.96440564053941073878|6867.2182699618073128
--> 1|2169.2091194166007596|0.96228350424600791542|6858.8280593411994837
--> 2|2175.0293456323320437|0.96388085998547192969|6866.8144091879084967
SELECT sum(CASE WHEN amount > 0 THEN ln(amount) END) FROM cached_amounts;
--> 6520.4519955242456527
SELECT sum(ln(amount)) FROM cached_amounts;
--> ERROR 2201E: cannot take logarithm of zero
SELECT sum((9e18 - id) / 1), sum((id - 9e18) / 1) FROM cached_amounts;
--> 26999999999999995498500|-26999999999999995498500
SELECT sum(id * moving) FROM (SELECT id, sum(amount / 7) OVER (ORDER BY id ROWS 5 PRECEDING) AS moving FROM cached_amounts WHERE id < 99) t;
--> 48662.03571428571431636143
