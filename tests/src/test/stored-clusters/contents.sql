-- The view NAME_source computes the rows that the table NAME stores.

CREATE VIEW typed_source AS
SELECT i::bigint AS id,
       nullif(i % 3, 2) = 1 AS boolean_value,
       (nullif(i % 7, 0) * -4000)::smallint AS smallint_value,
       (i * 1000003)::integer AS integer_value,
       (i * 1.25)::decimal(11, 2) AS short_decimal,
       (i * -123456789012345678901234.5678)::decimal(38, 4) AS long_decimal,
       (i * 0.125)::numeric AS numeric_value,
       (i * 0.5)::real AS real_value,
       CASE i WHEN 1 THEN 'NaN'::double precision ELSE (i * -0.25)::double precision END AS double_value,
       ('c' || i % 5)::char(4) AS char_value,
       ('größe ' || nullif(i % 11, 0))::varchar(20) AS varchar_value,
       repeat('x', (i % 4)::integer) AS text_value,
       date '1999-12-01' + i::integer AS date_value,
       timestamp '2020-02-28 23:00:00.000001' + i * interval '1 hour' AS timestamp_value,
       timestamptz '1969-12-31 22:00:00+00' + i * interval '1 minute' AS timestamptz_value,
       i * interval '1 month 2 days 3 seconds' AS interval_value
FROM generate_series(1, 24) AS series(i);

-- One key puts all rows in one section, which has enough pages for every encoding.
CREATE VIEW encoded_source AS
SELECT 7 AS constant,
       i AS ascending,
       i * i % 1009 AS scattered,
       i * i % 1009 * 100003 + i % 2 AS referencing,
       i * i % 53 * 1000 AS divisible,
       i / 50 * 7919 % 101 AS runs,
       CASE WHEN i % 97 = 0 THEN i * 100003 WHEN i % 89 <> 0 THEN 1 END AS exceptions,
       'word ' || i * i % 13 AS dictionary,
       CASE WHEN i % 40 = 0 THEN md5(i::text) END AS sparse_text,
       (i * 7919 % 10007)::text AS digits,
       'a long and common prefix ' || i AS compressible
FROM generate_series(1, 4200) AS series(i);

CREATE VIEW merged_source AS SELECT 'key ' || i AS name, i FROM generate_series(1, 8) AS series(i);
CREATE VIEW replicated_source AS SELECT i FROM generate_series(1, 50) AS series(i);
CREATE VIEW scattered_source AS SELECT i FROM generate_series(1, 10) AS series(i);

CREATE TABLE typed AS SELECT * FROM typed_source WHERE id <= 12 DISTRIBUTED BY (id);
CREATE TABLE merged (name text NOT NULL, i integer) DISTRIBUTED BY (name);
SELECT 'INSERT INTO merged SELECT * FROM merged_source WHERE i = ' || i FROM merged_source \gexec
CREATE USER analyst PASSWORD 'analyst-password' READ ONLY;

-- Since format-2-views.
CREATE TABLE prices AS
SELECT i::integer AS id, 0.0 AS uplift, i * 1.25 AS product, i / 3.0 AS quotient,
       round(i * 0.335, 2) AS rounded, (i * 0.5)::decimal(9, 2) AS declared
FROM generate_series(1, 3) AS series(i);
CREATE TABLE price_totals AS SELECT sum(declared) AS total, avg(declared) AS mean FROM prices;
CREATE VIEW base (id) AS SELECT id + 10 FROM prices;
CREATE VIEW starred (key, total) AS SELECT *, 42 FROM base;
CREATE VIEW partly_named (key) AS SELECT * FROM prices;
CREATE USER operator PASSWORD 'operator-password' SUPERUSER;
SET trivet.load_label = 'first-load';
INSERT INTO price_totals SELECT * FROM price_totals;
RESET trivet.load_label;

-- Since format 4.
\set name changed_in_snapshot
\ir changes.sql

-- Since format 6. The retention is the longest one, ten years.
ALTER SYSTEM SET trivet.retention = '3650d';
\set name objects_in_snapshot
\ir objects.sql

-- Since format 7.
\set name keys_in_snapshot
\ir keys.sql
\set name case_in_snapshot
\ir letter-case.sql

-- The catalog takes a snapshot every 512 entries, so one falls among these. Later statements are only in its log.
SELECT 'CREATE OR REPLACE VIEW filler AS SELECT 1' FROM generate_series(1, 350) \gexec
DROP VIEW filler;

SET trivet.load_label = 'second-load';
INSERT INTO typed SELECT * FROM typed_source WHERE id > 12;
RESET trivet.load_label;
CREATE TABLE encoded AS SELECT * FROM encoded_source DISTRIBUTED BY (constant) SORTED BY (ascending);
CREATE TABLE replicated AS SELECT * FROM replicated_source DISTRIBUTED REPLICATED;
CREATE TABLE scattered AS SELECT 0 AS i DISTRIBUTED RANDOMLY;
TRUNCATE scattered;
INSERT INTO scattered SELECT * FROM scattered_source;
CREATE TABLE dropped (i integer);
BEGIN;
INSERT INTO dropped VALUES (1);
ROLLBACK;
DROP TABLE dropped;

-- Since format-2-views.
CREATE VIEW layered AS
SELECT s.*, p.declared * 2 AS "Doubled Price" FROM starred s JOIN partly_named p ON s.key = p.key + 10;
CREATE VIEW merged_star AS SELECT * FROM prices JOIN (SELECT id - 10 AS id, 'x' AS tag FROM base) b USING (id);
CREATE USER writer PASSWORD 'writer-password';

-- Since format 4.
\set name changed_in_log
\ir changes.sql

-- Since format 6.
\set name objects_in_log
\ir objects.sql

-- Since format 7.
\set name keys_in_log
\ir keys.sql
\set name case_in_log
\ir letter-case.sql

CALL trivet.backup(:'backup_directory');

-- Since format 2. The cluster stops before the split is complete.
CALL trivet.split_buckets();
