package dev.trivet.catalog;

import java.util.EnumSet;
import java.util.Locale;
import java.util.Set;

/** The kinds of {@link CatalogObject}. The names are part of the stored format. */
public enum ObjectKind {
  DATABASE,
  SCHEMA,
  TABLE,
  VIEW,
  MATERIALIZED_VIEW,
  ROLE;

  /** Returns what {@code GRANT ALL} gives on an object of this kind. */
  public Set<Privilege> getGrantablePrivileges() {
    return switch (this) {
      case DATABASE -> EnumSet.of(Privilege.CREATE, Privilege.TEMPORARY, Privilege.CONNECT);
      case SCHEMA -> EnumSet.of(Privilege.USAGE, Privilege.CREATE);
      case TABLE, VIEW, MATERIALIZED_VIEW -> EnumSet.range(Privilege.INSERT, Privilege.TRIGGER);
      case ROLE -> EnumSet.noneOf(Privilege.class);
    };
  }

  public String getKeyword() {
    return formatTag().toLowerCase(Locale.ROOT);
  }

  /** Returns the kind as a command tag has it. */
  public String formatTag() {
    return name().replace('_', ' ');
  }
}
