CREATE TABLE readings AS SELECT id, id % 10 AS kind FROM generate_series(1, 20000) id;
CREATE TABLE equal_rows AS SELECT 1 AS one FROM generate_series(1, 20000);
CREATE VIEW all_readings AS TABLE readings;
CREATE MATERIALIZED VIEW stored_readings AS TABLE readings;
SELECT count(*) FROM readings TABLESAMPLE BERNOULLI (100);
--> 20000
SELECT count(*) FROM readings AS r (a) TABLESAMPLE SYSTEM (100) REPEATABLE (0) WHERE r.a < 5;
--> 4
SELECT count(*) FROM ONLY public.readings TABLESAMPLE bernoulli (0);
--> 0
SELECT count(*) FROM stored_readings TABLESAMPLE system ('100') REPEATABLE (-1.5);
--> 20000
SELECT * FROM readings TABLESAMPLE SYSTEM (50 + 50) WHERE id = 7;
--> 7|7
-- Each bound is over 10 standard deviations from the mean.
SELECT count(*) BETWEEN 1500 AND 2500, count(DISTINCT kind) FROM readings TABLESAMPLE BERNOULLI (10);
--> t|10
SELECT count(*) BETWEEN 9000 AND 11000 FROM equal_rows TABLESAMPLE BERNOULLI (50);
--> t
SELECT count(*) BETWEEN 1 AND 19999 FROM readings TABLESAMPLE SYSTEM (50);
--> t
-- Equal seeds select equal rows, and other seeds independent ones.
SELECT count(*) FROM readings a TABLESAMPLE BERNOULLI (30) REPEATABLE (0) FULL JOIN readings b TABLESAMPLE BERNOULLI (30) REPEATABLE (-0.0::float8) USING (id)
WHERE a.kind IS NULL OR b.kind IS NULL;
--> 0
SELECT count(*) FROM (SELECT id FROM readings TABLESAMPLE SYSTEM (20) REPEATABLE (7) EXCEPT SELECT id FROM readings TABLESAMPLE SYSTEM (40) REPEATABLE (7)) s;
--> 0
SELECT count(*) BETWEEN 4300 AND 5700 FROM readings a TABLESAMPLE BERNOULLI (50) REPEATABLE (1) JOIN readings b TABLESAMPLE BERNOULLI (50) REPEATABLE (2) USING (id);
--> t
SELECT count(*) BETWEEN 4300 AND 5700 FROM readings a TABLESAMPLE BERNOULLI (50) JOIN readings b TABLESAMPLE BERNOULLI (50) USING (id);
--> t
-- All uses of one clause see one sample.
WITH s AS (SELECT id FROM readings TABLESAMPLE BERNOULLI (50)) SELECT count(*) FROM (TABLE s EXCEPT TABLE s) d;
--> 0
SELECT count(DISTINCT c) FROM generate_series(1, 3) k, LATERAL (SELECT count(*) AS c FROM readings TABLESAMPLE BERNOULLI (50) WHERE id > -k) s;
--> 1
SELECT count(*) FROM readings a LEFT JOIN readings b TABLESAMPLE BERNOULLI (0) USING (id) WHERE b.kind IS NULL;
--> 20000
WITH RECURSIVE r (n) AS (SELECT 1 UNION SELECT id FROM r JOIN readings TABLESAMPLE SYSTEM (100) ON id = n + 1 WHERE n < 3) TABLE r;
--> 1
--> 2
--> 3
-- Invalid forms
SELECT count(*) FROM readings TABLESAMPLE BERNOULLI (101);
--> ERROR 2202H: sample percentage must be between 0 and 100
SELECT count(*) FROM readings TABLESAMPLE SYSTEM (-1);
--> ERROR 2202H: sample percentage must be between 0 and 100
SELECT count(*) FROM readings TABLESAMPLE SYSTEM ('NaN');
--> ERROR 2202H: sample percentage must be between 0 and 100
SELECT count(*) FROM readings TABLESAMPLE SYSTEM (NULL);
--> ERROR 2202H: TABLESAMPLE parameter cannot be null
SELECT count(*) FROM readings TABLESAMPLE SYSTEM (1) REPEATABLE (NULL);
--> ERROR 2202G: TABLESAMPLE REPEATABLE parameter cannot be null
SELECT count(*) FROM readings TABLESAMPLE SYSTEM (1, 2);
--> ERROR 2202H: tablesample method system requires 1 argument, not 2
SELECT count(*) FROM readings TABLESAMPLE SYSTEM (id);
--> ERROR 42703: column "id" does not exist
SELECT count(*) FROM readings TABLESAMPLE reservoir (1);
--> ERROR 42704: tablesample method reservoir does not exist
SELECT count(*) FROM all_readings TABLESAMPLE SYSTEM (1);
--> ERROR 0A000: TABLESAMPLE clause can only be applied to tables and materialized views
WITH s AS (TABLE readings) SELECT count(*) FROM s TABLESAMPLE SYSTEM (1);
--> ERROR 0A000: TABLESAMPLE clause can only be applied to tables and materialized views
SELECT count(*) FROM (TABLE readings) s TABLESAMPLE SYSTEM (1);
--> ERROR 42601: syntax error at or near "TABLESAMPLE"
-- Other statements
PREPARE sampled (real, integer) AS SELECT count(*) FROM readings TABLESAMPLE BERNOULLI ($1) REPEATABLE ($2);
EXECUTE sampled (100, 1);
--> 20000
EXECUTE sampled (NULL, 1);
--> ERROR 2202H: TABLESAMPLE parameter cannot be null
DEALLOCATE sampled;
CREATE VIEW some_readings AS SELECT id FROM readings TABLESAMPLE BERNOULLI (50);
DROP MATERIALIZED VIEW stored_readings;
DROP VIEW all_readings;
ALTER TABLE readings DROP kind;
ALTER TABLE readings ADD note text;
ALTER TABLE readings RENAME TO renamed_readings;
SELECT count(*) BETWEEN 9000 AND 11000 FROM some_readings;
--> t
CREATE TABLE chosen AS SELECT * FROM renamed_readings TABLESAMPLE BERNOULLI (25) REPEATABLE (3);
DELETE FROM renamed_readings WHERE id IN (SELECT id FROM renamed_readings TABLESAMPLE BERNOULLI (25) REPEATABLE (3));
SELECT (SELECT count(*) FROM chosen) + count(*) FROM renamed_readings TABLESAMPLE BERNOULLI (100);
--> 20000
SELECT count(*) FROM chosen JOIN renamed_readings USING (id);
--> 0
