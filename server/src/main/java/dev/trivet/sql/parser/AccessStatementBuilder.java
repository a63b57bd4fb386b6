package dev.trivet.sql.parser;

import static dev.trivet.sql.parser.Tokens.getTruncatedName;

import dev.trivet.sql.ast.AccessCommand;
import dev.trivet.sql.ast.AccessCommand.Target;
import dev.trivet.sql.ast.QualifiedName;
import dev.trivet.sql.ast.RoleName;
import dev.trivet.sql.parser.PostgresParser.AccessStatementContext;
import dev.trivet.sql.parser.PostgresParser.AlterSchemaContext;
import dev.trivet.sql.parser.PostgresParser.CreateSchemaContext;
import dev.trivet.sql.parser.PostgresParser.DropOwnedContext;
import dev.trivet.sql.parser.PostgresParser.DropSchemaContext;
import dev.trivet.sql.parser.PostgresParser.GrantContext;
import dev.trivet.sql.parser.PostgresParser.IdentifiersContext;
import dev.trivet.sql.parser.PostgresParser.PrivilegesContext;
import dev.trivet.sql.parser.PostgresParser.ReassignOwnedContext;
import dev.trivet.sql.parser.PostgresParser.RoleNameContext;
import dev.trivet.sql.parser.PostgresParser.RoleNamesContext;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Converts the statements about schemas, owners and privileges. */
final class AccessStatementBuilder {
  private AccessStatementBuilder() {}

  static AccessCommand buildCommand(AccessStatementContext context) {
    return switch (context) {
      case CreateSchemaContext create ->
          new AccessCommand.CreateSchema(
              Tokens.getOptionalName(create.identifier()),
              buildRole(create.roleName()),
              create.ifNotExists() != null);
      case AlterSchemaContext alter ->
          new AccessCommand.SetSchemaOwner(
              getTruncatedName(alter.identifier()), buildRole(alter.roleName()));
      case DropSchemaContext drop ->
          new AccessCommand.DropSchema(
              getTruncatedNames(drop.identifiers()), drop.ifExists() != null, drop.cascade != null);
      case GrantContext grant when grant.roles != null ->
          new AccessCommand.GrantRoles(
              grant.granted != null,
              Tokens.getNames(grant.roles.identifier()),
              buildRoles(grant.roleNames()));
      case GrantContext grant -> buildGrant(grant, grant.privileges());
      case ReassignOwnedContext reassign ->
          new AccessCommand.ReassignOwned(
              buildRoles(reassign.roleNames()), buildRole(reassign.roleName()));
      case DropOwnedContext drop ->
          new AccessCommand.DropOwned(buildRoles(drop.roleNames()), drop.cascade != null);
      default -> throw Tokens.createSyntaxError(context.getStart());
    };
  }

  static RoleName buildRole(@Nullable RoleNameContext role) {
    return new RoleName(
        role == null || role.identifier() == null ? null : Tokens.getName(role.identifier()));
  }

  private static AccessCommand buildGrant(GrantContext grant, PrivilegesContext privileges) {
    List<QualifiedName> names =
        privileges.identifiers() == null
            ? StatementBuilder.getQualifiedNames(privileges.qualifiedNames())
            : getTruncatedNames(privileges.identifiers()).stream()
                .map(name -> new QualifiedName(null, name, 0))
                .toList();
    return new AccessCommand.GrantPrivileges(
        grant.granted != null,
        privileges.privilege().stream()
            .map(privilege -> Tokens.getName(privilege).toUpperCase(Locale.ROOT))
            .map(name -> name.equals("TEMP") ? "TEMPORARY" : name)
            .toList(),
        getTarget(privileges),
        names,
        buildRoles(grant.roleNames()));
  }

  private static Target getTarget(PrivilegesContext privileges) {
    if (privileges.identifiers() == null) {
      return Target.RELATIONS;
    }
    if (privileges.database != null) {
      return Target.DATABASES;
    }
    return privileges.allTables == null ? Target.SCHEMAS : Target.ALL_RELATIONS_IN_SCHEMAS;
  }

  private static List<RoleName> buildRoles(RoleNamesContext roles) {
    return roles.roleName().stream().map(AccessStatementBuilder::buildRole).toList();
  }

  private static List<String> getTruncatedNames(IdentifiersContext names) {
    return names.identifier().stream().map(Tokens::getTruncatedName).toList();
  }
}
