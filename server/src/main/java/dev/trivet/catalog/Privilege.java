package dev.trivet.catalog;

/** What GRANT gives, in the order of PostgreSQL's {@code aclitem}. The names are stored. */
public enum Privilege {
  INSERT('a'),
  SELECT('r'),
  UPDATE('w'),
  DELETE('d'),
  TRUNCATE('D'),
  REFERENCES('x'),
  TRIGGER('t'),
  USAGE('U'),
  CREATE('C'),
  TEMPORARY('T'),
  CONNECT('c');

  private final char abbreviation;

  Privilege(char abbreviation) {
    this.abbreviation = abbreviation;
  }

  public char getAbbreviation() {
    return abbreviation;
  }
}
