package dev.trivet.pgwire;

import java.sql.SQLException;
import org.junit.jupiter.api.Test;

/** The plan that runs after an error stays small when many nested keys fail (bug 945). */
class NestedFailingKeysTest extends SqlClientTestBase {
  private static final int JOIN_DEPTH = 8;

  @Test
  void nestedJoinsRaiseTheErrorOfTheirKeysOnlyIfTheResultNeedsIt() throws SQLException {
    client.execute(
        "CREATE TABLE nested_codes AS SELECT * FROM (VALUES (1, '1'), (2, 'x')) v (id, code)");
    for (String level :
        new String[] {
          "SELECT a.* FROM nested_codes a LEFT JOIN %s b ON a.id = b.code::int",
          "SELECT a.* FROM nested_codes a JOIN %s b ON a.id = b.code::int",
          "SELECT b.* FROM nested_codes a LEFT JOIN %s b ON a.id = b.code::int",
          "SELECT * FROM nested_codes a WHERE EXISTS (SELECT FROM %s b WHERE a.id = b.code::int)",
          "SELECT (SELECT b.id FROM %s b WHERE a.id = b.code::int) AS id, code FROM nested_codes a",
          "SELECT b.code::int + b.id AS id, max(code) AS code FROM %s b GROUP BY 1"
        }) {
      String input = "nested_codes";
      for (int depth = 0; depth < JOIN_DEPTH; depth++) {
        input = "(" + level.formatted(input) + ")";
      }
      client.assertError("SELECT sum(id) FROM " + input + " s WHERE id > 0", "22P02");
      client.assertRows(
          "SELECT count(*) FROM nested_codes n JOIN "
              + input
              + " s ON s.id = n.id WHERE n.code || n.id = 'none'",
          "0");
    }
  }

  @Test
  void failingDivisionsInSubqueriesAndGroupsRaiseTheirError() throws SQLException {
    client.execute(
"""
CREATE TABLE divisors_0 (a int, b int, c int);
INSERT INTO divisors_0 VALUES
  (3,6,2), (3,1,2), (0,4,1), (1,3,NULL), (1,1,3);
CREATE TABLE divisors_1 (a int, b int, c int);
INSERT INTO divisors_1 VALUES
  (2,1,6), (3,4,2), (6,0,NULL), (1,3,NULL), (1,4,3), (1,3,6), (1,6,3);
CREATE TABLE divisors_2 (a int, b int, c int);
INSERT INTO divisors_2 VALUES
  (6,2,1), (1,NULL,3), (NULL,3,0);
CREATE TABLE divisors_3 (a int, b int, c int);
INSERT INTO divisors_3 VALUES
  (2,2,2), (3,1,1), (3,1,2), (3,1,1), (3,1,2), (6,6,4), (4,3,2);
CREATE TABLE divisors_4 (a int, b int, c int);
INSERT INTO divisors_4 VALUES
  (2,6,NULL), (2,3,3), (2,6,2), (3,0,3), (1,NULL,3);
""");
    client.assertError(
"""
select o.a from (select t1.a a,t1.a b,t1.a c from (select t3.b a,t3.a b,t3.c c from
divisors_0 t3 union select t4.c a,case when t4.c=6 then (6/t4.a) else 2 end b,t4.a c
from divisors_0 t4) t1 where t1.a = (select (count(distinct (6/t6.a)))::int from (select
t9.b a,(count(*) filter (where (6/t9.c)=2))::int b,(count(*) filter (where t9.a<3))::int
c from (select t13.b a,t13.a b,t13.a c from divisors_0 t13 where t13.b in (1,4)) t9
group by 1) t6 where t1.b = t6.b)) o where (6/o.a) < any (select t20.b from divisors_0
t20)
""",
        "22012");
    client.assertError(
"""
select o.a,o.b from (select t2.c a,t1.c b,t2.c c from divisors_3 t1  join divisors_2 t2
on t1.c = (6/t2.c) and (6/t1.c)=3) o where o.c = (select (count(distinct t5.b))::int
from divisors_1 t5 where coalesce(o.c,o.c) < (6/t5.c) and o.b=(6/t5.a))
""",
        "22012");
    client.assertError(
"""
select o.c from (select (6/t1.a) a,(count(*))::int b,(count(*) filter (where
t1.a=3))::int c from divisors_4 t1 group by 1 having (count(distinct (6/t1.b)))::int>1)
o where o.b = (select (count(distinct t7.a))::int from divisors_4 t7 where o.c = t7.b
and coalesce(t7.b,o.c)=1)
""",
        "22012");
  }
}
