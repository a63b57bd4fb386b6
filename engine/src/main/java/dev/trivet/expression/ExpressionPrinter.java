package dev.trivet.expression;

import dev.trivet.columnar.Bytes;
import dev.trivet.columnar.DataType.Kind;
import dev.trivet.expression.text.TextFormat;
import dev.trivet.expression.value.Constants;
import dev.trivet.plan.Column;
import dev.trivet.plan.Expression;
import dev.trivet.plan.Expression.And;
import dev.trivet.plan.Expression.Call;
import dev.trivet.plan.Expression.Case;
import dev.trivet.plan.Expression.Cast;
import dev.trivet.plan.Expression.Coalesce;
import dev.trivet.plan.Expression.Constant;
import dev.trivet.plan.Expression.InList;
import dev.trivet.plan.Expression.Or;
import java.nio.charset.StandardCharsets;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Locale;

/** Prints expressions in SQL-like syntax, for plans and messages. */
public final class ExpressionPrinter {
  /** A longer text ends with an ellipsis. A parameter may have megabytes, and many uses. */
  private static final int MAX_LENGTH = 1000;

  /** What the columns and constants that are still to be printed may take. */
  private int remainingLength = MAX_LENGTH;

  private ExpressionPrinter() {}

  public static String print(Expression expression) {
    String text = new ExpressionPrinter().printTerm(expression);
    return text.length() <= MAX_LENGTH ? text : text.substring(0, MAX_LENGTH) + "...";
  }

  private String printTerm(Expression expression) {
    if (remainingLength < 0) {
      return "";
    }
    return switch (expression) {
      case Column column -> chargeText(column.name());
      case Constant constant -> chargeText(printConstant(constant));
      case Call call -> printCall(call);
      case Cast cast -> printOperand(cast.argument()) + "::" + cast.type();
      case And and -> printOperands(and.arguments(), " AND ");
      case Or or -> printOperands(or.arguments(), " OR ");
      case Coalesce coalesce -> "COALESCE(" + printList(coalesce.arguments()) + ")";
      case InList in -> printOperand(in.argument()) + " IN (" + printList(in.values()) + ")";
      case Case choice -> printCase(choice);
    };
  }

  private String chargeText(String text) {
    remainingLength -= text.length();
    return text;
  }

  private static String printConstant(Constant constant) {
    if (constant.isNull()) {
      return "NULL";
    }
    if (constant.type().kind() == Kind.BOOLEAN) {
      return String.valueOf(constant.equals(Constant.TRUE));
    }
    Bytes bytes = constant.bytesValue();
    if (constant.type().isString() && bytes != null && bytes.data().length > 4 * MAX_LENGTH) {
      return "'" + new String(bytes.data(), 0, 4 * MAX_LENGTH, StandardCharsets.UTF_8);
    }
    if (constant.type().isArray() && bytes != null && bytes.data().length > 4 * MAX_LENGTH) {
      return "'{...}'";
    }
    String text =
        new TextFormat(constant.type(), ZoneOffset.UTC).format(Constants.toVector(constant), 0);
    return CommonTypes.isNumber(constant.type()) ? text : "'" + text.replace("'", "''") + "'";
  }

  private String printCall(Call call) {
    List<Expression> arguments = call.arguments();
    String name = call.function();
    if (name.equals(RowLists.FUNCTION)) {
      return "(%s) IN (%d rows)"
          .formatted(
              printList(arguments.subList(0, arguments.size() - 1)),
              RowListEvaluator.countRows(call));
    }
    if (!isInfix(call)) {
      return name + "(" + printList(arguments) + ")";
    }
    if (name.equals("is_null")) {
      return printOperand(arguments.getFirst()) + " IS NULL";
    }
    String keyword = name.toUpperCase(Locale.ROOT).replace('_', ' ');
    return arguments.size() == 1
        ? keyword + " " + printOperand(arguments.getFirst())
        : printOperands(arguments.subList(0, 2), " " + keyword + " ");
  }

  private String printCase(Case choice) {
    StringBuilder text = new StringBuilder("CASE");
    for (int branch = 0; branch < choice.conditions().size(); branch++) {
      text.append(" WHEN ").append(printTerm(choice.conditions().get(branch)));
      text.append(" THEN ").append(printTerm(choice.results().get(branch)));
    }
    return text.append(" ELSE ").append(printTerm(choice.otherwise())).append(" END").toString();
  }

  private static boolean isInfix(Call call) {
    return switch (call.function()) {
      case "not", "is_null", "is_not_distinct_from" -> true;
      case "like", "ilike" -> call.arguments().size() == 2;
      default -> OverloadResolver.isOperator(call.function());
    };
  }

  private String printOperand(Expression operand) {
    boolean needsParentheses =
        operand instanceof And
            || operand instanceof Or
            || operand instanceof InList
            || (operand instanceof Call call && isInfix(call));
    return needsParentheses ? "(" + printTerm(operand) + ")" : printTerm(operand);
  }

  private String printOperands(List<Expression> operands, String separator) {
    return String.join(separator, operands.stream().map(this::printOperand).toList());
  }

  private String printList(List<? extends Expression> expressions) {
    return String.join(", ", expressions.stream().map(this::printTerm).toList());
  }
}
