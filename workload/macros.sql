-- DuckDB macros for a workload's generate.sql, which defines one view for each table of its schema.sql.
-- The benchmark sets these variables first:
--   scale_factor  about 1 GB of CSV per unit
--   seed          any integer; a new seed gives new data with the same distributions
--   part_index, part_count  the views hold slice part_index (0-based) of every table
-- Rows are a function of the variables and the DuckDB version, so slices can be generated anywhere.
CREATE OR REPLACE MACRO scaled(per_unit, minimum) AS
  greatest(minimum, round(per_unit * getvariable('scale_factor')::DOUBLE))::BIGINT;
CREATE OR REPLACE MACRO slice(row_count) AS TABLE
  SELECT range AS id FROM range(
    row_count * getvariable('part_index') // getvariable('part_count'),
    row_count * (getvariable('part_index') + 1) // getvariable('part_count'));
CREATE OR REPLACE MACRO random_int(id, salt, bound) AS
  (hash(xor(hash(id), hash(salt * 7919 + getvariable('seed')))) % bound::UBIGINT)::BIGINT;
CREATE OR REPLACE MACRO random_unit(id, salt) AS random_int(id, salt, 1000000000) / 1e9;
CREATE OR REPLACE MACRO random_choice(id, salt, choices) AS choices[1 + random_int(id, salt, len(choices))];
-- Zipf-Mandelbrot rank with exponent 1, permuted so that hot keys are not adjacent.
CREATE OR REPLACE MACRO random_zipf(id, salt, bound, shift) AS
  least(bound - 1, floor(shift * pow((bound + shift) / shift, random_unit(id, salt)) - shift)::BIGINT)
    * 1000003 % bound;
CREATE OR REPLACE MACRO to_money(cents) AS (cents::BIGINT * 0.01)::DECIMAL(9,2);
CREATE OR REPLACE MACRO to_date(day_index) AS DATE '2024-01-01' + day_index::INTEGER;
