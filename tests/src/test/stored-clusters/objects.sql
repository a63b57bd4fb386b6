-- Schemas, grants, retained rows and materialized views. The variable "name" is the schema, a label and a user.

CREATE SCHEMA :name;
CREATE USER :name PASSWORD :'name';
GRANT USAGE ON SCHEMA :name TO :name;
ALTER ROLE :name SET statement_timeout = '7min';
SET search_path = :name;

CREATE TABLE orders (id integer PRIMARY KEY, amount decimal(9, 2), status text DEFAULT 'open', due time, token uuid);
COMMENT ON TABLE orders IS 'One row for each order';
GRANT SELECT, INSERT ON orders TO :name;
INSERT INTO orders (id, amount) SELECT i, i FROM generate_series(1, 100) AS series(i);
SET trivet.load_label = :'name';
INSERT INTO orders (id, amount, due, token) VALUES (101, NULL, '12:30', '00000000-0000-0000-0000-000000000101');
RESET trivet.load_label;
CREATE TABLE before_deletion AS SELECT now() AS read_time;
DELETE FROM orders WHERE id <= 10;

CREATE MATERIALIZED VIEW totals AS SELECT status, count(*) AS order_count, sum(amount) AS amount FROM orders GROUP BY status;
GRANT SELECT ON totals TO :name;
INSERT INTO orders VALUES (102, 1000, 'paid');
REFRESH MATERIALIZED VIEW totals;

CREATE TABLE obsolete AS SELECT i FROM generate_series(1, 5) AS series(i);
SELECT set_config('trivet.load_label', :'name' || '_obsolete', false);
INSERT INTO obsolete VALUES (6);
RESET trivet.load_label;
GRANT SELECT ON obsolete TO :name;
DROP TABLE obsolete;

CREATE TABLE truncated AS SELECT i FROM generate_series(1, 7) AS series(i);
CREATE TABLE before_truncation AS SELECT now() AS read_time;
TRUNCATE truncated;
RESET search_path;
