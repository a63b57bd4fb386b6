-- Faults that only a distributed engine can have.

-- Equal keys of different types reach the same node.
CREATE TABLE narrow (i int, d decimal(9,2), f real, c char(4), day date) DISTRIBUTED BY (i);
CREATE TABLE wide (i bigint, d decimal(20,4), f double precision, c varchar, day timestamp) DISTRIBUTED BY (d);
INSERT INTO narrow SELECT n, n / 2.0, n / 4.0, n, DATE '2026-01-01' + n FROM generate_series(-20, 20) n;
INSERT INTO wide SELECT n, n / 4.0, -(n::float8) / 2, n, DATE '2026-01-01' + n * INTERVAL '12 hours' FROM generate_series(-30, 30) n;
SELECT count(*), sum(abs(n.i)) FROM narrow n JOIN wide w ON n.i = w.i;
--> 41|420
SELECT count(*), sum(abs(n.i)) FROM narrow n JOIN wide w ON n.d = w.d;
--> 31|240
SELECT count(*), sum(abs(n.i)) FROM narrow n JOIN wide w ON n.i = w.d;
--> 15|56
SELECT count(*), sum(abs(n.i)) FROM narrow n JOIN wide w ON n.d = w.f;
--> 41|420
SELECT count(*), sum(abs(n.i)) FROM narrow n JOIN wide w ON n.c = w.c;
--> 41|420
SELECT count(*), sum(abs(n.i)) FROM narrow n JOIN wide w ON n.day = w.day;
--> 31|240
SELECT n.f, w.f FROM narrow n JOIN wide w ON n.f = w.f WHERE n.i = 0;
--> 0|-0
SELECT count(*) FROM (SELECT f FROM narrow UNION SELECT f FROM wide) floats;
--> 81
SELECT count(*) FROM (SELECT d::numeric FROM narrow INTERSECT SELECT d::numeric FROM wide) numbers;
--> 31

-- Tables are not co-located if their keys differ in order.
CREATE TABLE xy (x int, y int) DISTRIBUTED BY (x, y);
CREATE TABLE yx (x int, y int) DISTRIBUTED BY (y, x);
INSERT INTO xy SELECT n % 7, n / 7 FROM generate_series(0, 48) n;
INSERT INTO yx SELECT * FROM xy;
SELECT count(*) FROM xy JOIN yx USING (x, y);
--> 49
SELECT count(*) FROM xy JOIN yx ON xy.x = yx.y AND xy.y = yx.x;
--> 49
SELECT count(*) FROM xy a JOIN xy b ON a.x = b.y AND a.y = b.x;
--> 49
SELECT count(*) FROM xy a JOIN xy b USING (x);
--> 343

-- All probe rows are on one node, so the others finish their part of a runtime filter early.
CREATE TABLE facts (node int, k int, amount bigint) DISTRIBUTED BY (node);
CREATE TABLE dimension (k int, label text) DISTRIBUTED RANDOMLY;
INSERT INTO facts SELECT 1, CASE WHEN n % 3 > 0 THEN n % 50 END, n FROM generate_series(1, 600) n;
INSERT INTO dimension SELECT n, 'label ' || n % 3 FROM generate_series(0, 19) n;
SELECT label, count(*), sum(amount) FROM facts JOIN dimension USING (k) WHERE label <> 'label 0' GROUP BY label;
--> label 1|56|15960
--> label 2|48|12456

-- Many NULL keys in an outer join
SELECT label, count(*), sum(amount) FROM facts LEFT JOIN dimension USING (k) GROUP BY label;
--> NULL|440|134580
--> label 0|56|17304
--> label 1|56|15960
--> label 2|48|12456

-- A later load gives the dimension duplicate keys, so aggregating below the join must multiply.
INSERT INTO dimension VALUES (1, 'label 1'), (1, 'label 2'), (2, 'label 2');
SELECT label, count(*), sum(amount), max(amount), avg(amount) FROM facts JOIN dimension USING (k) GROUP BY label;
--> label 0|56|17304|568|309.0000000000000000
--> label 1|64|18168|569|283.8750000000000000
--> label 2|64|16680|551|260.6250000000000000
SELECT count(*), sum(amount) FROM facts LEFT JOIN dimension USING (k);
--> 624|186732

-- One build key exceeds the memory grant.
SELECT count(*), sum(a.amount - b.amount) FROM facts a JOIN facts b USING (node) WHERE a.amount <= 40 AND b.amount <= 50;
--> 2000|-10000
SELECT count(*), count(b.k) FROM dimension a LEFT JOIN facts b ON b.node = a.k AND b.amount > 500;
--> 320|198

-- Partial aggregates that flush when full lose and duplicate no row.
SELECT count(*), sum(k), sum(total * k) FROM (SELECT k, sum(amount) AS total FROM facts GROUP BY k) sums;
--> 51|1225|3021600

-- A sum is exact beyond 64 bits, on one node and in the merge.
CREATE TABLE large (b bigint, d decimal(18,0), i int) DISTRIBUTED RANDOMLY;
INSERT INTO large SELECT 9223372036854775807 - n, 999999999999999999, 2147483647 FROM generate_series(0, 29) n;
SELECT sum(b), sum(d), sum(i), avg(b) FROM large;
--> 276701161105643273775|29999999999999999970|64424509410|9223372036854775793
SELECT i, sum(b), sum(-d) FROM large GROUP BY i;
--> 2147483647|276701161105643273775|-29999999999999999970
SELECT sum(a.d) FROM large a JOIN large b USING (i);
--> 899999999999999999100
SELECT max(total) FROM (SELECT sum(b) OVER (ORDER BY b) AS total FROM large) running;
--> 276701161105643273775
SELECT sum(b)::bigint FROM large;
--> ERROR 22003: bigint out of range
DROP TABLE narrow, wide, xy, yx, facts, dimension, large;
