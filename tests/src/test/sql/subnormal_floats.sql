-- The smallest floats have their shortest text.
SELECT '1e-45'::real::text, '-3e-45'::real::text, '1e-44'::real::text, '1.1e-44'::real::text, '5e-324'::float8::text;
--> 1e-45|-3e-45|1e-44|1.1e-44|5e-324
