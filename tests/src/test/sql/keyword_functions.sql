-- Functions that take their arguments after keywords, and in a list.
SELECT position('b' IN 'abc'), "position"('abc', 'b'), pg_catalog.position('abc', 'b'), pg_catalog.position('b', 'abc');
--> 2|2|2|0
SELECT substring('abcdef' FOR 2 FROM 3), substring('abcdef' FROM 3 FOR 2), substring('abcdef' FOR 2), "substring"('abcdef', 3, 2);
--> cd|cd|ab|cd
SELECT substring('foobar' SIMILAR '%#"o_b#"%' ESCAPE '#'), substring('foobar' FROM '%#"o_b#"%' FOR '#');
--> oob|oob
SELECT overlay('abcdef', 'x', 2, 3), overlay('abcdef', 'x', 2), overlay('abcdef' PLACING 'x' FROM 2 FOR 3);
--> axef|axcdef|axef
SELECT trim(LEADING FROM 'xxaxx', 'x'), trim(FROM 'xxaxx', 'x'), trim(TRAILING 'x' FROM 'xxaxx'), trim(FROM ' a '), trim('xxaxx', 'x');
--> axx|a|xxa|a|a
