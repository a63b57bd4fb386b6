-- Columns of over 256 short strings are packed by their patterns. The patterns of these tables differ
-- in alphabets, lengths and word counts, and a later load widens one.
CREATE TABLE coded_items (code text, label text, token text, amount int) DISTRIBUTED BY (code);
INSERT INTO coded_items SELECT 'SKU-' || lpad(n::text, 6, '0'), 'é' || n, left(md5(n::text), 24), n FROM generate_series(1, 400) n;
CREATE TABLE coded_lines (code text, label text, token text, amount int) DISTRIBUTED RANDOMLY;
INSERT INTO coded_lines SELECT 'SKU-' || lpad((n * 3)::text, 6, '0'), 'é' || n * 3, left(md5((n * 3)::text), 24), n FROM generate_series(1, 400) n;

SELECT count(*), sum(i.amount), min(l.token), max(i.label) FROM coded_items i JOIN coded_lines l USING (code);
--> 133|26733|00411460f7c92d2124a67ea0|é99
INSERT INTO coded_lines VALUES ('SKU-00001', 'é', '', -1), ('SKU-0000100', 'é10 ', 'c4ca4238a0b923820dcc509b', -2), ('SKV-000010', 'e10', 'd4ca4238a0b923820dcc509a', -3), (NULL, NULL, NULL, -4), ('SKU-000003', 'é3', 'c4ca4238a0b923820dcc509a', -5);
SELECT count(*), count(i.token), count(l.label), sum(i.amount * l.amount) FROM coded_items i FULL JOIN coded_lines l ON i.code = l.code;
--> 672|401|404|2379222
SELECT count(*), count(i.code), sum(i.amount * l.amount), max(i.token) FROM coded_lines l LEFT JOIN coded_items i USING (label);
--> 405|134|2379222|fe73f687e5bc5280214e0486
SELECT count(*), sum(i.amount * l.amount), max(i.code) FROM coded_items i JOIN coded_lines l USING (token);
--> 134|2379232|SKU-000399
SELECT count(*), sum(i.amount * l.amount) FROM coded_items i JOIN coded_lines l USING (token, label, code);
--> 133|2379237
SELECT count(*) FROM coded_lines a JOIN coded_lines b ON a.token IS NOT DISTINCT FROM b.token;
--> 405
SELECT code, count(*) FROM (SELECT code FROM coded_items UNION ALL SELECT code FROM coded_lines) u GROUP BY 1 ORDER BY 2 DESC, 1 DESC LIMIT 3;
--> SKU-000003|3
--> SKU-000399|2
--> SKU-000396|2
SELECT count(DISTINCT coalesce(label, 'none')), count(DISTINCT token), sum(length(upper(label))) FROM coded_lines;
--> 404|404|1641
SELECT i.token, l.label FROM coded_items i JOIN coded_lines l USING (code) ORDER BY i.amount + l.amount DESC LIMIT 2;
--> 352fe25daf686bdb4edca223|é399
--> f8c1f23d6a8d8d7904fc0ea8|é396
