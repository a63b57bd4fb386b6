-- A USING column has modifiers only if both inputs declare them, so this value does not overflow.
CREATE TABLE key_digits AS SELECT n FROM generate_series(1, 2) n;
CREATE TABLE merged_keys AS SELECT k FROM (SELECT n::decimal(3,2) AS k FROM key_digits) a LEFT JOIN (SELECT -('1'::decimal(3,2)) AS k) b USING (k);
INSERT INTO merged_keys VALUES (10.125);
TABLE merged_keys;
--> 1.00
--> 10.125
--> 2.00
