package dev.trivet.sql.binder;

import org.jspecify.annotations.Nullable;

/** One read or assignment of a setting, in a statement that calls {@code set_config}. */
final class SettingAccess {
  /** The steps of the outermost query block, in the order in which PostgreSQL evaluates them. */
  enum Stage {
    /** FROM, WHERE, HAVING and LIMIT, which see the settings from before the statement. */
    INPUT,
    GROUPING_KEY,
    /** The operands of aggregates and windows. */
    AGGREGATION,
    SELECT_LIST,
    /** The volatile items that are not sort keys. */
    AFTER_SORT
  }

  final String name;
  final boolean isAssignment;

  /** The access that was bound. It is another one if this is a reference to a subquery's column. */
  final SettingAccess origin;

  String value;
  Stage stage = Stage.INPUT;

  /** Whether it is in a subquery that is evaluated only once. */
  boolean isUncorrelated;

  /** Whether the references to its subquery's column evaluate it. */
  boolean isInlined;

  SettingAccess(String name, String value, boolean isAssignment, @Nullable SettingAccess origin) {
    this.name = name;
    this.value = value;
    this.isAssignment = isAssignment;
    this.origin = origin == null ? this : origin;
  }

  SettingAccess createReference() {
    isInlined = true;
    return new SettingAccess(name, value, false, origin);
  }
}
