-- CREATE TABLE AS takes the modifiers of the branch that constants choose.
CREATE TABLE folded_types AS SELECT
  coalesce(CASE WHEN false THEN 1::decimal(18,9) ELSE 2::decimal(36,6) END, '0.149', 1::decimal(9,2)) AS b;
INSERT INTO folded_types VALUES (12.35);
SELECT * FROM folded_types;
--> 12.350000
--> 2.000000
DROP TABLE folded_types;
