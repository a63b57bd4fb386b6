-- Changes of rows, columns and views. The variable "name" is the table, its label and a role.
\set base :name _base
\set reader :name _reader

CREATE TABLE unnamed AS SELECT i, 'obsolete' AS obsolete FROM generate_series(1, 100) AS series(i);
SET trivet.load_label = :'name';
INSERT INTO unnamed VALUES (1000, 'labeled');
RESET trivet.load_label;
ALTER TABLE unnamed DROP obsolete;
ALTER TABLE unnamed ADD extra integer;
ALTER TABLE unnamed RENAME i TO id;
ALTER TABLE unnamed RENAME TO :name;
DELETE FROM :name WHERE id = 50;
UPDATE :name SET extra = 7 WHERE id = 2;

CREATE VIEW :base AS SELECT 1 AS a;
SET TIME ZONE 'Asia/Tokyo';
CREATE VIEW :reader AS SELECT *, extract(epoch FROM timestamptz '1970-01-01 10:00')::integer AS b FROM :base;
RESET TIME ZONE;
CREATE OR REPLACE VIEW :base AS SELECT 2 AS a, 3 AS appended;
CREATE ROLE :name;
