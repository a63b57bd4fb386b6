package dev.trivet.sql.parser;

import dev.trivet.catalog.ObjectKind;
import dev.trivet.catalog.Privilege;
import dev.trivet.columnar.SqlState;
import dev.trivet.sql.Identifiers;
import dev.trivet.sql.SqlException;
import dev.trivet.sql.ast.RoleName;
import dev.trivet.sql.ast.Statement;
import dev.trivet.sql.parser.PostgresParser.AccessStatementContext;
import dev.trivet.sql.parser.PostgresParser.AlterDefaultsContext;
import dev.trivet.sql.parser.PostgresParser.AlterOwnerContext;
import dev.trivet.sql.parser.PostgresParser.AlterUserContext;
import dev.trivet.sql.parser.PostgresParser.CommentContext;
import dev.trivet.sql.parser.PostgresParser.CreateUserContext;
import dev.trivet.sql.parser.PostgresParser.DropOwnedContext;
import dev.trivet.sql.parser.PostgresParser.DropUserContext;
import dev.trivet.sql.parser.PostgresParser.GrantContext;
import dev.trivet.sql.parser.PostgresParser.GrantOptionContext;
import dev.trivet.sql.parser.PostgresParser.GrantRoleContext;
import dev.trivet.sql.parser.PostgresParser.GranteesContext;
import dev.trivet.sql.parser.PostgresParser.PrivilegeContext;
import dev.trivet.sql.parser.PostgresParser.PrivilegesContext;
import dev.trivet.sql.parser.PostgresParser.QualifiedNameContext;
import dev.trivet.sql.parser.PostgresParser.ReassignOwnedContext;
import dev.trivet.sql.parser.PostgresParser.RevokeesContext;
import dev.trivet.sql.parser.PostgresParser.RoleNameContext;
import dev.trivet.sql.parser.PostgresParser.RoleNamesContext;
import dev.trivet.sql.parser.PostgresParser.UserOptionContext;
import java.util.List;
import java.util.Locale;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.Token;
import org.antlr.v4.runtime.tree.TerminalNode;
import org.jspecify.annotations.Nullable;

/** Converts the statements about roles, owners, privileges and comments. */
final class AccessStatementBuilder {
  private AccessStatementBuilder() {}

  static Statement build(AccessStatementContext context) {
    return switch (context) {
      case CreateUserContext create -> buildCreateUser(create);
      case AlterUserContext alter ->
          new Statement.AlterUser(
              buildRoleName(alter.roleName()), buildUserOptions(alter.userOption(), null));
      case PostgresParser.AlterRoleSettingContext alter ->
          new Statement.AlterRoleSetting(
              buildRoleName(alter.roleName()),
              alter.settingName() == null && alter.specialSetting() == null
                  ? null
                  : SessionStatementBuilder.buildSet(
                      alter.settingName(), alter.specialSetting(), alter.optionValue(), false));
      case DropUserContext drop ->
          new Statement.DropUser(Tokens.getNames(drop.identifier()), drop.ifExists() != null);
      case GrantContext grant ->
          new Statement.Grant(
              parseKind(grant, grant.grantTarget().kind),
              StatementBuilder.getQualifiedNames(grant.grantTarget().qualifiedNames()),
              grant.grantTarget().all != null,
              buildChange(grant));
      case GrantRoleContext grant ->
          new Statement.GrantRole(
              grant.revoke != null,
              buildRoleNames(grant.roles),
              buildRoleNames(grant.members),
              grant.admin != null);
      case AlterDefaultsContext alter ->
          new Statement.AlterDefaultPrivileges(
              alter.defaultScope().stream()
                  .flatMap(scope -> buildRoleNames(scope.roleNames()).stream())
                  .toList(),
              alter.defaultScope().stream()
                  .flatMap(scope -> Tokens.getNames(scope.identifier()).stream())
                  .toList(),
              alter.kind.getText().equalsIgnoreCase("tables")
                  ? ObjectKind.TABLE
                  : ObjectKind.SCHEMA,
              buildChange(alter));
      case AlterOwnerContext alter ->
          new Statement.AlterOwner(
              parseKind(alter, alter.kind),
              Tokens.getQualifiedName(alter.qualifiedName()),
              alter.ifExists() != null,
              buildRoleName(alter.roleName()));
      case ReassignOwnedContext reassign ->
          new Statement.ReassignOwned(
              buildRoleNames(reassign.roleNames()), buildRoleName(reassign.roleName()));
      case DropOwnedContext drop ->
          new Statement.DropOwned(buildRoleNames(drop.roleNames()), drop.cascade != null);
      case CommentContext comment -> buildComment(comment);
      default -> throw Tokens.createSyntaxError(context.getStart());
    };
  }

  private static Statement buildCreateUser(CreateUserContext create) {
    String name = getNewUserName(create.identifier());
    List<RoleName> self = List.of(new RoleName.Named(name));
    return new Statement.CreateUser(
        name,
        buildUserOptions(create.userOption(), !create.kind.getText().equalsIgnoreCase("user")),
        create.membershipOption().stream()
            .map(
                option ->
                    option.in != null
                        ? new Statement.GrantRole(
                            false, buildRoleNames(option.roleNames()), self, false)
                        : new Statement.GrantRole(
                            false, self, buildRoleNames(option.roleNames()), option.admin != null))
            .toList());
  }

  /**
   * Logins compare whole names, so a truncated name would not match the one that a client sends.
   */
  private static String getNewUserName(PostgresParser.IdentifierContext identifier) {
    String name = Tokens.getName(identifier);
    if (!name.equals(Identifiers.truncateName(name))) {
      throw SqlException.unsupported(
          "a user name of more than 63 bytes", Tokens.getPosition(identifier));
    }
    return name;
  }

  private static Statement.UserOptions buildUserOptions(
      List<UserOptionContext> options, @Nullable Boolean defaultNoLogin) {
    String password = null;
    Statement.TableAccess tableAccess = null;
    Boolean superuser = null;
    Boolean noLogin = defaultNoLogin;
    Boolean noInherit = null;
    for (UserOptionContext option : options) {
      String word = option.getStart().getText().toUpperCase(Locale.ROOT);
      switch (word) {
        case "ENCRYPTED", "PASSWORD" -> password = StringLiterals.decode(option.string());
        case "READ" ->
            tableAccess =
                option.accessMode().only == null
                    ? Statement.TableAccess.READ_WRITE
                    : Statement.TableAccess.READ_ONLY;
        case "GRANTED" -> tableAccess = Statement.TableAccess.GRANTED_ONLY;
        case "SUPERUSER", "NOSUPERUSER" -> superuser = word.equals("SUPERUSER");
        case "LOGIN", "NOLOGIN" -> noLogin = word.equals("NOLOGIN");
        case "INHERIT", "NOINHERIT" -> noInherit = word.equals("NOINHERIT");
        case "NOCREATEDB", "NOCREATEROLE", "NOREPLICATION", "NOBYPASSRLS" -> {}
        default ->
            throw SqlException.unsupported("user option " + word, Tokens.getPosition(option));
      }
    }
    return new Statement.UserOptions(password, tableAccess, superuser, noLogin, noInherit);
  }

  /** {@code statement} has a list of privileges, and the clause TO or FROM. */
  private static Statement.PrivilegeChange buildChange(ParserRuleContext statement) {
    List<Privilege> privileges =
        statement.getRuleContext(PrivilegesContext.class, 0).privilege().stream()
            .map(AccessStatementBuilder::parsePrivilege)
            .distinct()
            .toList();
    GranteesContext to = statement.getRuleContext(GranteesContext.class, 0);
    if (to != null) {
      return new Statement.PrivilegeChange(
          false, privileges, buildRoleNames(to.roleNames()), to.withOption != null, false);
    }
    RevokeesContext from = statement.getRuleContext(RevokeesContext.class, 0);
    return new Statement.PrivilegeChange(
        true,
        privileges,
        buildRoleNames(from.roleNames()),
        statement.getRuleContext(GrantOptionContext.class, 0) != null,
        from.cascade != null);
  }

  private static Privilege parsePrivilege(PrivilegeContext privilege) {
    int position = Tokens.getPosition(privilege);
    if (privilege.nameList() != null) {
      throw SqlException.unsupported("a column privilege (grant SELECT on a view)", position);
    }
    String name = Tokens.getName(privilege);
    return Privilege.parseKeyword(name)
        .orElseThrow(
            () ->
                new SqlException(
                    SqlState.SYNTAX_ERROR,
                    "unrecognized privilege type \"" + name + "\"",
                    position));
  }

  private static Statement buildComment(CommentContext comment) {
    String decoded = comment.string() == null ? "" : StringLiterals.decode(comment.string());
    String text = decoded.isEmpty() ? null : decoded;
    QualifiedNameContext name = comment.qualifiedName();
    if (!comment.kind.getText().equalsIgnoreCase("column")) {
      return new Statement.Comment(
          parseKind(comment, comment.kind), Tokens.getQualifiedName(name), null, text);
    }
    List<String> parts = Tokens.getNameParts(name);
    if (parts.size() == 1) {
      throw new SqlException(
          SqlState.SYNTAX_ERROR, "column name must be qualified", Tokens.getPosition(name));
    }
    return new Statement.Comment(
        ObjectKind.TABLE,
        Tokens.createQualifiedName(parts.subList(0, parts.size() - 1), name),
        parts.getLast(),
        text);
  }

  /** The keyword MATERIALIZED among the tokens of {@code statement} overrides {@code keyword}. */
  static ObjectKind parseKind(ParserRuleContext statement, @Nullable Token keyword) {
    if (statement.children.stream()
        .anyMatch(
            child ->
                child instanceof TerminalNode
                    && child.getText().equalsIgnoreCase("materialized"))) {
      return ObjectKind.MATERIALIZED_VIEW;
    }
    return keyword == null
        ? ObjectKind.TABLE
        : ObjectKind.valueOf(keyword.getText().toUpperCase(Locale.ROOT));
  }

  private static List<RoleName> buildRoleNames(@Nullable RoleNamesContext names) {
    return names == null
        ? List.of()
        : names.roleName().stream().map(AccessStatementBuilder::buildRoleName).distinct().toList();
  }

  static RoleName buildRoleName(RoleNameContext name) {
    if (name.identifier() != null) {
      return new RoleName.Named(Tokens.getName(name.identifier()));
    }
    return name.session == null ? new RoleName.CurrentUser() : new RoleName.SessionUser();
  }
}
