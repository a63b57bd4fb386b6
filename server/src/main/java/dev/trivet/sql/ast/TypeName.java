package dev.trivet.sql.ast;

import java.util.List;

/**
 * A type as written.
 *
 * @param name PostgreSQL's internal name where the SQL standard has a keyword: {@code int4} for
 *     INTEGER
 * @param modifiers the length, or the precision and scale
 */
public record TypeName(String name, List<Integer> modifiers, boolean array, int position) {
  public static TypeName of(String name, int position) {
    return new TypeName(name, List.of(), false, position);
  }
}
