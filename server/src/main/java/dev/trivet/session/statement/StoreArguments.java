package dev.trivet.session.statement;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.io.external.StoreLocation;
import dev.trivet.session.StatementContext;
import dev.trivet.sql.ast.Statement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The arguments of a procedure: a location, and then texts of the form {@code name=value}.
 *
 * @param values those of the procedure's own option, which may be repeated
 */
record StoreArguments(StoreLocation location, List<String> values) {
  /** Needs a superuser, because the nodes access the location with their own rights. */
  static StoreArguments bindArguments(
      Statement.Call call, StatementContext context, @Nullable String optionName) {
    context.getAccess().checkSuperuser(call.procedure().toString());
    List<String> texts = new ClusterProcedures(call).bindNames(context);
    Map<String, String> options = new HashMap<>();
    List<String> values = new ArrayList<>();
    for (int index = 1; index < texts.size(); index++) {
      String[] parts = texts.get(index).split("=", 2);
      if (parts.length == 2 && parts[0].equals(optionName)) {
        values.add(parts[1]);
      } else if (parts.length == 2 && StoreLocation.S3_OPTIONS.contains(parts[0])) {
        options.put(parts[0], parts[1]);
      } else {
        throw new TrivetException(
            SqlState.INVALID_PARAMETER_VALUE,
            "argument %d of %s must be name=value, with a name of %s%s"
                .formatted(
                    index + 1,
                    call.procedure(),
                    StoreLocation.S3_OPTIONS,
                    optionName == null ? "" : " or " + optionName));
      }
    }
    return new StoreArguments(new StoreLocation(texts.getFirst(), options), values);
  }
}
