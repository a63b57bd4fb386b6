-- CREATE TABLE AS takes the modifiers of the branch that constants choose.
CREATE TABLE folded_types AS SELECT
  coalesce(CASE WHEN false THEN 1::decimal(18,9) ELSE 2::decimal(36,6) END, '0.149', 1::decimal(9,2)) AS b;
INSERT INTO folded_types VALUES (12.35);
SELECT * FROM folded_types;
--> 12.350000
--> 2.000000
DROP TABLE folded_types;
-- A coalesce that folds to another one changes no type.
CREATE TABLE folded_rates AS SELECT 1 AS id, 1.23456789::numeric AS rate;
CREATE TABLE copied_rates AS SELECT id, rate FROM folded_rates WHERE coalesce(NULL::numeric(8,2), coalesce(rate, 0)) > 0;
TABLE copied_rates;
--> 1|1.23456789
CREATE TABLE copied_ids AS SELECT coalesce(NULL, coalesce(id, 0)) AS id FROM folded_rates;
DROP TABLE folded_rates, copied_rates, copied_ids;
