CREATE TABLE cards (id uuid, holder text, successor uuid) DISTRIBUTED BY (id);
INSERT INTO cards VALUES ('a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11', 'Ann', '{00000000000000000000000000000000}'), ('00000000-0000-0000-0000-000000000000', 'Bo', NULL),
  ('FFFFFFFF-FFFF-FFFF-FFFF-FFFFFFFFFFFF', 'Cy', 'a0ee-bc99-9c0b-4ef8-bb6d-6bb9-bd38-0a11'), (NULL, 'Di', '20202020-2020-2020-2020-202020202020'),
  ('a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a00', 'Ed', '7fffffff-0000-0000-0000-000000000080');
SELECT id, successor, pg_typeof(id), id::text || '|', id::varchar(8) AS prefix, 'x' || id, concat(id, 1) FROM cards ORDER BY id DESC;
--> NULL|20202020-2020-2020-2020-202020202020|uuid|NULL|NULL|NULL|1
--> ffffffff-ffff-ffff-ffff-ffffffffffff|a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11|uuid|ffffffff-ffff-ffff-ffff-ffffffffffff||ffffffff|xffffffff-ffff-ffff-ffff-ffffffffffff|ffffffff-ffff-ffff-ffff-ffffffffffff1
--> a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11|00000000-0000-0000-0000-000000000000|uuid|a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11||a0eebc99|xa0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11|a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a111
--> a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a00|7fffffff-0000-0000-0000-000000000080|uuid|a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a00||a0eebc99|xa0eebc99-9c0b-4ef8-bb6d-6bb9bd380a00|a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a001
--> 00000000-0000-0000-0000-000000000000|NULL|uuid|00000000-0000-0000-0000-000000000000||00000000|x00000000-0000-0000-0000-000000000000|00000000-0000-0000-0000-0000000000001
SELECT holder FROM cards WHERE id = 'A0EEBC999C0B4EF8BB6D6BB9BD380A11';
--> Ann
SELECT holder FROM cards WHERE id > '80000000-0000-0000-0000-000000000000' AND id <> UUID 'ffffffff-ffff-ffff-ffff-ffffffffffff';
--> Ann
--> Ed
SELECT holder FROM cards WHERE id IN ('ffffffff-ffff-ffff-ffff-ffffffffffff', '00000000-0000-0000-0000-000000000000', NULL);
--> Bo
--> Cy
SELECT holder FROM cards WHERE id = ANY ('{ffffffff-ffff-ffff-ffff-ffffffffffff}'::uuid[]) OR id::text LIKE '%a00';
--> Cy
--> Ed
SELECT a.holder, b.holder, a.id < a.successor FROM cards a FULL JOIN cards b ON a.successor = b.id;
--> Ann|Bo|f
--> Bo|NULL|NULL
--> Cy|Ann|f
--> Di|NULL|NULL
--> Ed|NULL|f
--> NULL|Cy|NULL
--> NULL|Di|NULL
--> NULL|Ed|NULL
SELECT a.holder, count(*) FROM cards a JOIN cards b ON a.id < b.successor GROUP BY 1;
--> Bo|3
--> Ed|1
SELECT a.holder, b.holder FROM cards a JOIN cards b ON a.successor IS NOT DISTINCT FROM b.id;
--> Ann|Bo
--> Bo|Di
--> Cy|Ann
SELECT coalesce(id, successor), nullif(id, '00000000-0000-0000-0000-000000000000'), greatest(id, successor), CASE WHEN holder < 'C' THEN id ELSE '11111111-1111-1111-1111-111111111111' END FROM cards;
--> 00000000-0000-0000-0000-000000000000|NULL|00000000-0000-0000-0000-000000000000|00000000-0000-0000-0000-000000000000
--> 20202020-2020-2020-2020-202020202020|NULL|20202020-2020-2020-2020-202020202020|11111111-1111-1111-1111-111111111111
--> a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a00|a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a00|a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a00|11111111-1111-1111-1111-111111111111
--> a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11|a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11|a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11|a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11
--> ffffffff-ffff-ffff-ffff-ffffffffffff|ffffffff-ffff-ffff-ffff-ffffffffffff|ffffffff-ffff-ffff-ffff-ffffffffffff|11111111-1111-1111-1111-111111111111
SELECT id FROM cards INTERSECT SELECT successor FROM cards;
--> 00000000-0000-0000-0000-000000000000
--> NULL
--> a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11
SELECT holder, lag(id) OVER (ORDER BY id), rank() OVER (ORDER BY successor DESC), count(*) OVER (PARTITION BY id) FROM cards;
--> Ann|a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a00|5|1
--> Bo|NULL|1|1
--> Cy|a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11|2|1
--> Di|ffffffff-ffff-ffff-ffff-ffffffffffff|4|1
--> Ed|00000000-0000-0000-0000-000000000000|3|1
SELECT mode() WITHIN GROUP (ORDER BY id), percentile_disc(0.5) WITHIN GROUP (ORDER BY id), count(DISTINCT id) FROM cards;
--> 00000000-0000-0000-0000-000000000000|a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a00|4

-- Columns with few values have dictionaries and exact domains, and those with many have neither.
CREATE TABLE payments AS SELECT n, md5(n::text)::uuid AS id, uuid(md5(nullif(n % 7, 0)::text)) AS store, md5((n % 900)::text)::uuid AS card FROM generate_series(1, 6000) n DISTRIBUTED BY (card);
SELECT store, count(*), count(DISTINCT card), min(store::text) FROM payments GROUP BY ROLLUP (store);
--> 1679091c-5a88-0faf-6fb5-e6087eb1b2dc|857|857|1679091c-5a88-0faf-6fb5-e6087eb1b2dc
--> NULL|6000|900|1679091c-5a88-0faf-6fb5-e6087eb1b2dc
--> NULL|857|857|NULL
--> a87ff679-a2f3-e71d-9181-a67b7542122c|857|857|a87ff679-a2f3-e71d-9181-a67b7542122c
--> c4ca4238-a0b9-2382-0dcc-509a6f75849b|858|858|c4ca4238-a0b9-2382-0dcc-509a6f75849b
--> c81e728d-9d4c-2f63-6f06-7f89cc14862c|857|857|c81e728d-9d4c-2f63-6f06-7f89cc14862c
--> e4da3b7f-bbce-2345-d777-2b0674a318d5|857|857|e4da3b7f-bbce-2345-d777-2b0674a318d5
--> eccbc87e-4b5c-e2fe-2830-8fd9f2a7baf3|857|857|eccbc87e-4b5c-e2fe-2830-8fd9f2a7baf3
SELECT count(*), count(DISTINCT a.id), sum(b.n) FROM payments a JOIN payments b ON a.id = b.card;
--> 5994|899|17984100
SELECT count(*) FROM payments a JOIN payments b USING (card, store);
--> 5143
SELECT count(*) FROM payments WHERE card NOT IN (SELECT id FROM payments WHERE n < 500);
--> 2507
SELECT count(*) FROM payments WHERE store > '90000000-0000-0000-0000-000000000000' AND id BETWEEN '10000000-0000-0000-0000-000000000000' AND '20000000-0000-0000-0000-000000000000';
--> 287
SELECT n FROM payments WHERE card = md5('17')::uuid AND store = md5('3')::uuid;
--> 17
SELECT card, n FROM payments ORDER BY card DESC, id LIMIT 4;
--> ffeabd22-3de0-d4ea-cb9a-3e6e53e5448d|2375
--> ffeabd22-3de0-d4ea-cb9a-3e6e53e5448d|5075
--> ffeabd22-3de0-d4ea-cb9a-3e6e53e5448d|5975
--> ffeabd22-3de0-d4ea-cb9a-3e6e53e5448d|3275
SELECT md5(string_agg(n::text, ',' ORDER BY store, card, id)) FROM payments;
--> 6a62714d048b28a2d3a53a634f7091b8
SELECT sum(n * position) FROM (SELECT n, row_number() OVER (PARTITION BY store ORDER BY id) AS position FROM payments) ranked;
--> 7732035749
UPDATE payments SET card = id WHERE store = md5('1')::uuid;
DELETE FROM payments WHERE card < '40000000-0000-0000-0000-000000000000';
ALTER TABLE payments ADD COLUMN refund uuid;
INSERT INTO payments (n, refund) SELECT 0, id FROM cards;
SELECT count(*), count(DISTINCT card), count(refund), max(refund::text) FROM payments;
--> 4376|1207|4|ffffffff-ffff-ffff-ffff-ffffffffffff

-- gen_random_uuid is volatile.
SELECT count(DISTINCT gen_random_uuid()) = count(*), bool_or(gen_random_uuid() = gen_random_uuid()),
  bool_and(gen_random_uuid()::text ~ '^[0-9a-f]{8}-[0-9a-f]{4}-4[0-9a-f]{3}-[89ab][0-9a-f]{3}-[0-9a-f]{12}$') FROM payments;
--> t|f|t
CREATE TABLE tokens AS SELECT gen_random_uuid() AS id, n FROM payments DISTRIBUTED BY (id);
SELECT count(*), count(DISTINCT a.id), bool_and(a.n = b.n) FROM tokens a JOIN tokens b USING (id);
--> 4376|4376|t
WITH drawn AS (SELECT gen_random_uuid() AS id FROM cards) SELECT count(*) FROM drawn a JOIN drawn b USING (id);
--> 5

SELECT oid, typname, typlen, typcategory, typarray, format_type(oid, NULL) FROM pg_type WHERE oid = 'uuid'::regtype;
--> 2950|uuid|16|U|2951|uuid
SELECT data_type, udt_name FROM information_schema.columns WHERE table_name = 'cards' AND column_name = 'id';
--> uuid|uuid
SELECT 'a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a1'::uuid;
--> ERROR 22P02: invalid input syntax for type uuid: "a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a1"
SELECT 'a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11-'::uuid;
--> ERROR 22P02: invalid input syntax for type uuid: "a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11-"
SELECT '{a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11'::uuid;
--> ERROR 22P02: invalid input syntax for type uuid: "{a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11"
SELECT ' a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11'::uuid;
--> ERROR 22P02: invalid input syntax for type uuid: " a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11"
SELECT 'a0-eebc999c0b4ef8bb6d6bb9bd380a11'::uuid;
--> ERROR 22P02: invalid input syntax for type uuid: "a0-eebc999c0b4ef8bb6d6bb9bd380a11"
SELECT 'a0eebc99--9c0b4ef8bb6d6bb9bd380a11'::uuid;
--> ERROR 22P02: invalid input syntax for type uuid: "a0eebc99--9c0b4ef8bb6d6bb9bd380a11"
SELECT 'é0eebc999c0b4ef8bb6d6bb9bd380a1'::uuid;
--> ERROR 22P02: invalid input syntax for type uuid: "é0eebc999c0b4ef8bb6d6bb9bd380a1"
SELECT ''::uuid;
--> ERROR 22P02: invalid input syntax for type uuid: ""
SELECT holder::uuid FROM cards WHERE holder = 'Ann';
--> ERROR 22P02: invalid input syntax for type uuid: "Ann"
SELECT id::bigint FROM cards;
--> ERROR 42846: cannot cast type uuid to bigint
SELECT id = holder FROM cards;
--> ERROR 42883: operator does not exist: uuid = text
SELECT id + 1 FROM cards;
--> ERROR 42883: operator does not exist: uuid + integer
SELECT max(id) FROM cards;
--> ERROR 42883: function max(uuid) does not exist
SELECT coalesce(id, holder) FROM cards;
--> ERROR 42804: COALESCE types uuid and text cannot be matched
INSERT INTO cards (id) SELECT holder FROM cards;
--> ERROR 42804: column "id" is of type uuid but expression is of type text
