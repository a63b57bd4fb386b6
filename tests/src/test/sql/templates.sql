-- to_number reads only the positions of its template.
SELECT input, template, to_number(input, template) FROM (VALUES ('2024-07', '9999'), ('12345', '999'),
  ('12,454.8-', '99G999D9S'), ('<12.5>', '99.9PR'), ('$1,234.567', 'L9,999.99'), ('1,234', '9999'),
  ('12-', '99MI'), ('a1b2', '"x"9"x"9'), ('12.5', '9999'), ('1', '')) v (input, template);
--> $1,234.567|L9,999.99|1234.56
--> 1,234|9999|123
--> 12,454.8-|99G999D9S|-12454.8
--> 12-|99MI|-12
--> 12.5|9999|125
--> 12345|999|123
--> 1||NULL
--> 2024-07|9999|2024
--> <12.5>|99.9PR|-12.5
--> a1b2|"x"9"x"9|12
SELECT to_number('1234', '99.9');
--> ERROR 22003: numeric field overflow

SELECT template, to_char(0, template), to_char(-0.5, template), to_char(12, template), to_char(1234.567, template)
  FROM (VALUES ('.99'), ('FM.99'), ('FM990.099'), ('999PL'), ('999th'), ('MI999'), ('FM999PR'), ('99.9S'),
  ('9,999.'), ('B999'), ('"\"9"999')) v (template);
--> "\"9"999|"9   0|"9  -1|"9  12|"9 ###
--> .99| .##|-.##| .##| .##
--> 9,999.|     0|    -1|    12| 1,235
--> 99.9S|  .0+|  .5-|12.0+|##.#+
--> 999PL|   0+|  -1 |  12+| ###+
--> 999th|   0th|  -1|  12th| ###
--> B999|   0|  -1|  12| ###
--> FM.99|.##|-.##|.##|.##
--> FM990.099|0.0|-0.5|12.0|###.###
--> FM999PR|0|<1>|12|###
--> MI999|   0|-  1|  12| ###
SELECT to_char(-0.2::float8, '9'), to_char(1234.567::real, '9999.9999'), to_char(0.1::float8, '9.999999999999999999'),
  to_char('NaN'::float8, '9999');
--> -0| 1234.57|  .10000000000000|  NaN

SELECT input, template, to_timestamp(input, template) FROM (VALUES ('2024-07', 'YYYYMMDD'), ('-44-02-01', 'YYYY-MM-DD'),
  ('Monday   , July      01 2024 AD', 'Day, Month DD YYYY BC'), ('2024 10 Fri', 'IYYY IW Dy'), ('2024 100', 'IYYY IDDD'),
  ('21 24 VII 2', 'CC YY RM W'), ('2024 03 p.m.', 'YYYY HH24 a.m.'), ('2,024 3700.126', 'Y,YYY SSSS.FF2'),
  ('2024x07', 'FXYYYY-MM'), ('2024-05', 'YYYY TZH'), ('2024 -05', 'YYYY TZH'), ('024 10', 'YYY WW')) v (input, template);
--> -44-02-01|YYYY-MM-DD|0044-02-01 00:00:00+00 BC
--> 024 10|YYY WW|2024-03-04 00:00:00+00
--> 2,024 3700.126|Y,YYY SSSS.FF2|2024-01-01 01:01:40.13+00
--> 2024 -05|YYYY TZH|2024-01-01 05:00:00+00
--> 2024 03 p.m.|YYYY HH24 a.m.|2024-01-01 15:00:00+00
--> 2024 10 Fri|IYYY IW Dy|2024-03-08 00:00:00+00
--> 2024 100|IYYY IDDD|2024-04-09 00:00:00+00
--> 2024-05|YYYY TZH|2023-12-31 19:00:00+00
--> 2024-07|YYYYMMDD|2024-01-07 00:00:00+00
--> 2024x07|FXYYYY-MM|2024-07-01 00:00:00+00
--> 21 24 VII 2|CC YY RM W|2024-07-08 00:00:00+00
--> Monday   , July      01 2024 AD|Day, Month DD YYYY BC|2024-07-01 00:00:00+00
SELECT to_date('2024 01 02', 'YYYY MM MM');
--> ERROR 22007: conflicting values for "MM" field in formatting string
SELECT to_date('2024 10', 'YYYY IW');
--> ERROR 22007: invalid combination of date conventions
SELECT to_char(TIMESTAMP '2024-05-06 07:08:09.123', 'TMMonth TMDay B.C. Y,YYYth "a\"b"');
--> May Monday A.D. 2,024th a"b

SELECT quote_ident('select'), quote_ident('between'), quote_ident('name'), quote_ident('a$'), format('%I', 'user');
--> "select"|"between"|name|"a$"|"user"
SELECT quote_literal(true), quote_literal('a'::char(3)), format('%L', true);
--> 'true'|'a'|'t'
