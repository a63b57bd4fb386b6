-- Equal values that an expression can distinguish are never substituted for each other.
CREATE TABLE plans (id int, period interval, amount numeric, factor float8, ratio real, code char(3), label varchar(4));
INSERT INTO plans VALUES (1, '1 month', '1.0', '0', '0', 'a', 'a'), (2, '30 days', '1.00', '-0', '-0', 'a ', 'a '), (3, '720 hours', '1', '0', '-0', 'a', 'a  '), (4, NULL, NULL, NULL, NULL, NULL, NULL);
CREATE TABLE days AS SELECT n, DATE '2024-01-01' + n AS day FROM generate_series(0, 40) n;
SELECT id, (SELECT count(*) FROM days WHERE day < DATE '2024-01-01' + period) FROM plans;
--> 1|31
--> 2|30
--> 3|30
--> 4|0
SELECT id, (SELECT max(amount * n) FROM days) FROM plans;
--> 1|40.0
--> 2|40.00
--> 3|40
--> 4|NULL
SELECT id, (SELECT min(factor::text || n) FROM days), (SELECT min(ratio::text || n) FROM days) FROM plans;
--> 1|00|00
--> 2|-00|-00
--> 3|00|-00
--> 4|NULL|NULL
SELECT id, (SELECT min(concat(code, label, n)) FROM days) FROM plans;
--> 1|a  a0
--> 2|a  a 0
--> 3|a  a  0
--> 4|0
SELECT id, s.* FROM plans, LATERAL (SELECT period, amount, factor, n FROM days ORDER BY n LIMIT 1) s;
--> 1|1 mon|1.0|0|0
--> 2|30 days|1.00|-0|0
--> 3|720:00:00|1|0|0
--> 4|NULL|NULL|NULL|0
SELECT id FROM plans WHERE EXISTS (SELECT FROM days WHERE n < length(amount::text) HAVING count(*) = 4);
--> 2
SELECT id FROM plans WHERE '1.00' IN (SELECT amount::text UNION SELECT n::text FROM days);
--> 2
SELECT id, (SELECT (SELECT count(*) FROM days b WHERE b.day < a.day + period) FROM days a WHERE n = 0) FROM plans;
--> 1|31
--> 2|30
--> 3|30
--> 4|0
SELECT a.id, b.id, a.period, b.period, a.amount, b.amount, a.factor, b.factor FROM plans a JOIN plans b USING (period, amount, factor) WHERE a.amount::text = '1.00';
--> 2|1|30 days|1 mon|1.00|1.0|-0|0
--> 2|2|30 days|30 days|1.00|1.00|-0|-0
--> 2|3|30 days|720:00:00|1.00|1|-0|0
SELECT a.id, b.id, b.label || '.' FROM plans a JOIN plans b ON a.code = b.label WHERE a.code = 'a' AND a.id = 1;
--> 1|1|a.
--> 1|2|a .
--> 1|3|a  .
SELECT id, period, amount, factor FROM plans WHERE period = '30 days' AND amount = 1 AND factor = 0;
--> 1|1 mon|1.0|0
--> 2|30 days|1.00|-0
--> 3|720:00:00|1|0
SELECT count(DISTINCT amount), count(DISTINCT amount::text), sum(amount), sum(period), count(DISTINCT period) FROM plans;
--> 1|3|3.00|1 mon 30 days 720:00:00|1
SELECT (SELECT min(concat(padded, n)) FROM days) FROM (SELECT label::bpchar AS padded FROM plans) s;
--> 0
--> a  0
--> a 0
--> a0
