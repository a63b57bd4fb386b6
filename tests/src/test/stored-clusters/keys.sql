-- Keys that the release did not enforce, and every column type. The variable "name" is the schema.

CREATE SCHEMA :name;
SET search_path = :name;

CREATE TABLE violated (id integer PRIMARY KEY, code text UNIQUE, quantity integer);
INSERT INTO violated VALUES (1, 'a', 10), (1, 'b', 20), (2, 'b', 30), (3, NULL, 40);
INSERT INTO violated VALUES (3, NULL, 50);

-- It is distributed by its first column. Only a deleted row repeats a key.
CREATE TABLE satisfied (region text, id integer PRIMARY KEY, code text UNIQUE, sale_date date);
INSERT INTO satisfied VALUES
  ('north', 1, 'a', '2026-01-01'), ('south', 2, 'b', '2026-01-02'), ('east', 2, 'b', '2026-01-03'), ('north', 3, NULL, NULL), ('south', 4, NULL, NULL);
CREATE TABLE before_deletion AS SELECT now() AS read_time;
DELETE FROM satisfied WHERE region = 'east';

CREATE TABLE referencing (parent_id integer REFERENCES satisfied, line integer, PRIMARY KEY (line, parent_id));
INSERT INTO referencing VALUES (1, 1), (1, 2), (99, 1);

CREATE TABLE dropped (id integer PRIMARY KEY);
INSERT INTO dropped VALUES (1), (1);
DROP TABLE dropped;

CREATE VIEW all_types_source AS
SELECT *, time '12:30:00.000001' + id * interval '1 minute' AS time_value, md5(id::text)::uuid AS uuid_value
FROM public.typed_source WHERE id <= 3;
CREATE TABLE all_types AS TABLE all_types_source;
INSERT INTO all_types (id) VALUES (NULL);
RESET search_path;
