package dev.trivet.sql.binder;

import dev.trivet.columnar.DataType;
import dev.trivet.columnar.SqlState;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expressions;
import dev.trivet.sql.SqlException;
import dev.trivet.sql.ast.TypeName;
import dev.trivet.sql.parser.SqlParser;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** Expands the functions whose SQL bodies {@link VirtualTables} supplies. */
final class CatalogFunctions {
  private static final Set<String> RELATION_FUNCTIONS =
      Set.of(
          "pg_table_size",
          "pg_relation_size",
          "pg_total_relation_size",
          "pg_get_viewdef",
          "pg_partition_ancestors");

  /** By the function of a cast from a name, the kind of object that it looks up. */
  private static final Map<String, String> OBJECT_KINDS =
      Map.of("regclassin", "relation", "regtypein", "type", "regnamespacein", "schema");

  private final BindContext context;

  CatalogFunctions(BindContext context) {
    this.context = context;
  }

  Optional<Expression> bindCall(String name, List<Expression> givenArguments) {
    ObjectIdentifiers identifiers = context.getObjectIdentifiers();
    List<Expression> arguments = new ArrayList<>(givenArguments);
    if (takesRelation(name, arguments.size())
        && (arguments.getFirst().type().isString() || Typing.isUntyped(arguments.getFirst()))) {
      arguments.set(0, resolveRelation(arguments.getFirst()));
    }
    if (name.equals("has_table_privilege")
        && arguments.size() == 3
        && arguments.get(1).type().isString()
        && !(arguments.get(1) instanceof Expression.Constant)) {
      arguments.set(1, resolveRelation(arguments.get(1)));
    }
    arguments.replaceAll(identifiers::convertToNumber);
    return context
        .getSession()
        .getVirtualTables()
        .findFunctionBody(name, arguments.size())
        .map(body -> expandBody(body, createScope(name, arguments)))
        .map(result -> requireObject(name, arguments, result))
        .map(result -> identifiers.recordCall(name, result));
  }

  /** A parameter may be a name or an OID, so it is text unless another use gives it a type. */
  private Expression resolveRelation(Expression name) {
    Expression text =
        context
            .getParameters()
            .bindWithoutInference(() -> context.getTyping().castExplicitly(name, DataType.TEXT));
    // An OID without a relation is a valid regclass, for which the functions return NULL.
    String function =
        context.getObjectIdentifiers().isRelationName(name) ? "to_regclass" : "regclassin";
    return bindCall(function, List.of(text)).orElseThrow();
  }

  /** Makes a cast raise an error for a name that has no {@code oid}. */
  private Expression requireObject(String name, List<Expression> arguments, Expression oid) {
    String kind = OBJECT_KINDS.get(name);
    // The constant name of a relation was checked when its row was listed.
    if (kind == null
        || (name.equals("regclassin") && Expressions.findColumns(arguments.getFirst()).isEmpty())) {
      return oid;
    }
    Typing typing = context.getTyping();
    return typing.resolveCall(
        "require_object",
        oid,
        typing.castExplicitly(arguments.getFirst(), DataType.TEXT),
        Expression.Constant.ofString(DataType.TEXT, kind));
  }

  /** Returns whether the first argument of a call may be the name of a relation. */
  static boolean takesRelation(String name, int argumentCount) {
    return argumentCount > 0 && RELATION_FUNCTIONS.contains(name);
  }

  private Scope createScope(String name, List<Expression> arguments) {
    Scope scope = Scope.ofFunction(arguments);
    return context
        .getSession()
        .getVirtualTables()
        .findFunctionTable(name, arguments)
        .map(table -> new RelationBinder(context).bindVirtualTable(table, false))
        .map(
            rows ->
                scope.withCommonTables(
                    Map.of("call_rows", Relation.of(context.getPlans().share(rows.plan())))))
        .orElse(scope);
  }

  Expression expandBody(String body, List<Expression> arguments) {
    return expandBody(body, Scope.ofFunction(arguments));
  }

  private Expression expandBody(String body, Scope scope) {
    ExpressionBinder binder = new ExpressionBinder(context, scope, "a catalog function");
    return Expressions.checkSize(
        context.bindOutsideView(() -> binder.bind(SqlParser.parseExpression(body))));
  }

  /** Binds a cast to an object identifier type, such as {@code regclass}. */
  Optional<Expression> bindCast(Expression operand, TypeName type) {
    if (!type.name().startsWith("reg") || type.array()) {
      return Optional.empty();
    }
    if (operand.type().isArray()) {
      throw new SqlException(
          SqlState.CANNOT_COERCE,
          "cannot cast type %s to %s".formatted(operand.type(), type.name()),
          type.position());
    }
    return operand.type().isInteger()
        ? bindCall(type.name() + "out", List.of(operand))
            .map(name -> context.getObjectIdentifiers().recordName(type.name(), name))
        : bindCall(type.name() + "in", List.of(operand));
  }
}
