package dev.trivet.sql.binder;

import dev.trivet.catalog.RelationName;
import dev.trivet.columnar.DataType;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expression.Constant;
import dev.trivet.plan.Expressions;
import dev.trivet.sql.ast.QualifiedName;
import dev.trivet.sql.ast.TypeName;
import dev.trivet.sql.parser.SqlParser;
import java.util.List;
import java.util.Optional;

/** Expands the functions whose SQL bodies {@link VirtualTables} supplies. */
final class CatalogFunctions {
  private final BindContext context;

  CatalogFunctions(BindContext context) {
    this.context = context;
  }

  Optional<Expression> bindCall(String name, List<Expression> arguments) {
    if ((name.equals("regclassin") || name.equals("to_regclass")) && arguments.size() == 1) {
      Expression argument = arguments.getFirst();
      if (argument.type().isInteger()) {
        return Optional.of(argument);
      }
      if (argument instanceof Constant constant
          && constant.bytesValue() != null
          && !constant.bytesValue().toString().matches("\\d+")) {
        return Optional.of(
            bindRelationOid(
                QualifiedName.parse(constant.bytesValue().toString()), name.equals("regclassin")));
      }
    }
    return context
        .getSession()
        .getVirtualTables()
        .findFunctionBody(name, arguments.size())
        .map(body -> expandBody(body, arguments));
  }

  /** Clients name system tables that Trivet lacks, so a missing one of those is never an error. */
  private Expression bindRelationOid(QualifiedName identifier, boolean isRequired) {
    Optional<RelationName> relation =
        isRequired && !identifier.name().startsWith("pg_")
            ? Optional.of(context.getNames().resolveRelation(identifier))
            : context.getNames().findRelation(identifier);
    return relation
        .flatMap(
            name ->
                bindCall(
                    "pg_relation_oid",
                    List.of(
                        Constant.ofString(DataType.TEXT, name.schema()),
                        Constant.ofString(DataType.TEXT, name.name()))))
        .orElse(Constant.ofNull(DataType.INTEGER));
  }

  Expression expandBody(String body, List<Expression> arguments) {
    ExpressionBinder binder =
        new ExpressionBinder(context, Scope.ofFunction(arguments), "a catalog function");
    return Expressions.checkSize(binder.bind(SqlParser.parseExpression(body)));
  }

  /** Binds a cast to an object identifier type, such as {@code regclass}. */
  Optional<Expression> bindCast(Expression operand, TypeName type) {
    return type.name().startsWith("reg") && !type.array()
        ? bindCall(type.name() + (operand.type().isInteger() ? "out" : "in"), List.of(operand))
        : Optional.empty();
  }
}
