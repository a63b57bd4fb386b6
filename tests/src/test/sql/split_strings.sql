-- string_to_array and parse_ident, wherever an array of known elements is accepted.
CREATE TABLE "Split Parts" AS SELECT n, chr(96 + n) AS letter FROM generate_series(0, 4) n;
SELECT n, letter = ANY (string_to_array('a,c', ',')), letter <> ALL (string_to_array('b,*', ',', '*')), n = ANY (string_to_array('1; 4', ';')::int[]),
  letter = ANY (string_to_array(NULL, ',')), letter = ANY (string_to_array('', ',')), (string_to_array('x--é----z', '--'))[n] FROM "Split Parts";
--> 0|f|NULL|f|NULL|f|NULL
--> 1|t|NULL|t|NULL|f|x
--> 2|f|f|f|NULL|f|é
--> 3|t|NULL|f|NULL|f|
--> 4|f|NULL|t|NULL|f|z
SELECT * FROM unnest(string_to_array(',a,,b ,', ',', '')) WITH ORDINALITY;
--> NULL|1
--> NULL|3
--> NULL|5
--> a|2
--> b |4
SELECT * FROM unnest(string_to_array('a😀,', NULL)) WITH ORDINALITY;
--> ,|3
--> a|1
--> 😀|2
SELECT * FROM unnest(string_to_array('a,b', ''));
--> a,b
SELECT array_length(string_to_array('aaa', 'aa'), 1), array_lower(string_to_array('a b', ' '), 1), array_upper(string_to_array('a b c', ' '), 1),
  array_length(string_to_array('a', ','), 2), array_length(string_to_array('', ','), 1), array_upper(parse_ident(NULL), 1), array_upper(parse_ident('a', NULL), 1);
--> 2|1|3|NULL|NULL|NULL|NULL
SELECT * FROM unnest(parse_ident(' Été$1 . "B.""c" ._d.""""  ')) WITH ORDINALITY;
--> "|4
--> B."c|2
--> _d|3
--> Été$1|1
SELECT (parse_ident('a.b(int)', false))[2], (parse_ident('a.b'))[3], length((parse_ident(repeat('x', 70)))[1]);
--> b|NULL|70
SELECT (parse_ident('a.b(int)'))[1];
--> ERROR 22023: string is not a valid identifier: "a.b(int)"
SELECT (parse_ident('a.', false))[1];
--> ERROR 22023: string is not a valid identifier: "a."
SELECT (parse_ident('a.""'))[1];
--> ERROR 22023: string is not a valid identifier: "a."""
SELECT (parse_ident('"a""', false))[1];
--> ERROR 22023: string is not a valid identifier: ""a"""
SELECT (parse_ident('1a'))[1];
--> ERROR 22023: string is not a valid identifier: "1a"
SELECT (parse_ident(''))[1];
--> ERROR 22023: string is not a valid identifier: ""
SELECT (string_to_array(1, ','))[1];
--> ERROR 42883: function string_to_array(integer, unknown) does not exist

-- Grafana's query builder lists the tables of the search path, and their columns, with these forms.
SELECT quote_ident(table_name) FROM information_schema.tables WHERE table_name LIKE 'Split%' AND quote_ident(table_schema) IN (
  SELECT CASE WHEN trim(s[i]) = '"$user"' THEN user ELSE trim(s[i]) END
  FROM generate_series(array_lower(string_to_array(current_setting('search_path'), ','), 1), array_upper(string_to_array(current_setting('search_path'), ','), 1)) AS i,
    string_to_array(current_setting('search_path'), ',') s);
--> "Split Parts"
SELECT column_name, data_type FROM information_schema.columns WHERE CASE WHEN array_length(parse_ident('public."Split Parts"'), 1) = 2
  THEN table_schema = (parse_ident('public."Split Parts"'))[1] AND table_name = (parse_ident('public."Split Parts"'))[2] ELSE false END;
--> letter|text
--> n|integer

-- The ADBC driver identifies types by their receive functions.
SELECT oid, typname, typinput, typoutput, typreceive, typsend FROM pg_catalog.pg_type
  WHERE (typreceive != 0 OR typsend != 0) AND typtype != 'r' AND typreceive::TEXT != 'array_recv'
  AND oid IN (16, 19, 20, 21, 23, 25, 26, 114, 700, 701, 705, 1042, 1043, 1082, 1083, 1114, 1184, 1186, 1700, 2950);
--> 1042|bpchar|bpcharin|bpcharout|bpcharrecv|bpcharsend
--> 1043|varchar|varcharin|varcharout|varcharrecv|varcharsend
--> 1082|date|date_in|date_out|date_recv|date_send
--> 1083|time|time_in|time_out|time_recv|time_send
--> 1114|timestamp|timestamp_in|timestamp_out|timestamp_recv|timestamp_send
--> 114|json|json_in|json_out|json_recv|json_send
--> 1184|timestamptz|timestamptz_in|timestamptz_out|timestamptz_recv|timestamptz_send
--> 1186|interval|interval_in|interval_out|interval_recv|interval_send
--> 16|bool|boolin|boolout|boolrecv|boolsend
--> 1700|numeric|numeric_in|numeric_out|numeric_recv|numeric_send
--> 19|name|namein|nameout|namerecv|namesend
--> 20|int8|int8in|int8out|int8recv|int8send
--> 21|int2|int2in|int2out|int2recv|int2send
--> 23|int4|int4in|int4out|int4recv|int4send
--> 25|text|textin|textout|textrecv|textsend
--> 26|oid|oidin|oidout|oidrecv|oidsend
--> 2950|uuid|uuid_in|uuid_out|uuid_recv|uuid_send
--> 700|float4|float4in|float4out|float4recv|float4send
--> 701|float8|float8in|float8out|float8recv|float8send
--> 705|unknown|unknownin|unknownout|unknownrecv|unknownsend
SELECT count(*) FROM pg_type t WHERE t.typinput = 0;
--> 0
