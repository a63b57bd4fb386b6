package dev.trivet.sql.binder;

import dev.trivet.plan.Expression;
import dev.trivet.plan.Expressions;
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

    return context
        .getSession()
        .getVirtualTables()
        .findFunctionBody(name, arguments.size())
        .map(body -> expandBody(body, arguments));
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
