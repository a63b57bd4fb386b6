-- Replacing a view does not change the meaning of the views that read it.
CREATE TABLE view_source (id int, extra int);
INSERT INTO view_source VALUES (1, 5);
CREATE VIEW base AS SELECT id FROM view_source;
CREATE VIEW labelled (id, total) AS SELECT *, 42 FROM base;
CREATE VIEW natural_items AS SELECT * FROM base NATURAL JOIN view_source;
CREATE VIEW outer_extra AS SELECT (SELECT extra FROM base) FROM view_source;
CREATE VIEW joined_extra AS SELECT extra FROM base, view_source;
CREATE OR REPLACE VIEW base AS SELECT id, 7 AS extra FROM view_source;
CREATE VIEW later AS SELECT base.*, total FROM base, labelled;
CREATE OR REPLACE VIEW base AS SELECT id, 8 AS extra, 9 AS more FROM view_source;
TABLE base;
--> 1|8|9
TABLE labelled;
--> 1|42
TABLE natural_items;
--> 1|5
TABLE outer_extra;
--> 5
TABLE joined_extra;
--> 5
TABLE later;
--> 1|8|42
SELECT table_name, column_name, data_type FROM information_schema.columns WHERE table_name IN ('labelled', 'later');
--> labelled|id|integer
--> labelled|total|integer
--> later|extra|integer
--> later|id|integer
--> later|total|integer
CREATE OR REPLACE VIEW base AS SELECT id FROM view_source;
--> ERROR 42P16: cannot drop columns from view
CREATE OR REPLACE VIEW base AS SELECT 8 AS extra, id, 9 AS more FROM view_source;
--> ERROR 42P16: cannot change name of view column "id" to "extra"
CREATE OR REPLACE VIEW base AS SELECT id, 'x'::text AS extra, 9 AS more FROM view_source;
--> ERROR 42P16: cannot change data type of view column "extra" from integer to text
CREATE OR REPLACE VIEW labelled (id, total) AS SELECT * FROM base;
TABLE labelled;
--> 1|8|9
TABLE later;
--> 1|8|8

-- A literal has the value that it had when the view was defined.
SET TIME ZONE 'Asia/Tokyo';
CREATE VIEW instants AS SELECT extract(epoch FROM TIMESTAMPTZ '2024-01-01 00:00')::bigint AS seconds, t = '2024-01-01 09:00' AS is_equal, t IN ('2024-01-01 09:00', '2020-01-01') AS is_listed, t::date AS day FROM (SELECT TIMESTAMPTZ '2024-01-01 00:00+00' AS t) s;
SET TIME ZONE 'UTC';
TABLE instants;
--> 1704034800|t|t|2024-01-01

-- A computed decimal has the type numeric, whatever its scale is.
CREATE VIEW scaled_ids AS SELECT id * 1.5 AS uplift FROM view_source;
CREATE OR REPLACE VIEW scaled_ids AS SELECT id * 1.25 AS uplift FROM view_source;
CREATE OR REPLACE VIEW scaled_ids AS SELECT id::numeric(5,2) AS uplift FROM view_source;
--> ERROR 42P16: cannot change data type of view column "uplift" from numeric to numeric(5,2)
TABLE scaled_ids;
--> 1.25
