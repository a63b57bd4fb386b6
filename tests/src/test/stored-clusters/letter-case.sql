-- Views of a release whose case conversion and matching knew only ASCII. The variable "name" is the schema.

CREATE SCHEMA :name;
SET search_path = :name;

CREATE TABLE products (name text, quantity integer);
INSERT INTO products VALUES ('Jalapeño', 1), ('JALAPEÑO', 2), ('ÉCLAIR', 4), ('éclair', 8);
CREATE VIEW converted AS SELECT quantity, upper(name), lower(name), name ILIKE '%éclair%' AS is_eclair FROM products;

CREATE MATERIALIZED VIEW merged AS SELECT upper(name) AS name, sum(quantity) AS quantity FROM products GROUP BY 1;
CREATE MATERIALIZED VIEW appended AS SELECT lower(name) AS name, quantity FROM products WHERE name ILIKE '%éclair%';
CREATE MATERIALIZED VIEW over_view AS SELECT is_eclair, sum(quantity) AS quantity FROM converted GROUP BY 1;
CREATE MATERIALIZED VIEW unconverted AS SELECT name, sum(quantity) AS quantity FROM products GROUP BY 1;
INSERT INTO products VALUES ('Éclair', 16);
SELECT 'REFRESH MATERIALIZED VIEW ' || matviewname FROM pg_matviews WHERE schemaname = :'name' \gexec
RESET search_path;
