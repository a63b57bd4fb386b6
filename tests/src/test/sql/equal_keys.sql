-- Equal keys of different forms stay in one group, partition or match.
CREATE TABLE invoices (id int, term interval, rate numeric, factor float8, code bpchar, amount int);
INSERT INTO invoices VALUES (1, '1 mon', 1.0, '0', 'a', 100), (2, '30 days', 1.00, '-0', 'a ', 20), (3, '30 days', 1.00, '-0', 'a ', 3), (4, '1 day', 2.5, 1, 'b', 7);

-- A filter that tells the forms apart stays above the window or the groups.
SELECT id, total, position FROM (SELECT id, DATE '2021-02-01' + term AS due, sum(amount) OVER (PARTITION BY term) AS total, row_number() OVER (PARTITION BY term ORDER BY id) AS position FROM invoices) s WHERE due > DATE '2021-03-01';
--> 2|123|2
--> 3|123|3
SELECT id, total FROM (SELECT id, rate, scale(rate) AS digits, sum(amount) OVER (PARTITION BY rate) AS total FROM invoices) s WHERE digits = 2 AND rate < 2;
--> 2|123
--> 3|123
SELECT id, total FROM (SELECT id, factor, factor::text AS form, sum(amount) OVER (PARTITION BY factor) AS total FROM invoices) s WHERE form = '0' OR factor > 0;
--> 1|123
--> 4|7
SELECT id, total FROM (SELECT id, concat(code, '.') AS form, sum(amount) OVER (PARTITION BY code) AS total FROM invoices) s WHERE form = 'a .';
--> 2|123
--> 3|123
SELECT s.id, total FROM (SELECT id, rate, scale(rate) AS digits, sum(amount) OVER (PARTITION BY rate) AS total FROM invoices) s JOIN invoices i ON i.id = s.id AND i.rate = s.rate AND digits = 2;
--> 2|123
--> 3|123
WITH totals AS (SELECT rate, sum(amount) AS total FROM invoices GROUP BY rate) SELECT count(*) FROM totals a, totals b WHERE scale(a.rate) = 2 AND scale(b.rate) = 2 AND a.total <> 123;
--> 0
-- An existence test sees every form of the inner key.
SELECT count(*) FROM generate_series(0, 3) n WHERE EXISTS (SELECT FROM invoices WHERE rate = n / 2 AND scale(rate) = n - 1);
--> 2

-- So many values have a pattern, whose words include the padding.
CREATE TABLE short_codes AS SELECT n, ('A' || n)::bpchar AS code FROM generate_series(1, 300) n;
CREATE TABLE padded_codes AS SELECT n, ('A' || n || repeat(' ', n % 3))::bpchar AS code FROM generate_series(1, 300) n;
CREATE TABLE all_codes AS SELECT * FROM short_codes UNION ALL SELECT * FROM padded_codes;
SELECT count(*) FROM (SELECT code FROM short_codes INTERSECT SELECT code FROM padded_codes) s;
--> 300
SELECT count(*) FROM (SELECT code FROM padded_codes EXCEPT SELECT code FROM short_codes) s;
--> 0
SELECT count(*) FROM (SELECT code FROM all_codes EXCEPT ALL SELECT code FROM short_codes) s;
--> 300
SELECT count(*) FROM short_codes s JOIN padded_codes p USING (code);
--> 300
SELECT count(*) FROM short_codes s FULL JOIN padded_codes p USING (n, code);
--> 300
SELECT count(*) FROM short_codes s JOIN padded_codes p ON s.code >= p.code AND s.code <= p.code;
--> 300
SELECT count(*) FROM padded_codes WHERE code IN (SELECT code FROM short_codes WHERE n <= 9);
--> 9
SELECT count(*), count(DISTINCT code) FROM all_codes WHERE code IN ('A1', 'A2  ') OR code = 'A4 ';
--> 6|3
SELECT count(*), min(size), max(size) FROM (SELECT count(*) AS size FROM all_codes GROUP BY code) s;
--> 300|2|2
SELECT min(size), max(size) FROM (SELECT count(*) OVER (PARTITION BY code) AS size FROM all_codes) s;
--> 2|2
SELECT count(*), sum(position) FROM (SELECT row_number() OVER (PARTITION BY code ORDER BY n) AS position FROM all_codes) s WHERE position <= 1;
--> 300|300
SELECT max(position) FROM (SELECT dense_rank() OVER (ORDER BY code) AS position FROM all_codes) s;
--> 300
SELECT count(*) FROM (SELECT DISTINCT ON (code) n FROM all_codes) s;
--> 300
SELECT count(*) FROM short_codes s WHERE (SELECT count(*) FROM all_codes a WHERE a.code = s.code) = 2;
--> 300
